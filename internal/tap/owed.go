package tap

import (
	"context"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// A loose check is stored in its shard before the saved position passes it, and deleted once its verdict is acked.
// So memory has only as many as fit, and each hub goes through the stored ones. journal/stored-handle-checks.md has the reasons.

const (
	saveOwedEvery = time.Second
	owedAtOnce    = 4096
	// owedFor ends the checks that have never stayed in memory for recheckFor.
	owedFor = 30 * 24 * time.Hour
)

// owed is one shard's part of that.
type owed struct {
	unsaved map[uint64]*unsavedCheck // by slot
	// A pass over the stored checks goes on at next. Another follows if one has left memory meanwhile.
	passing, missing bool
	next             uint64
}

type unsavedCheck struct {
	store.HandleCheck
	resume uint64
}

func handleSum(handle string) (sum, rest uint16) {
	whole := crc32.ChecksumIEEE([]byte(strings.ToLower(handle)))
	return uint16(whole), uint16(whole >> 16)
}

// isCheckOf reports whether a stored check was made for a handle.
func isCheckOf(c store.HandleCheck, handle string) bool {
	sum, rest := handleSum(handle)
	return c.Sum == sum && (c.RestOfSum == 0 || c.RestOfSum == rest)
}

// oweLocked has a check stored before the saved position passes a slot.
func (q *queue) oweLocked(c *uncheckedHandle, resume uint64) {
	r := c.run()
	sum, rest := handleSum(c.handle)
	c.stored, q.windows[r.shard].owed.unsaved[c.slot] = true, &unsavedCheck{resume: resume, HandleCheck: store.HandleCheck{
		Slot: c.slot, At: r.at, DID: c.did, Sum: sum, RestOfSum: rest, Verified: c.verified != nil, Unverified: c.unverified != nil,
	}}
}

func (o *owed) settle(slot uint64) {
	o.unsaved[slot] = &unsavedCheck{store.HandleCheck{Slot: slot}, math.MaxUint64}
}

// resume returns the slot before which unsaved checks keep the saved position.
func (o *owed) resume() (slot uint64) {
	slot = math.MaxUint64
	for _, c := range o.unsaved {
		slot = min(slot, c.resume)
	}
	return slot
}

// evictLocked leaves a loose check to a later pass.
func (q *queue) evictLocked(c *uncheckedHandle) {
	q.windows[c.run().shard].owed.missing = true
	delete(q.checking, c.did)
	*c = uncheckedHandle{}
}

// owedStore is where a shard's checks are kept.
type owedStore interface {
	put(ctx context.Context, checks []store.HandleCheck) error
	list(ctx context.Context, from uint64) ([]owedCheck, error)
}

// owedCheck is a stored check with its account's present handle, if that is still the same.
type owedCheck struct {
	store.HandleCheck
	Handle string `cbor:"100,keyasint,omitempty"`
}

// keepOwed saves and loads one shard's checks until ctx ends. A call that fails is made again.
func (q *queue) keepOwed(ctx context.Context, r renderer, in owedStore) {
	for syncx.Sleep(ctx, saveOwedEvery) {
		for more := true; more && ctx.Err() == nil; {
			more = q.saveOwed(ctx, r.shard, in) && q.loadOwed(ctx, &r, in)
		}
	}
}

func (q *queue) saveOwed(ctx context.Context, shard int, in owedStore) (ok bool) {
	o := &q.windows[shard].owed
	var all []*unsavedCheck
	q.locked(func() { all = slices.Collect(maps.Values(o.unsaved)) })
	for batch := range slices.Chunk(all, owedAtOnce) {
		checks := make([]store.HandleCheck, len(batch))
		for i, c := range batch {
			checks[i] = c.HandleCheck
		}
		if in.put(ctx, checks) != nil {
			return false
		}
		q.locked(func() {
			for _, c := range batch {
				if o.unsaved[c.Slot] == c {
					delete(o.unsaved, c.Slot)
				}
			}
		})
	}
	return true
}

// loadOwed takes the next page of a pass, if there is room. It reports whether another may follow at once.
func (q *queue) loadOwed(ctx context.Context, r *renderer, in owedStore) (more bool) {
	w := &q.windows[r.shard]
	o := &w.owed
	hasRoom := func() bool { return len(q.checking) < mostUnchecked/8*5 && w.held < q.windowBytes/2 }
	q.locked(func() {
		if more = hasRoom() && (o.passing || o.missing); more && !o.passing {
			o.passing, o.missing, o.next = true, false, 0
		}
	})
	if !more {
		return false
	}
	page, err := in.list(ctx, o.next)
	if err != nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, stored := range page {
		if !hasRoom() {
			return false
		}
		q.takeOwedLocked(r, stored)
		o.next = stored.Slot + 1
	}
	o.passing = len(page) > 0
	return o.passing
}

func (q *queue) takeOwedLocked(r *renderer, stored owedCheck) {
	w, other := &q.windows[r.shard], q.checking[stored.DID]
	switch unsaved := w.owed.unsaved[stored.Slot]; {
	case other != nil && other.slot == stored.Slot:
		other.stored = true
	case unsaved != nil && unsaved.DID == "", w.verdict(stored.Slot) != nil:
	case stored.Handle == "" || other != nil && other.run().at >= stored.At:
		w.owed.settle(stored.Slot)
	case other != nil && !other.loose: // The log is being read from before it.
		w.owed.missing = true
	default:
		q.decideLocked(stored.DID, nil)
		q.checking[stored.DID] = r.owedCheck(stored, max(stored.At, w.beyond.at))
		q.dueLocked(historyChecks, q.checking[stored.DID])
	}
}

// verdict returns the event of a stored check, if that awaits its ack.
func (w *window) verdict(slot uint64) *run {
	at, _ := slices.BinarySearchFunc(w.runs, &run{first: slot - slotVerified}, bySlot)
	for ; at < len(w.runs) && w.runs[at].first <= slot; at++ {
		if r := w.runs[at]; r.settles == slot && r.state != done {
			return r
		}
	}
	return nil
}

// owedCheck makes the same events as the check had at first. They follow all that has been read up to a position.
func (r *renderer) owedCheck(stored owedCheck, read uint64) *uncheckedHandle {
	handle, _ := r.handles.Normal(stored.Handle)
	c := &uncheckedHandle{did: stored.DID, handle: handle, slot: stored.Slot, loose: true, stored: true}
	r.item, r.at, r.change = math.MaxUint64, stored.At, stored.Slot-slotVerified
	event := func(slot uint64, handle string) *run {
		run := r.identityEvent(&changelog.Part{Kind: app.Snapshot, DID: stored.DID, Active: true}, slot, handle)
		run.group, run.order = slot, 2*read+1
		return run
	}
	if stored.Verified {
		c.verified = event(stored.Slot, handle)
	}
	if stored.Unverified {
		c.unverified = event(r.change+slotUnverified, handles.None)
	}
	return c
}

// shardChecks is the [owedStore] of a hub's shard. Before [version.Seventh] it keeps nothing.
type shardChecks struct {
	*Service
	hub   *hub
	shard int
}

func (s shardChecks) put(ctx context.Context, checks []store.HandleCheck) error {
	if active := s.node.Cluster().ActiveVersion(); active < version.Seventh {
		return nil
	} else if active < version.Eighth {
		for i := range checks {
			checks[i].RestOfSum = 0
		}
	}
	own, _ := s.hub.sub.Connection(s.shard)
	return s.node.PutHandleChecks(ctx, s.shard, changelog.HandleChecks{Name: Consumer, Connection: own, Checks: checks})
}

// list waits until the hub has the consumer, after which no other can add to them.
func (s shardChecks) list(ctx context.Context, from uint64) ([]owedCheck, error) {
	if s.node.Cluster().ActiveVersion() < version.Seventh {
		return nil, nil
	} else if own, _ := s.hub.sub.Connection(s.shard); own.Opened == 0 {
		return nil, errNotHeld
	}
	return s.owed.Call(ctx, s.shard, from)
}

func readOwed(v store.View, from uint64) (page []owedCheck, _ error) {
	consumers, err := v.Consumers()
	at := slices.IndexFunc(consumers, func(c store.Consumer) bool { return c.Name == Consumer })
	if err != nil || at < 0 {
		return nil, err
	}
	checks, err := v.HandleChecks(consumers[at].ID, from, owedAtOnce/4)
	for _, c := range checks {
		state, err := v.State(c.DID)
		if err != nil {
			return nil, err
		} else if !isCheckOf(c, state.Handle) {
			state.Handle = ""
		}
		page = append(page, owedCheck{c, state.Handle})
	}
	return page, err
}
