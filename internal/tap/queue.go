package tap

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/memory"
)

const (
	// readyBytes is how far a shard is read ahead of the clients.
	readyBytes = 128 << 10
	// batchBytes is the size at which a write to a client takes no further run.
	batchBytes = 128 << 10
)

// heldBytes bounds all events without an ack, over all shards. Most of it is
// room for those that wait behind an event which a client fails on.
var heldBytes = int(memory.Share(256<<20, 16))

type state uint8

const (
	waiting   state = iota // for the acks of earlier events of its repo
	undecided              // an identity event, until its handle has been checked
	ready                  // for a client to take
	sent                   // to a client, which has until the timeout to ack it
	done
)

// run is events of one repo with consecutive slots, which are sent together.
type run struct {
	did      string
	shard    int
	resume   uint64 // the slot of the item that it comes from
	change   uint64 // where its change began
	first    uint64 // the slot of events[0]
	at       uint64 // its position in the log
	order    uint64 // rises among the events of one record or identity, whatever the slots
	group    uint64 // runs with the same group may be in flight together
	urgent   bool   // it goes before backfill
	identity bool
	deletion bool // of the account
	undoes   bool // It has an event that is no create, which an old copy of an earlier one would undo.
	mend     bool
	settles  uint64 // the slot of the stored check that its ack ends, or 0
	replaces point  // is that of an unsent event whose news it brings, if any

	events [][]byte // frames; nil once acked, or if filtered out
	left   int      // how many are not nil
	size   int

	state   state
	client  *client // that it was last sent to; nil if it never was
	sentAt  time.Time
	since   time.Time // when it was first sent
	late    bool      // it has timed out
	posted  bool      // to a webhook, at least in part
	strikes uint8     // how often, while other events were acked
	end     uint64    // among the bytes that the client has taken
}

func bySlot(a, b *run) int { return cmp.Compare(a.first, b.first) }

func isDone(r *run) bool { return r.state == done }

// client is one attachment to the queue.
type client struct {
	gone bool
	// posts is set for a webhook, whose answer says which copy it is for.
	posts bool
	// If it reports, it has written so many of the bytes that it has taken. The rest may wait for minutes on their way.
	reports bool
	taken   uint64
	written atomic.Uint64
	// workingAt is the lowest end of the runs that have had an ack from it since the last sweep, or 0.
	workingAt uint64
	// workingOn has the repos of which a webhook has acked an event since then.
	workingOn map[string]bool
}

// hasYetToReach reports whether a run is still on its way to the client, or waits there behind events that are being acked.
func (c *client) hasYetToReach(r *run) bool {
	return c.isBefore(r.end) || c.workingOn[r.did]
}

func (c *client) isBefore(end uint64) bool {
	return c.reports && c.written.Load() < end || c.workingAt != 0 && c.workingAt <= end
}

// repoQueue keeps one repo's events in order. It exists while any is in flight.
type repoQueue struct {
	shard    int
	group    uint64
	open     int // runs of group that are ready or sent
	waiting  []*run
	failing  bool  // a run has been set aside, since it last had none
	shed     bool  // its later runs are dropped, for as long as the queue lasts
	shedFrom point // the first of those
}

// window is the part of one shard's log that is in memory.
type window struct {
	runs        []*run // by slot; those that are done stay until the next sweep
	end         uint64 // the slot after them
	shedFrom    uint64 // the slot of the first item with a run that was shed, or 0
	beyond      point  // is above the slot of every event that it has had, at the position of the last
	ready, held int    // bytes
	room        sync.Cond

	owed         owed
	takeover     takeover
	secondCopies []*run // that have yet to reach their clients
	wentOut      map[runName]sending
	repeats      repeats

	deferred       *deferredRepos
	lateAtDeferral int  // bytes
	repeating      bool // it has yet to pass what the queue before had read
}

// queue decides which event goes out when. It does no I/O.
type queue struct {
	now    func() time.Time
	ledger *ledger

	mu           sync.Mutex
	windows      []window
	windowBytes  int
	repoQueues   map[string]*repoQueue
	checking     map[string]*uncheckedHandle // by DID
	urgent, bulk []*run                      // ready ones, and some that were acked meanwhile
	working      []*client                   // those with a workingAt
	ackedAt      time.Time                   // of the last event
	asideAfter   time.Duration
	doubtFor     time.Duration
	unacked      int
	due          bool // events that were shed can be sent now
	work         sync.Cond

	checks        [checkLists][]*uncheckedHandle // that are due, and some that are settled
	postponed     map[int64][]*uncheckedHandle   // by the second at which they are due
	waited        map[string]uncheckedHandle     // by DID, those that an earlier queue had in its window
	checkDue      sync.Cond
	checkPatience time.Duration
}

