package store

import (
	"bytes"
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A purge retires the repo's ID, so that nothing which an app left under it can be
// read again, even if the account returns. The items that apps logged for it lie
// among those of other repos. They are overwritten afterwards, for many purges at once.

// Retire has a repo's items erased from the apps' logs.
func (w *Writes) Retire(repo uint32, did string) {
	w.Set(w.Shard.Key(kv.TagRetired).U64(uint64(repo)), []byte(did))
}

// Retired returns the repos whose items have yet to be erased.
func (v View) Retired() (map[uint32]bool, error) {
	ids, err := v.ids(kv.TagRetired)
	repos := map[uint32]bool{}
	for _, id := range ids {
		repos[uint32(id)] = true
	}
	return repos, err
}

// Erased undoes Retire.
func (w *Writes) Erased(repo uint32) { w.Delete(w.Shard.Key(kv.TagRetired).U64(uint64(repo))) }

// EraseItems overwrites the items of some repos in an app's log, which keeps every position.
// Items of format 1 name no repo, so they all go. It calls next for the Writes of each segment.
func (v View) EraseItems(a App, repos map[uint32]bool, next func() (*Writes, error)) error {
	prefix := v.Shard.Key(kv.TagLog).App(a.ID).Clip()
	return v.ScanValues(prefix, kv.Key(nil).U64(a.Start+1), func(end, value []byte) error {
		var run kv.Key
		items := bytes.Clone(value[1:])
		if value[0] == segmentRun {
			run = append(v.Shard.Key(kv.TagRun), value[1:9]...)
			var err error
			if _, items, err = v.First(run, nil); err != nil {
				return err
			}
		}
		if !blankItems(items, repos) {
			return nil
		}
		w, err := next()
		if err != nil {
			return err
		} else if run != nil {
			return w.deletePrefix(v, run) // A run holds one change, and so one repo.
		}
		w.PutSegment(a.ID, binary.BigEndian.Uint64(end), items)
		return nil
	})
}

// blankItems erases items in place, and reports whether it found any.
func blankItems(items []byte, repos map[uint32]bool) (found bool) {
	for c := (codec.Codec{In: items}); len(c.In) > 0; {
		start := c.In
		head, data := c.ReadUint(), c.ReadBytes()
		if repo := uint32(head >> itemRepoShift); head&(itemErased|itemNamesPurged) == 0 && (repo == 0 || repos[repo]) {
			start[0] |= itemErased
			clear(data)
			found = true
		}
	}
	return found
}
