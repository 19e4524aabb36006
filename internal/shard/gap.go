package shard

import (
	"cmp"
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A gap in a stream can hide the #identity event that retires a key. So no key is used whose evidence
// is older than the last gap. One entry of the directory's export that is dated after the gap renews that evidence for
// every did:plc, and the shard waits a moment for it. Failing that, each repo with something to apply is looked up.

const (
	// clockMargin is how far the directory's dates may be ahead, or out of order.
	clockMargin = time.Second
	// An entry from after a gap is waited for until entryWait after it, if the last was made within recentEvidence before.
	entryWait = 3 * time.Second
	// The export is waited for until it has brought nothing for exportSilence, and for maxExportWait in all.
	exportSilence, maxExportWait = 4 * time.Second, 2 * time.Minute
	// A new leader also waits if the export last vouched over staleAfter ago. That moment is stored every storeEvery.
	staleAfter, storeEvery = 40 * time.Second, 10 * time.Second
	// recentEvidence is a little more than a working export takes to vouch again.
	recentEvidence = 20 * time.Second
	gapPoll        = 20 * time.Millisecond
)

// Reading is a moment by one leader's clock.
type Reading struct{ Lead, At actor.Time }

// ReadClock lets the export's reader date its requests without comparing two machines' clocks.
func (l *Leader) ReadClock() Reading { return Reading{l.clock.start, l.clock.now()} }

// Poll is a request that came to the export's end.
type Poll struct {
	Asked Reading // no later than it began
	// Newest is the directory's date for the last entry, or 0 if the export is empty or has the old format, which can skip entries.
	Newest actor.Time
	// MayBeStalled has keys checked as if the export were down.
	MayBeStalled bool
}

// Vouch says that the shard has been given all that the export had at a poll.
func (l *Leader) Vouch(p Poll) {
	d, w := &l.directory, l.world()
	if p.Asked.Lead != l.clock.start || p.Newest == 0 {
		return
	}
	d.mayBeStalled.Store(p.MayBeStalled)
	d.until.set(max(d.until.get(), min(p.Newest, p.Asked.At-w.Ahead)))
	until := min(p.Asked.At, p.Newest+w.Ahead).Add(-clockMargin)
	note := l.log.Locked // An older value in the store only costs a successor a wait, so an idle shard seldom writes it.
	if w.VouchedUntil < w.GapAt && w.GapAt <= until || !w.PolledAt.Std().Truncate(storeEvery).Equal(p.Asked.At.Std().Truncate(storeEvery)) {
		note = l.log.Note
	}
	note(func(h *store.Header) {
		h.Clock, h.PolledAt, h.VouchedUntil = max(h.Clock, p.Asked.At), max(h.PolledAt, p.Asked.At), max(h.VouchedUntil, until)
		if h.VouchedFrom = min(h.VouchedFrom, l.clock.now()); !l.Chosen() && !d.partial.Load() {
			h.VouchedFrom = 0
		}
		d.vouchedFrom.set(h.VouchedFrom)
		d.vouchedUntil.set(h.VouchedUntil)
		d.polledAt.set(h.PolledAt)
	})
}

// fitVouchingToScope runs at the start of a lead. A mirror of chosen repos takes only their events and entries,
// and only from where it began to follow the export.
func (l *Leader) fitVouchingToScope() {
	stored, err := l.view.Header()
	if l.fail(err); stored.Scope == store.ChosenRepos && !l.Chosen() {
		l.restartVouching(0)
		l.noteGap()
	} else if l.Chosen() && stored.VouchedFrom == 0 && (!stored.DirectoryRead || stored.DirectoryPartial) {
		l.restartVouching(never)
	}
}

// NoteJump precedes each run of the export. One that has skipped ahead vouches for no identity from before, until it has read what it skipped.
func (l *Leader) NoteJump(jump int64, partial bool) {
	d, skipped := &l.directory, false
	l.log.Locked(func(h *store.Header) {
		if jump == 0 || jump == h.ExportJump {
			return
		}
		// Nothing is out of date in a new shard, or in one that an earlier release left in the same reading.
		skipped = l.Chosen() || partial && (d.hasPast || h.GapAt != 0) && (h.ExportJump != 0 || !h.DirectoryPartial)
		h.ExportJump, h.JumpRepos = jump, h.LastRepo
		d.jumpRepos.Store(h.LastRepo)
	})
	if skipped {
		l.restartVouching(never)
	}
}

// fetchWorld is the world in which exports are checked. They come from the present, so while a stream
// is down or behind, it may hold an event that retires the key. The evidence must then be recent.
func (l *Leader) fetchWorld() actor.World {
	w, d := l.world(), &l.directory
	if w.Now >= d.streamsSeenAt.get().Add(time.Second) {
		d.streamsLag.Store(!l.streamsAreCurrent())
		d.streamsSeenAt.set(w.Now)
	}
	if d.streamsLag.Load() {
		if w.KeysSince = w.Now.Add(-recentEvidence); d.hasPast {
			w.KeysSince = max(w.KeysSince, l.clock.start)
		}
	}
	for _, s := range l.streams {
		w.KeysSince = max(w.KeysSince, min(s.faults.ownGapAt.get(), w.Now.Add(-recentEvidence)))
	}
	return w
}

func (l *Leader) restartVouching(from actor.Time) {
	l.directory.vouchedFrom.set(from)
	l.directory.vouchedUntil.set(0)
	l.directory.polledAt.set(0)
	l.log.Note(func(h *store.Header) { h.VouchedFrom, h.VouchedUntil, h.PolledAt = from, 0, 0 })
}

// noteGap outdates all evidence so far. The header has that before any cursor passes the gap.
func (l *Leader) noteGap() {
	l.log.Note(func(h *store.Header) {
		h.GapAt = l.clock.now() + 1
		h.Clock = h.GapAt
		l.directory.awaited.set(h.GapAt)
		l.directory.gapAt.set(h.GapAt)
	})
}

// awaitExport waits while the export is about to vouch for the shard's keys, which spares a lookup for each busy repo.
func (l *Leader) awaitExport(ctx context.Context) {
	d := &l.directory
	for d.awaitsExport(l.clock.now(), l.Chosen()) {
		if l.wantExport(d.gapAt.get()); !syncx.Sleep(ctx, gapPoll) {
			return
		}
		d.heldUntil.Store(new(time.Now()))
	}
}

// OwnDelay is how long the oldest event in hand has waited for this node. A wait for the export would be the same on any other.
func (l *Leader) OwnDelay() time.Duration {
	now := time.Now()
	delay := now.Sub(cmp.Or(l.Oldest(), now))
	if held := l.directory.heldUntil.Load(); held != nil {
		delay = min(delay, now.Sub(*held))
	}
	return max(0, delay)
}

func (d *directoryState) awaitsExport(now actor.Time, chosen bool) bool {
	since, heard, gap, vouched := d.awaited.get(), d.heardAt.get(), d.gapAt.get(), d.vouchedUntil.get()
	entryIsDue := vouched < gap && gap < vouched.Add(recentEvidence) && now < gap.Add(entryWait)
	lacks := entryIsDue || d.polledAt.get() < max(gap, since.Add(-staleAfter))
	worked := (d.read.Load() && !chosen || vouched != 0) && since < heard.Add(exportLapses)
	return lacks && worked && now < max(since, heard).Add(exportSilence) && now < since.Add(maxExportWait)
}

// wantExport asks for the export's end, if that would vouch for a moment.
func (l *Leader) wantExport(at actor.Time) {
	if l.clock.now() > at.Add(clockMargin+gapPoll) {
		l.env.WantExport.Raise()
	}
}

// judgeAbsence runs before a leader's first fetch. It spares those their lookups if every stream
// soon shows that it has brought all its events, or the export vouches for the time without a leader.
func (l *Leader) judgeAbsence() {
	d, began := &l.directory, l.clock.start
	for d.hasPast && max(d.vouchedUntil.get(), d.gapAt.get()-1) < began && !l.streamsAreCurrent() && l.clock.now() < began.Add(exportSilence) {
		if l.wantExport(began); !syncx.Sleep(l.ctx, gapPoll) {
			return
		}
	}
	l.spawn(l.renewKeys)
}

func (l *Leader) streamsAreCurrent() bool {
	for _, s := range l.streams {
		if sub := s.sub.Load(); sub == nil || !(*sub).Current() {
			return false
		}
	}
	return !l.streamBehind()
}