func newQueue(shards int, doubts *ledger) *queue {
	q := &queue{now: time.Now, ledger: doubts, windows: make([]window, shards), windowBytes: heldBytes / shards, repoQueues: map[string]*repoQueue{}, checking: map[string]*uncheckedHandle{}}
	q.work.L, q.checkDue.L, q.checkPatience, q.postponed = &q.mu, &q.mu, checkPatience, map[int64][]*uncheckedHandle{}
	q.doubtFor, q.asideAfter = doubtTime(defaultAckTimeout), asideAfter
	for shard := range shards {
		q.windows[shard].room.L = &q.mu
		q.windows[shard].owed = owed{unsaved: map[uint64]*unsavedCheck{}, missing: true}
	}
	return q
}

// awaitRoom returns once more of a shard's log is wanted, or ctx has ended.
func (q *queue) awaitRoom(ctx context.Context, shard int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	w := &q.windows[shard]
	if q.hasRoomLocked(w) {
		return
	}
	defer context.AfterFunc(ctx, func() { q.locked(w.room.Broadcast) })()
	for !q.hasRoomLocked(w) && ctx.Err() == nil {
		w.room.Wait()
	}
}

func (q *queue) hasRoomLocked(w *window) bool {
	return w.ready < readyBytes && !q.fullLocked(w) && !q.ledger.full()
}

func (q *queue) fullLocked(w *window) bool { return w.held >= q.windowBytes }

func (q *queue) locked(fn func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	fn()
}

// add takes the next page of a shard.
func (q *queue) add(shard int, p page) {
	q.mu.Lock()
	defer q.mu.Unlock()
	w := &q.windows[shard]
	if len(p.runs) > 0 {
		w.beyond = point{p.beyond(), p.runs[len(p.runs)-1].at}
	}
	if p.handled != nil {
		w.repeating = p.handled.readings[0].exceeds(w.beyond)
		p.handled.leaveOut(&p)
	}
	inherited := len(w.runs) > 0 && len(p.runs) > 0 && w.runs[len(w.runs)-1].first > p.runs[0].first
	if w.runs, w.end = append(w.runs, p.runs...), p.end; inherited {
		slices.SortFunc(w.runs, bySlot)
	}
	claims := p.claims
	for _, c := range claims {
		if r := w.verdict(c.slot); r != nil { // The log is being read from before it, so the app is owed the verdict once more.
			r.settles = 0
		}
		if older := q.checking[c.did]; older != nil && older.handle == c.handle && older.wasVerified {
			c.wasVerified = true
		}
	}
	for _, r := range p.runs {
		w.held += r.size
		q.unacked += r.left
		if older := q.checking[r.did]; r.identity && older != nil {
			if len(claims) > 0 && claims[0].unverified == r && older.unverified != nil {
				claims[0].replace(older)
			}
			// Each tells the whole state, so an older one must not come after it.
			q.decideLocked(r.did, nil)
		}
		if r.state == waiting {
			q.enterLocked(r)
		} else if len(claims) > 0 && claims[0].verified == r {
			q.beginCheckLocked(claims[0])
			claims = claims[1:]
		}
	}
}

// enterLocked puts a run at the end of its repo's queue.
func (q *queue) enterLocked(r *run) {
	l := q.repoQueues[r.did]
	if q.windows[r.shard].deferred.has(r.did) {
		q.dropLocked(r)
		return
	} else if l == nil {
		l = &repoQueue{shard: r.shard, group: r.group}
		q.repoQueues[r.did] = l
	}
	if l.shed {
		q.dropLocked(r)
	} else {
		if r.mend && r.identity {
			q.supersedeLocked(l)
		}
		r.state, l.waiting = waiting, append(l.waiting, r)
		q.releaseLocked(r.did, l)
	}
}

// leaveLocked finishes a run.
func (q *queue) leaveLocked(r *run) {
	if q.setLocked(r, done); r.settles != 0 {
		q.windows[r.shard].owed.settle(r.settles)
	}
	l := q.repoQueues[r.did]
	l.open--
	q.releaseLocked(r.did, l)
}

// releaseLocked lets go what waits for no ack.
func (q *queue) releaseLocked(did string, l *repoQueue) {
	for q.repeatLocked(did, l); len(l.waiting) > 0 && (l.open == 0 || l.waiting[0].group == l.group); {
		l.group, l.open = l.waiting[0].group, l.open+1
		q.setLocked(pop(&l.waiting), ready)
	}
	if idle := l.open+len(l.waiting) == 0; idle && l.shed {
		q.due = true
	} else if idle {
		delete(q.repoQueues, did)
	}
}

// discardLocked finishes a run that need not be sent.
func (q *queue) discardLocked(r *run) {
	q.unacked -= r.left
	q.setLocked(r, done)
}

func (q *queue) setLocked(r *run, to state) {
	w := &q.windows[r.shard]
	if r.state == ready {
		w.ready -= r.size
	}
	switch r.state = to; to {
	case ready:
		w.ready += r.size
		if r.urgent {
			q.urgent = append(q.urgent, r)
		} else {
			q.bulk = append(q.bulk, r)
		}
		q.work.Signal()
	case done:
		w.held -= r.size
		r.events = nil
	}
	if q.hasRoomLocked(w) {
		w.room.Signal()
	}
}

