package shard

import (
	"errors"
	"math"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// repo is a repo's queue, and its state while that differs from the store's.
type repo struct {
	actor.Repo
	l *Leader

	// Guarded by l.mu.
	queue   []queued
	running bool // it has messages, or is handling one
	working bool // a goroutine has taken the queue
	offered bool // to the pool's lane for commits, since a goroutine last had it
	hints   checkHints

	// The rest belongs to the goroutine, or to l.mu while there is none.
	worker  *sched.Worker // nil unless the goroutine is the pool's
	read    bool
	saved   entry.State
	last    *entry.Ticket   // of the last write to the log
	out     *store.Writes   // not in the log yet
	pending store.Pending   // in the log, perhaps not in the store
	tickets []*entry.Ticket // of pending
	barrier *entry.Ticket   // wait for it before reading the repo's records or stage
	holds   int             // goroutines that will come back to this repo
	job     job
	tasked  bool // a purge, replay or withdrawal has been started
	asking  bool // the relays are being asked about its first commit

	told    toldDeletes
	catchUp catchUp
	missed  atp.Rev // the oldest that its last waiting event shows it to lack

	rewritten map[string]bool // paths written during a fold; nil without one
}

func (r *repo) handle(step func(*repo)) {
	l := r.l
	if !r.read && l.ctx.Err() == nil {
		var err error
		r.State, err = l.state(r.DID)
		r.saved.State, r.read = r.State, true
		l.fail(err)
	}
	if l.ctx.Err() != nil {
		return
	}
	host, before := r.Host, r.standing()
	wasGone, wasChosen := r.Gone(), isChosen(&r.State)
	r.heedBans()
	w := l.world()
	r.DropLeftOver(w)
	r.AwaitKey(w)
	r.Settle(w)
	step(r)
	if r.WaitsLongest() && l.log.Version() < version.Eighth {
		r.Hasten()
	}
	r.heedBans()
	w = l.world()
	r.AwaitKey(w)
	r.Settle(w)
	r.Forget(w, wasGone)
	l.fail(r.clearVoidInbox())
	r.advance()
	if r.job.Job != nil {
		r.job.CancelIfVoid(&r.Repo, host)
	}
	r.noteNamedCommit()
	r.checkInboxCount()
	if !wasChosen && l.Chosen() && isChosen(&r.State) {
		l.settings.chosen.add(r.DID)
	}
	l.fail(r.save(nil))
	l.staleness.tracker.Note(r.DID, before, r.standing(), time.Now())
}

// advance does what the state calls for.
func (r *repo) advance() {
	r.StageDrained()
	for queued := false; r.l.ctx.Err() == nil; {
		w := r.l.world()
		w.LookupQueued = queued
		switch task := r.Next(w); task {
		case actor.Idle:
			r.l.fail(r.logStatus())
			return
		case actor.Lookup:
			r.queueLookup()
			queued = true
		case actor.TellStatus, actor.TellIdentity:
			r.tell(task)
		case actor.ReviewInbox:
			paused, err := r.review()
			r.l.fail(err)
			if r.Settle(w); paused && r.Next(w) == actor.ReviewInbox {
				r.l.fail(r.logStatus())
				return
			}
		case actor.Purge:
			r.startPurge()
			return
		case actor.Replay, actor.Withdraw:
			r.awaitWorker()
			return
		}
	}
}

// retireLocked forgets the repo once the store knows all that it does.
func (r *repo) retireLocked() {
	if r.running || r.holds > 0 || r.l.repos[r.DID] != r {
		return
	}
	if r.last == nil || r.last.Done() {
		delete(r.l.repos, r.DID)
	}
}

// writes returns the writes that will go out with the state.
func (r *repo) writes() *store.Writes {
	if r.out == nil {
		r.out = r.l.shard.NewWrites()
	}
	return r.out
}

func (r *repo) needID() {
	if r.ID == 0 {
		r.Numbered(r.l.log.NewRepo())
	}
}

// settle waits until the store shows everything about the repo.
func (r *repo) settle() error {
	if err := r.save(nil); err != nil {
		return err
	}
	return r.await(r.last)
}

// await returns once t, which may be nil, is applied.
func (r *repo) await(t *entry.Ticket) error {
	if t != nil && !t.Done() {
		r.worker.StepAside()
	}
	return r.l.log.Wait(r.l.ctx, t)
}

// save appends the state, the repo's writes and p, which may be nil, to the log
// as one. If it fails, it has appended nothing.
func (r *repo) save(p *change.Prepared) error {
	changed := r.State != r.saved.State || p != nil && p.Logged != nil
	if !changed && r.out == nil && p == nil {
		return nil
	}
	l := r.l
	r.needID()
	after := r.afterSave()
	t, err := l.log.Submit(func(e *entry.Entry) {
		if r.out != nil {
			e.Stack.Add(e.Writes, r.out, r.ID, actor.At(time.Now()))
		}
		if p != nil {
			p.AppendTo(e, &r.State)
		}
		if r.Damaged && !r.saved.Damaged {
			l.consumers.Renumber(e.Changes(), math.MaxUint64)
		}
		if changelog.NeverLoaded(e.Changes(), r.DID, &r.State, r.Status != r.saved.Status) || changelog.Retell(e.Changes(), r.DID, &r.State) || changed {
			changelog.NoteHiding(e.Changes(), &r.State)
			l.consumers.NoteLoad(e.Changes(), r.saved.InLog, r.InLog)
			changelog.NoteUnloaded(e.Changes(), r.DID, &r.saved.State, &r.State)
			l.stored.add(r.DID)
			l.inboxBytes.Add(r.InboxBytes - r.saved.InboxBytes)
			e.SetState(&r.saved, &r.Repo)
		}
		e.After(after)
	})
	if err != nil {
		return err
	}
	r.forgetApplied()
	if r.out != nil {
		r.addPending(r.out, t)
	}
	if p != nil {
		r.addPending(p.Writes, t)
	}
	l.expected.saved(&r.Repo)
	r.last, r.out = t, nil
	return nil
}

func (r *repo) addPending(w *store.Writes, t *entry.Ticket) {
	r.tickets = append(r.tickets, t)
	r.pending.Add(w)
}

// forgetApplied drops the pending writes that the store shows.
func (r *repo) forgetApplied() {
	for len(r.tickets) > 0 && r.tickets[0].Done() {
		r.tickets = r.tickets[1:]
		r.pending.DropOldest()
	}
}

// afterSave returns what to do once the present state is in the store.
func (r *repo) afterSave() func() {
	l := r.l
	joined := store.QueuesJoined(&r.saved.State, &r.State)
	wake := r.WakeAt()
	if wake == r.saved.WakeAt() && !r.saved.HasWorkInHand() {
		wake = 0
	}
	if r.Origin != actor.Unresolved && r.Host != "" && (r.Host != r.saved.Host || r.Origin != r.saved.Origin) {
		l.env.Hosts.Found(int(l.shard), r.Host, false)
	}
	if r.Loaded() && (r.Host != r.saved.Host || !r.saved.Loaded()) {
		l.env.Hosts.Found(int(l.shard), r.Host, true)
	}
	return func() {
		for _, queue := range joined {
			l.notify(queue)
		}
		if wake != 0 {
			l.timers.note(wake)
		}
		l.mu.Lock()
		r.retireLocked()
		l.mu.Unlock()
	}
}

func (l *Leader) notify(q store.Queue) {
	if host := l.jobs.HostOf(q); host != "" && q.Class != actor.Keyless {
		l.env.Hosts.Notify(int(l.shard), host, q.Class)
	}
}

// park holds the repo back after its change failed.
func (l *Leader) park(r *actor.Repo, err error) {
	if l.ctx.Err() != nil {
		return
	}
	l.reportDamage(r.DID, err)
	if failed := (failedUnder{}); errors.As(err, &failed) && failed.status != r.Status {
		return // The new status must not wait. The change is made again if it is still due.
	}
	r.Park(l.world(), err)
	l.env.Stats.Parks.Add(1)
	l.logger.Warn("a repo is parked and will be tried again", "did", r.DID,
		"in", r.RetryAt.Std().Sub(l.clock.now().Std()).Round(time.Second), "err", err)
}
