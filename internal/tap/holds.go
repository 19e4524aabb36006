package tap

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// An ack does not say which copy of an event it is for, and a handler runs on when its connection ends. So an event that may have
// gone out twice is held for a fixed time: whatever it would undo by coming last waits, and so does the saved position, so that
// the next hub reads it too. journal/tap-hold.md has the reasons.

const (
	// leastHold outlasts a webhook's request.
	leastHold = postTimeout
	// holdBytes is about the memory of one key.
	holdBytes = 64
)

// mostHolds bounds the keys of a queue. With more, no shard is read until some have ended.
var mostHolds = heldBytes / 2 / holdBytes

// holdTime is for a timeout and a log's age, which may be 0. A copy can go out for as long as a lease after its hub has given it up.
func holdTime(ackTimeout, logAge time.Duration) time.Duration {
	hold := max(ackTimeout, leastHold) + leaseFor
	return min(hold, cmp.Or(logAge/4, hold))
}

// A key is a hash of a DID, and of a record's path or one of these. That of an identity event is empty.
var (
	anyPath      = []byte("any")     // holds the account's deletion
	deletionPath = []byte("deleted") // holds all that follows it

	keySeed = maphash.MakeSeed()
)

func holdKey(did string, path []byte) uint64 {
	return maphash.String(keySeed, did)*31 + maphash.Bytes(keySeed, path)
}

// eventPath returns an event's collection and rkey, if it has any. Quotes in other fields are escaped.
func eventPath(frame []byte) []byte {
	_, rest, _ := bytes.Cut(frame, []byte(`","collection":`))
	path, _, _ := bytes.Cut(rest, []byte(`,"action":"`))
	return path
}

// holds is one shard's. It has nothing of an account but hashes, so it outlasts an erasure.
type holds struct {
	byKey   map[uint64]hold
	batches []*holdBatch // They end in this order.
	// While unknown lasts, another hub's copies of the events before a position may be with clients.
	unknown       *holdBatch
	unknownBefore uint64
}

type hold struct {
	order uint64 // of the event
	batch *holdBatch
}

// holdBatch is the holds that began within a second.
type holdBatch struct {
	began, until time.Time
	keys         []uint64
	resume       uint64             // the lowest of their runs'
	ends         map[*client]uint64 // of their last copies
}

func (h *holds) batch(now time.Time, holdFor time.Duration) *holdBatch {
	if n := len(h.batches); n == 0 || now.Sub(h.batches[n-1].began) >= time.Second {
		h.batches = append(h.batches, &holdBatch{began: now, resume: math.MaxUint64, ends: map[*client]uint64{}})
	}
	b := h.batches[len(h.batches)-1]
	b.until = now.Add(holdFor)
	return b
}

func (h *holds) has(did string, path []byte) bool {
	return len(h.byKey) > 0 && h.byKey[holdKey(did, path)].batch != nil
}

// of yields the holds on what a run's events change.
func (h *holds) of(r *run) func(func(hold) bool) {
	return func(yield func(hold) bool) {
		if h.has(r.did, deletionPath) && !yield(h.byKey[holdKey(r.did, deletionPath)]) || !h.has(r.did, anyPath) {
			return
		}
		for _, frame := range r.events {
			if held := h.byKey[holdKey(r.did, eventPath(frame))]; frame != nil && held.batch != nil && !yield(held) {
				return
			}
		}
	}
}

// stop reports whether a run must wait. The log may no longer have what another hub has sent of a deleted account.
func (h *holds) stop(r *run) bool {
	for held := range h.of(r) {
		if held.order < r.order || r.echo {
			return true
		}
	}
	return r.echo && h.unknown != nil || r.deletion && (h.unknown != nil || h.has(r.did, anyPath))
}

// foretold reports whether a copy of a deletion has gone ahead, perhaps from an earlier queue.
func (h *holds) foretold(r *run) bool {
	return r.foretold || h.byKey[holdKey(r.did, deletionPath)].order == r.order-1
}

// wentOut reports whether a copy of a run may be with a client already.
func (h *holds) wentOut(r *run) bool {
	for held := range h.of(r) {
		if held.order == r.order {
			return true
		}
	}
	return r.client != nil || h.unknown != nil && r.at < h.unknownBefore
}

// pin keeps the saved position before a run that an earlier hub has held.
func (h *holds) pin(r *run) {
	for held := range h.of(r) {
		if held.order == r.order {
			held.batch.resume = min(held.batch.resume, r.resume)
		}
	}
}

// holdLocked begins a hold, or begins it anew, on some events of a run that has been sent.
func (q *queue) holdLocked(r *run, events ...[]byte) {
	h := &q.windows[r.shard].holds
	b := h.batch(q.now(), q.holdFor)
	b.resume, b.ends[r.client] = min(b.resume, r.resume), max(b.ends[r.client], r.end)
	put := func(path []byte) {
		key := holdKey(r.did, path)
		if h.byKey[key].batch != b {
			b.keys = append(b.keys, key)
			q.holdKeys++
		}
		h.byKey[key] = hold{r.order, b}
	}
	if h.byKey == nil {
		h.byKey = map[uint64]hold{}
	}
	if r.deletion {
		put(deletionPath)
		return
	}
	put(anyPath)
	for _, frame := range events {
		if frame != nil {
			put(eventPath(frame))
		}
	}
}

