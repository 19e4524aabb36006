package store

import (
	"bytes"
	"encoding/binary"
)

// A purge retires the repo's ID, so that nothing which an app left under it can be
// read again, even if the account returns. The items that apps logged for it lie
// among those of other repos. They are overwritten afterwards, for many purges at once.

// Retire has a repo's items erased from the apps' logs.
func (w *Writes) Retire(repo uint32, did string) {
	w.set(w.Shard.key(tagRetired).u64(uint64(repo)), []byte(did))
}

// Retired returns the repos whose items have yet to be erased.
func (v View) Retired() (map[uint32]bool, error) {
	ids, err := v.ids(tagRetired)
	repos := map[uint32]bool{}
	for _, id := range ids {
		repos[uint32(id)] = true
	}
	return repos, err
}

// Erased undoes Retire.
func (w *Writes) Erased(repo uint32) { w.delete(w.Shard.key(tagRetired).u64(uint64(repo))) }

// EraseItems overwrites the items of some repos in an app's log, which keeps every position.
// Items of format 1 name no repo, so they all go. It calls next for the Writes of each segment.
func (v View) EraseItems(a App, repos map[uint32]bool, next func() (*Writes, error)) error {
	prefix := v.Shard.key(tagLog).app(a.ID).clip()
	return v.scanValues(prefix, key(nil).u64(a.Start+1), func(end, value []byte) error {
		var run key
		items := bytes.Clone(value[1:])
		if value[0] == segmentRun {
			run = append(v.Shard.key(tagRun), value[1:9]...)
			var err error
			if _, items, err = v.first(run, nil); err != nil {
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
	for c := (codec{in: items}); len(c.in) > 0; {
		start := c.in
		head, data := c.readUint(), c.readBytes()
		if repo := uint32(head >> itemRepoShift); head&itemErased == 0 && (repo == 0 || repos[repo]) {
			start[0] |= itemErased
			clear(data)
			found = true
		}
	}
	return found
}

// Recent returns about size bytes of an app's items after any position, without those of purged and hidden repos.
func (v View) Recent(app uint32, from uint64, size int) (items [][]byte, err error) {
	page, err := v.ReadLog(app, from, size, false)
	if err == nil {
		page, _, err = v.ServedItems(page, from)
	}
	for _, item := range page {
		items = append(items, item.Data)
	}
	return items, err
}

// ServedItems leaves out the items of purged and hidden repos from those that were read after a position.
// It names each such repo, or gives "" for one that is no longer known.
func (v View) ServedItems(all []LogItem, from uint64) (items []LogItem, omitted []string, err error) {
	served := map[uint32]bool{}
	erased := false
	for _, item := range all {
		erased, from = erased || item.start > from, item.End
		if _, asked := served[item.repo]; !asked {
			var did string
			if did, served[item.repo], err = v.ownerOfItems(item.repo); err != nil {
				return nil, nil, err
			} else if !served[item.repo] {
				omitted = append(omitted, did)
			}
		}
		if served[item.repo] {
			items = append(items, item)
		}
	}
	if erased {
		omitted = append(omitted, "")
	}
	return items, omitted, nil
}

func (v View) ownerOfItems(repo uint32) (did string, served bool, err error) {
	if repo == 0 { // Items of format 1 name no repo.
		retired, err := v.Retired()
		return "", len(retired) == 0, err
	}
	if did, served, err = v.Owner(repo); did != "" || err != nil {
		return did, served, err
	}
	purged, err := v.copyOf(v.Shard.key(tagRetired).u64(uint64(repo)))
	return string(purged), false, err
}
