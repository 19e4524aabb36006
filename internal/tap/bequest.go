package tap

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// A slow client can outlast the hub's node. So a hub that may have to repeat events gives every node a copy
// of them, before it saves the acks that pass them. The next hub reads from the log whatever came after that copy.

const (
	// bequestBytes bounds a copy. A repo that does not fit is left out.
	bequestBytes  = 1 << 20
	bequeathEvery = 500 * time.Millisecond
)

// bequest is that copy, by shard.
type bequest []shardBequest

type shardBequest struct {
	Holder store.Connection
	// Acked is the slot up to which the doubts have all events.
	Acked  uint64
	Doubts []copiedDoubt
}

type copiedDoubt struct {
	DID            string
	IDs            []uint64
	Group          uint64
	Later          []copiedRun
	Owed           int
	Left           time.Duration
	Overtook, Late bool
}

type copiedRun struct {
	Resume, Change, First, At, Group uint64
	Urgent, Identity                 bool
	Events                           [][]byte
}

// bequest returns nil if no repeat can become due. Doubts whose event has timed out go first, and then small ones.
// What has long been in flight is added, since a hub that is killed cannot doubt that as it stops.
func (q *queue) bequest() bequest {
	q.mu.Lock()
	defer q.mu.Unlock()
	var open []string
	for did, d := range q.doubts.byRepo {
		if d.open() {
			open = append(open, did)
		}
	}
	rank := func(did string) int {
		d := q.doubts.byRepo[did]
		if d.late {
			return d.bytes - heldBytes
		}
		return d.bytes
	}
	slices.SortFunc(open, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	b, size, now := make(bequest, len(q.windows)), 0, q.now()
	for _, did := range open {
		d := q.doubts.byRepo[did]
		if size+d.bytes > bequestBytes {
			continue
		}
		c := copiedDoubt{DID: did, IDs: slices.Clone(d.ids), Group: d.group, Owed: d.owed, Left: d.until.Sub(now), Overtook: d.overtook || d.repeating, Late: d.late}
		for _, r := range d.latest(nil) {
			c.Later = append(c.Later, copiedRun{r.resume, r.change, r.first, r.at, r.group, r.urgent, r.identity, r.events})
		}
		b[d.shard].Doubts, size = append(b[d.shard].Doubts, c), size+d.bytes
	}
	for r := range q.contestedLocked {
		if !q.stopped && size < bequestBytes && now.Sub(r.since) >= bequeathEvery {
			c := copiedDoubt{DID: r.did, IDs: r.unackedIDs(), Group: r.group, Owed: r.left, Left: doubtFor, Late: r.late}
			b[r.shard].Doubts, size = append(b[r.shard].Doubts, c), size+r.left*doubtBytes
		}
	}
	if size == 0 {
		return nil
	}
	return b
}

// doubts is for a hub that follows a holder, and begins at a slot. It gets none
// if it begins past the copy, since an event in between may have undone one of theirs.
func (b bequest) doubts(shard int, holder store.Connection, begins uint64, now time.Time) map[string]*doubt {
	if shard >= len(b) || b[shard].Holder != holder || b[shard].Acked < begins {
		return nil
	}
	found := map[string]*doubt{}
	for _, c := range b[shard].Doubts {
		d := cmp.Or(found[c.DID], &doubt{shard: shard, group: c.Group, overtook: c.Overtook})
		d.ids, d.bytes = append(d.ids, c.IDs...), d.bytes+len(c.IDs)*doubtBytes
		d.owed, d.until, d.late = d.owed+c.Owed, now.Add(c.Left), d.late || c.Late
		for _, sent := range c.Later {
			r := &run{
				did: c.DID, shard: shard, resume: sent.Resume, change: sent.Change, first: sent.First, at: sent.At, group: sent.Group,
				urgent: sent.Urgent, identity: sent.Identity, events: make([][]byte, len(sent.Events)),
			}
			for i, frame := range sent.Events {
				if len(frame) > 0 {
					r.events[i], r.left, r.size = frame, r.left+1, r.size+len(frame)
				}
			}
			d.later, d.bytes = append(d.later, r), d.bytes+doubtBytes+r.size
		}
		found[c.DID] = d
	}
	return found
}

// heir keeps the last bequest that a node was given.
type heir struct {
	mu     sync.Mutex
	last   bequest
	expiry *time.Timer
}

func (h *heir) take(_ context.Context, b bequest) (struct{}, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.last = b; h.expiry != nil {
		h.expiry.Stop()
	}
	if len(b) > 0 {
		h.expiry = time.AfterFunc(doubtFor, h.forget)
	}
	return struct{}{}, nil
}

func (h *heir) forget() { _, _ = h.take(context.Background(), nil) }

func (h *heir) bequest() bequest {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.last
}

// inherit prefers the node's newest bequest, unless the hub's own has replaced that already.
func (s *Service) inherit(h *hub, shard int, holder store.Connection, begins uint64) {
	for _, b := range []bequest{s.heir.bequest(), h.bequest} {
		if found := b.doubts(shard, holder, begins, time.Now()); found != nil {
			h.queue.inheritDoubts(s.withoutErased(h.ctx, found))
			return
		}
	}
}

// saveAcks passes on each report of the slots before which all is acked, until there are no more.
func (s *Service) saveAcks(h *hub, reports <-chan []uint64) {
	reached, given := make([]uint64, len(h.places)), false
	for acked := range reports {
		cursor := make(feed.Cursor, len(acked))
		for shard, slot := range acked {
			cursor[shard], reached[shard] = h.places[shard].before(slot), max(reached[shard], slot)
		}
		if s.node.Cluster().ActiveVersion() >= version.Sixth {
			if b := h.queue.bequest(); b != nil || given {
				s.bequeath(h, b, reached)
				given = b != nil
			}
		}
		h.sub.Ack(cursor)
		for shard, p := range cursor {
			if p.Log != 0 {
				h.shards[shard].acked.Store(p.Log)
			}
		}
		if given {
			syncx.Sleep(h.ctx, bequeathEvery)
		}
	}
}

// bequeath waits for no node for long. One that misses a copy cannot use its older one.
func (s *Service) bequeath(h *hub, b bequest, acked []uint64) {
	for shard := range b {
		b[shard].Holder, _ = h.sub.Connection(shard)
		b[shard].Acked = acked[shard]
	}
	ctx, cancel := context.WithTimeout(context.Background(), bequeathEvery)
	defer cancel()
	s.leave.CallNodes(ctx, b)
}
