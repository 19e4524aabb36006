package layers

import (
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A record's entries tend to end alike, as a post's words do in its key. So a stage keeps the last bytes of such names
// once, in its summary, and its numbered blocks have their place there. See journal/posting-lists.md.
const (
	tailBytes = 8
	// tailSaves is about what a number saves. A stage's bytes include it, so they tell what a merge or the index will need.
	tailSaves = 5
)

// tailTable numbers a stage's tails as they are first written.
type tailTable struct {
	repo    uint32
	numbers map[uint64]uint32 // plus one, or 0 for one that is expected
	list    []byte
	uses    int64
}

// tailOf reports false unless k is an entry of the repo's, with a name that is long enough.
func tailOf(k []byte, repo uint32) (_ uint64, ok bool) {
	if _, rest := splitApp(k); len(rest) <= tailBytes+indexSuffix || rest[0] != kindIndex || repoOf(k) != repo {
		return 0, false
	}
	return binary.BigEndian.Uint64(k[len(k)-tailBytes-indexSuffix:]), true
}

// expectTails notes those that a draft's entries have twice in a row, before they are sorted. It returns nil if there are none.
func (d *Draft) expectTails() *tailTable {
	t := &tailTable{repo: d.Repo, numbers: map[uint64]uint32{}}
	var last uint64
	repeats := -1
	for _, r := range d.rows {
		if tail, ok := tailOf(d.keyOf(r), d.Repo); !ok {
			continue
		} else if repeats++; tail != last {
			last, repeats = tail, 0
		} else if repeats == 1 {
			t.numbers[tail] = 0
		}
	}
	if len(t.numbers) == 0 || d.Repo == 0 {
		return nil
	}
	return t
}

// admits reports whether a row can be in a numbered block, or is worth beginning one.
func (t *tailTable) admits(r *kv.Row, first bool) bool {
	tail, ok := tailOf(r.Key, t.repo)
	if ok && first {
		_, ok = t.numbers[tail]
	}
	return ok
}

func (t *tailTable) number(tail []byte) uint32 {
	n := t.numbers[binary.BigEndian.Uint64(tail)]
	if t.uses++; n == 0 {
		t.list = append(t.list, tail...)
		n = uint32(len(t.list) / tailBytes)
		t.numbers[binary.BigEndian.Uint64(tail)] = n
	}
	return n - 1
}

// tailsOf returns a layer's, if it has any. Only the summaries that reads need are cached. A failure is left in r.
func (r *AppRows) tailsOf(l *Layer, cached bool) []byte {
	if l.tag != kv.TagStage || l.repo == 0 {
		return nil
	} else if !cached && l.loaded == nil {
		l.loaded = r.readSummary(l)
	}
	return r.summary(l).tails
}

// open begins on one of the layer's blocks.
func (c *layerCursor) open(r *AppRows, into *blockReader, block []byte) {
	if into.reset(block); len(block) > 0 && block[0] == numberedMark {
		into.tails = r.tailsOf(&c.layer, c.merging == 0)
	}
}
