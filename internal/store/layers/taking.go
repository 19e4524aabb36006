package layers

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

const (
	// mostTaken layers go into one taking, and it fetches takingAhead of each at once.
	mostTaken, takingAhead = 1024, 16 << 10
	// A taking stops adding layers at takingBytes. If they are large, as when a replica has arrived, it goes on to largeTakingBytes.
	takingBytes, largeTakingBytes = 256 << 20, 1 << 30
	// A load is under way for loadingFor after a tick has brought loadingBytes of layers. The index is unread once no reader has come for unreadAfter.
	loadingBytes, loadingFor, unreadAfter = 1 << 20, 3 * time.Second, 10 * time.Second
	// No layer's taking is put off for longer than mostPutOff, since the rewrite that takes its deletions off the disk waits for that.
	mostPutOff = 24 * time.Hour
)

// takingPace says when layers are taken. As a rule that is at each tick, so that reads find few outside the index.
// But during a load that nobody reads, takings wait until they are full. That spares each row a merge of runs.
type takingPace struct {
	ticked           bool // since the last plan
	waiting, putOff  bool
	backlog          int64 // its bytes at the last tick, less what has been taken since
	readAt, loadedAt time.Time
}

// backlogOf returns how many layers, and bytes, are neither in the index nor in a job.
func backlogOf(candidates []*candidate) (layers int, bytes int64) {
	for _, c := range candidates {
		for _, l := range c.layers[c.covered:] {
			if !c.busy[l.layerID] {
				layers, bytes = layers+1, bytes+l.bytes
			}
		}
	}
	return layers, bytes
}

func (p *takingPace) tick(x *Index, candidates []*candidate) {
	if x != nil && x.asked.Swap(false) {
		p.readAt = time.Now()
	}
	_, bytes := backlogOf(candidates)
	if bytes-p.backlog >= loadingBytes {
		p.loadedAt = time.Now()
	}
	erasing := slices.ContainsFunc(candidates, func(c *candidate) bool { return c.pressed })
	p.ticked, p.waiting, p.backlog = true, time.Since(p.loadedAt) < loadingFor && time.Since(p.readAt) >= unreadAfter && !erasing, bytes
}

// putOffIf stops the takings once a spared node's merges have held up the cluster's loads, until it is spared no longer.
// The index is over half of those merges. Its readers then look in the newer layers themselves.
func (p *takingPace) putOffIf(spared, behind bool, candidates []*candidate) {
	p.putOff = spared && (behind || p.putOff) && !slices.ContainsFunc(candidates, func(c *candidate) bool {
		return c.pressed || slices.ContainsFunc(c.layers[c.covered:], func(l Layer) bool { return l.since.Add(mostPutOff) <= c.now })
	})
}

func (p *takingPace) due(candidates []*candidate) bool {
	layers, bytes := backlogOf(candidates)
	return !p.putOff && (p.ticked && !p.waiting || layers >= mostTaken || bytes >= takingBytes)
}

// taking makes the index's newest run of the next layers of some shards, and adds those to their covers.
type taking struct {
	*Merger
	shares []takenShare // in the order of the shards
	bytes  int64
}

type takenShare struct {
	shard  store.Shard
	guard  Guard
	layers []Layer
}

// shardError is a failure to read one shard's layers, among others'.
type shardError struct {
	error
	shard store.Shard
}

func (e shardError) Unwrap() error { return e.error }

// newTaking takes layers of up to largest bytes each, while there is room. It returns nil if there are none.
func (m *Merger) newTaking(candidates []*candidate, largest, room int64) *taking {
	t, count, full := &taking{Merger: m}, 0, max(takingBytes, min(largest, largeTakingBytes))
	for _, c := range slices.SortedStableFunc(slices.Values(candidates), func(a, b *candidate) int { return b.unindexed() - a.unindexed() }) {
		next := c.layers[c.covered:]
		if len(next) == 0 || largest > quickBytes && next[0].bytes <= quickBytes {
			continue
		}
		n := 0
		for ; n < len(next) && count < mostTaken && t.bytes < full; n, count = n+1, count+1 {
			l := next[n]
			if c.busy[l.layerID] || l.tag == kv.TagApp || l.bytes > min(largest, room-t.bytes) {
				break
			}
			c.busy[l.layerID], t.bytes = true, t.bytes+l.bytes
		}
		if n > 0 {
			t.shares = append(t.shares, takenShare{c.shard, c.guard, next[:n]})
		}
	}
	if count == 0 {
		return nil
	}
	slices.SortFunc(t.shares, func(a, b takenShare) int { return int(a.shard) - int(b.shard) })
	return t
}

func (t *taking) uses(s store.Shard) []Layer {
	if i := slices.IndexFunc(t.shares, func(share takenShare) bool { return share.shard == s }); i >= 0 {
		return t.shares[i].layers
	}
	return nil
}

func (t *taking) room() int64 { return t.bytes }

func (t *taking) run(ctx context.Context) error {
	w := t.newRunWriter(t.bytes)
	defer w.close()
	inputs, sources := make([]mergeInput, len(t.shares)), make([]AppRows, len(t.shares))
	for i, share := range t.shares {
		sources[i].view = store.View{Shard: share.shard, Reader: t.DB}
		defer sources[i].Close()                                                         // Its errors are returned below.
		inputs[i].wide = newWideRows(&sources[i], share.layers, len(t.shares), w.purged) // The marks sort first, so it is whole before the first row.
	}
	err := w.write(ctx, newMergeRows(inputs), func() {
		for i := range sources {
			sources[i].release()
		}
	})
	for i, share := range t.shares {
		if sources[i].err != nil { // What looks like damage is none if the replica has been replaced meanwhile.
			return shardError{share.guard(func() error { return sources[i].err }), share.shard}
		}
	}
	if err != nil {
		return err
	}
	return guardAll(t.shares, func() error {
		return t.Index.edit(func(m *manifest, writes *store.Writes) error { return t.install(w, m, writes) })
	})
}

// guardAll fails if any replica was replaced, since what was read of that one may have been out of order.
func guardAll(shares []takenShare, fn func() error) error {
	if len(shares) == 0 {
		return fn()
	}
	entered := false
	err := shares[0].guard(func() error {
		entered = true
		return guardAll(shares[1:], fn)
	})
	if !entered {
		return shardError{err, shares[0].shard}
	}
	return err
}

func (t *taking) install(w *runWriter, m *manifest, writes *store.Writes) error {
	m.Taken++
	before := t.Index.look()
	for _, share := range t.shares {
		s := share.shard
		r, err := OpenAppRows(store.View{Shard: s, Reader: t.DB})
		if err == nil {
			err = r.Close()
		}
		if err != nil {
			return shardError{err, s}
		}
		covered := before.covered(s, r.list.cover)
		if next := r.list.closed[covered:]; len(next) < len(share.layers) || !slices.EqualFunc(next[:len(share.layers)], share.layers, Layer.is) {
			return errUnchanged // The index has been dropped meanwhile.
		}
		for int(s) >= len(m.Shards) {
			m.Shards = append(m.Shards, indexed{})
		}
		if m.Shards[s].Stamp = newID(); covered == 0 {
			m.Shards[s].Since = m.Taken
		}
		writes.Shard = s
		putCover(writes, cover{m.Shards[s].Stamp, uint64(covered + len(share.layers))})
	}
	if w.Newest, w.Since = m.Taken, actor.At(time.Now()); !w.purged.IsEmpty() {
		w.Purge = m.Taken
	}
	m.Runs = append(m.Runs, w.sofar()...)
	return nil
}