// foretellLocked copies an account's deletion that must wait. The app can delete at once, and again when no old copy is left.
func (q *queue) foretellLocked(r *run) *run {
	r.foretold = true
	early := *r
	early.events, early.order = slices.Clone(r.events), r.order-1 // The last copy waits for its hold, and so begins no other.
	q.insertLocked(&early)
	return &early
}

func isIdentity(r *run) bool { return r.identity }
func isNoEcho(r *run) bool   { return !r.echo }

// echoLocked has an account's latest identity event come once more after a move. The last hub may have sent a
// handle's late verdict, which is in no log, and a slow client would apply that last. Nothing waits for the echo.
func (q *queue) echoLocked(l *repoQueue, r *run) {
	if !r.identity || r.echo {
		return
	}
	w, due := &q.windows[r.shard], r.urgent
	if at := slices.IndexFunc(l.aside, func(r *run) bool { return r.echo }); at >= 0 {
		q.discardLocked(l.aside[at])
		l.aside, due = slices.Delete(l.aside, at, at+1), true
	}
	if due && w.holds.unknown != nil && !r.deletion {
		echo := *r
		echo.events, echo.echo, echo.passed, echo.status = slices.Clone(r.events), true, true, false
		q.insertLocked(&echo)
		l.aside, w.stopped[r.did] = append(l.aside, &echo), l
	}
}

// follow notes that another hub had a shard until a connection took it over. That one may go on reading until its next audit.
func (q *queue) follow(shard int, own store.Connection) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if h, before := &q.windows[shard].holds, own.Opened+uint64(leaseFor.Microseconds()); h.unknownBefore != before {
		h.unknown, h.unknownBefore = h.batch(q.now(), q.holdFor), before
	}
}

// inheritHolds takes those of a queue that has stopped, with what it had in flight. Its slots may not be this one's.
func (q *queue) inheritHolds(from *queue) {
	from.mu.Lock()
	defer from.mu.Unlock()
	q.mu.Lock()
	defer q.mu.Unlock()
	for shard := range from.windows {
		w := &from.windows[shard]
		for _, r := range w.runs {
			if r.client != nil && r.state != done {
				from.holdLocked(r, r.events...)
			}
		}
		for _, b := range w.holds.batches {
			b.resume, b.ends = math.MaxUint64, map[*client]uint64{}
		}
		q.windows[shard].holds, w.holds = w.holds, holds{}
	}
	q.holdKeys = from.holdKeys
}

// endHoldsLocked ends those whose time is up, and returns the slot before which the others keep the saved position.
// The time runs from when the last copy has reached its client.
func (q *queue) endHoldsLocked(w *window) (resume uint64) {
	h, now, ended := &w.holds, q.now(), false
	for _, b := range h.batches {
		for c, end := range b.ends {
			if !c.gone && c.isBefore(end) {
				b.until = now.Add(q.holdFor)
			}
		}
	}
	for ; len(h.batches) > 0 && !now.Before(h.batches[0].until); ended = true {
		b := pop(&h.batches)
		for _, key := range b.keys {
			if h.byKey[key].batch == b {
				delete(h.byKey, key)
			}
		}
		if q.holdKeys -= len(b.keys); h.unknown == b {
			h.unknown = nil
		}
	}
	if len(h.byKey) == 0 {
		h.byKey = nil // A map keeps its size.
	}
	if ended {
		stopped := w.stopped
		w.stopped = map[string]*repoQueue{}
		for did, l := range stopped {
			if q.repoQueues[did] == l {
				l.waiting, l.aside = append(l.aside, l.waiting...), nil
				q.releaseLocked(did, l)
			}
		}
	}
	resume = math.MaxUint64
	for _, b := range h.batches {
		resume = min(resume, b.resume)
	}
	return resume
}

// shedStoppedLocked keeps what waits for holds to half of a window. Of the repos with the most, only the first such run stays.
func (q *queue) shedStoppedLocked(w *window) {
	sizes, total := map[string]int{}, 0
	for _, r := range w.runs {
		if r.state == waiting && w.stopped[r.did] != nil {
			sizes[r.did], total = sizes[r.did]+r.size, total+r.size
		}
	}
	for _, did := range slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Compare(sizes[b], sizes[a]) }) {
		if total <= q.windowBytes/2 {
			return
		}
		l := q.repoQueues[did]
		runs := append(l.aside, l.waiting...)
		l.waiting, l.aside, total = []*run{runs[0]}, nil, total-sizes[did]+runs[0].size
		for _, r := range runs[1:] {
			l.shed = true
			q.dropLocked(r)
		}
	}
}
