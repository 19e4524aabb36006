package feed

import (
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// pollWait bounds one wait for an idle shard, so that a replica that has been
	// cut off is not waited on for ever.
	pollWait = time.Second
	// tailBytes is the most that a tail keeps: at 15,000 commits a second, about two seconds.
	tailBytes = 256 << 10
	// entryOverhead is what a decoded entry takes beside its row.
	entryOverhead = 300
)

// tail is the end of a shard's log: all its entries from one position to log.Head. It never changes.
type tail struct {
	after   uint64
	entries []changelog.Entry
	log     store.ChangeLog
}

// from returns the entries after a position, which must not be before the tail's.
func (t *tail) from(position uint64) []changelog.Entry {
	return t.entries[sort.Search(len(t.entries), func(i int) bool { return t.entries[i].At > position }):]
}

// follow keeps a shard's tail up to date until it fails.
func (sh *shared) follow(shard int) error {
	var t tail
	size := 0
	for {
		more, err := sh.node.TailChanges(sh.ctx, shard, t.log.Head, pollWait)
		if err != nil {
			return err
		}
		sh.answers.Add(1)
		if more.Log.Head == t.log.Head {
			continue
		}
		if more.After != t.log.Head {
			t, size = tail{after: more.After}, 0
		} else if size > tailBytes {
			older := (len(t.entries) + 1) / 2
			t.after, t.entries, size = t.entries[older-1].At, slices.Clone(t.entries[older:]), 0
			for i := range t.entries {
				size += t.entries[i].Size() + entryOverhead
			}
		}
		for _, row := range more.Rows {
			e, err := changelog.DecodeEntry(row.At, row.Data)
			if err != nil {
				return err
			}
			e.Summarize()
			t.entries, size = append(t.entries, e), size+e.Size()+entryOverhead
		}
		t.log = more.Log
		sh.tails[shard].Store(new(t))
		sh.grown.Fire()
	}
}
