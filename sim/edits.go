package sim

import (
	"time"

	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// Edit is the coming or the going of one version of a record.
type Edit struct {
	Key   repo.Key
	Delta int32 // 1 or -1
	// Rev is the revision that made it, and At when that was to be sent: the zero time for a record of the start.
	Rev Rev
	At  time.Time

	base    repo.Base
	written Rev
}

// Record makes the version, in buf's memory.
func (e Edit) Record(buf []byte) repo.Record { return e.base.Record(buf, e.Key, e.written) }

// Edits iterates over the records at the start, and then over all that has happened to the repo's records.
func (r Repo) Edits(yield func(Edit) bool) {
	h := r.history()
	for key, written := range h.keys(0) {
		if !yield(Edit{Key: key, Delta: 1, Rev: h.baseRev, base: h.base, written: written}) {
			return
		}
	}
	from := uint32(0)
	for _, e := range h.events {
		for _, op := range h.ops[from:e.opsEnd] {
			at := time.Unix(0, e.at)
			if op.Prev != 0 && !yield(Edit{op.Key, -1, e.rev, at, h.base, op.Prev}) || op.Rev != 0 && !yield(Edit{op.Key, 1, e.rev, at, h.base, op.Rev}) {
				return
			}
		}
		from = e.opsEnd
	}
}

// SomeKey returns a record that a user might ask for: one of the latest to change in one case of four, and else any
// of the start. It may have been deleted.
func (r Repo) SomeKey(luck *repo.Rand) repo.Key {
	h := r.history()
	if len(h.ops) > 0 && luck.Intn(4) == 0 {
		return h.ops[len(h.ops)-1-luck.Zipf(len(h.ops), 1)].Key
	}
	key, _ := h.base.At(luck.Intn(h.base.Len()))
	return key
}

// Imagine returns a record that the account might write at a time. Its subject or its words are as popular as real ones'.
func (r Repo) Imagine(c repo.Collection, at time.Time, luck *repo.Rand, buf []byte) repo.Record {
	tid := wire.NewTID(at.UnixMicro()-int64(luck.Intn(1e6)), 0)
	return r.net.world.Base(r.Index).Record(buf, repo.NewKey(c, tid), tid)
}

// SomeRecord returns one of the records at the start.
func (r Repo) SomeRecord(luck *repo.Rand, buf []byte) (repo.Key, repo.Record) {
	base := r.net.world.Base(r.Index)
	key, written := base.At(luck.Intn(base.Len()))
	return key, base.Record(buf, key, written)
}