func pop[T any](list *[]*T) *T {
	first := (*list)[0]
	(*list)[0], *list = nil, (*list)[1:]
	return first
}

// await returns once there may be something to take, or false once c has left.
func (q *queue) await(c *client) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for !c.gone && len(q.urgent)+len(q.bulk) == 0 {
		q.work.Wait()
	}
	return !c.gone
}

// take appends a batch of frames for c, which may be empty.
func (q *queue) take(c *client, dst []byte, now time.Time) []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, from := range []*[]*run{&q.urgent, &q.bulk} {
		for !c.gone && len(*from) > 0 && len(dst) < batchBytes {
			if r := pop(from); r.state == ready {
				for _, frame := range r.events {
					dst, c.taken = append(dst, frame...), c.taken+uint64(len(frame))
				}
				q.sendLocked(r, c, now)
			}
		}
	}
	return dst
}

func (q *queue) sendLocked(r *run, c *client, now time.Time) {
	again := r.client != nil
	if !again {
		r.since = now
	}
	r.client, r.sentAt, r.end = c, now, c.taken
	if !again || !c.posts {
		q.noteSendingLocked(r, again)
	}
	q.setLocked(r, sent)
}

// unackedLocked returns an event's run and its place there, or nil unless it has been sent and awaits an ack.
func (q *queue) unackedLocked(id uint64) (*run, uint64) {
	shards := uint64(len(q.windows))
	runs, slot := q.windows[id%shards].runs, id/shards
	next, _ := slices.BinarySearchFunc(runs, slot+1, func(r *run, slot uint64) int { return cmp.Compare(r.first, slot) })
	for at := next - 1; at >= 0 && runs[at].at == runs[next-1].at && runs[at].did == runs[next-1].did; at-- { // An inherited check can have a run's slots.
		r := runs[at]
		if i := slot - r.first; r.client != nil && i < uint64(len(r.events)) && r.events[i] != nil {
			return r, i
		}
	}
	return nil, 0
}

// ack takes acks from any client. One for an event that this queue has not sent
// is ignored: the events before it are being repeated, so it must be too.
func (q *queue) ack(ids []uint64) (unacked int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	before := q.unacked
	for _, id := range ids {
		if r, i := q.unackedLocked(id); r != nil {
			q.noteAckLocked(r, i)
			r.events[i] = nil
			q.unacked--
			if c := r.client; c.workingAt == 0 {
				c.workingAt, q.working = r.end, append(q.working, c)
			} else {
				c.workingAt = min(c.workingAt, r.end)
			}
			if r.left--; r.left == 0 {
				q.leaveLocked(r)
			}
		}
	}
	if q.unacked != before {
		q.ackedAt = q.now()
	}
	return q.unacked
}

// leave ends c's turn. The next sweep offers its events to others.
func (q *queue) leave(c *client) {
	q.locked(func() { c.gone = true })
	q.work.Broadcast()
}

// sweep takes back events that were sent before a deadline or to a client that
// has left. It returns the slots before which all is acked, and the repo of
// an event that timed out, if any did.
func (q *queue) sweep(deadline time.Time) (acked []uint64, late string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for shard := range q.windows {
		w := &q.windows[shard]
		w.runs = slices.DeleteFunc(w.runs, isDone)
		var due []*run
		for _, r := range w.runs {
			if r.state == undecided && q.now().Sub(q.checking[r.did].since) >= q.checkPatience {
				q.loosenLocked(q.checking[r.did])
			}
			if r.state == sent && r.client.hasYetToReach(r) {
				r.sentAt = q.now()
			}
			if q.hurryLocked(r); r.state == sent && (r.client.gone || r.sentAt.Before(deadline)) {
				if !r.client.gone || r.since.Before(deadline) { // It may be what ends each connection.
					late, r.late = r.did, true
				}
				due = append(due, r)
			}
		}
		for _, r := range due {
			if !r.late || !q.setAsideLocked(r) {
				q.offerAgainLocked(r)
			}
		}
		if len(due) > 0 {
			w.runs = slices.DeleteFunc(w.runs, isDone)
			slices.SortFunc(w.runs, bySlot)
		}
		q.doubtSecondCopiesLocked(w, false)
		q.sweepRepeatsLocked(w)
		if q.makeRoomLocked(w); q.hasRoomLocked(w) {
			w.room.Signal()
		}
		q.due = q.due || q.deferredDueLocked(w)
		acked = append(acked, min(w.owed.resume(), w.end, cmp.Or(w.shedFrom, w.end)))
		for _, r := range w.runs {
			acked[shard] = min(acked[shard], r.resume)
		}
	}
	for _, c := range q.working {
		c.workingAt = 0
		clear(c.workingOn)
	}
	q.working = nil
	q.wakeChecksLocked()
	return acked, late
}
