package vouching

import (
	"cmp"
	"context"
	"math"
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
	// An entry from after a gap is waited for until entryWait after it, if the last was made within RecentEvidence before.
	entryWait = 3 * time.Second
	// The export is waited for until it has brought nothing for exportSilence, and for maxExportWait in all.
	exportSilence, maxExportWait = 4 * time.Second, 2 * time.Minute
	// A new leader also waits if the export last vouched over staleAfter ago. That moment is stored every storeEvery.
	staleAfter, storeEvery = 40 * time.Second, 10 * time.Second
	// RecentEvidence is a little more than a working export takes to vouch again.
	RecentEvidence = 20 * time.Second
	gapPoll        = 20 * time.Millisecond

	never = actor.Time(math.MaxInt64)
)

// Reading is a moment by one leader's clock.
type Reading struct{ Lead, At actor.Time }

// ReadClock lets the export's reader date its requests without comparing two machines' clocks.
func (d *Evidence) ReadClock() Reading { return Reading{d.Start, d.Now()} }

// Poll is a request that came to the export's end.
type Poll struct {
	Asked Reading // no later than it began
	// Newest is the directory's date for the last entry, or 0 if the export is empty or has the old format, which can skip entries.
	Newest actor.Time
	// MayBeStalled has keys checked as if the export were down.
	MayBeStalled bool
}

// Vouch says that the shard has been given all that the export had at a poll.
func (d *Evidence) Vouch(p Poll) {
	w := d.World()
	if p.Asked.Lead != d.Start || p.Newest == 0 {
		return
	}
	d.mayBeStalled.Store(p.MayBeStalled)
	d.until.Store(max(d.until.Load(), min(p.Newest, p.Asked.At-w.Ahead)))
	until := min(p.Asked.At, p.Newest+w.Ahead).Add(-clockMargin)
	note := d.Log.Locked // An older value in the store only costs a successor a wait, so an idle shard seldom writes it.
	if w.VouchedUntil < w.GapAt && w.GapAt <= until || !w.PolledAt.Std().Truncate(storeEvery).Equal(p.Asked.At.Std().Truncate(storeEvery)) {
		note = d.Log.Note
	}
	note(func(h *store.Header) {
		h.Clock, h.PolledAt, h.VouchedUntil = max(h.Clock, p.Asked.At), max(h.PolledAt, p.Asked.At), max(h.VouchedUntil, until)
		if h.VouchedFrom = min(h.VouchedFrom, d.Now()); !d.Chosen && !d.partial.Load() {
			h.VouchedFrom = 0
		}
		d.vouchedFrom.Store(h.VouchedFrom)
		d.vouchedUntil.Store(h.VouchedUntil)
		d.polledAt.Store(h.PolledAt)
	})
}

// fitVouchingToScope runs at the start of a lead. A mirror of chosen repos takes only their events and entries,
// and only from where it began to follow the export.
func (d *Evidence) fitVouchingToScope() error {
	stored, err := d.View.Header()
	if err != nil {
		return err
	} else if stored.Scope == store.ChosenRepos && !d.Chosen {
		d.restartVouching(0)
		d.NoteGap()
	} else if d.Chosen && stored.VouchedFrom == 0 && (!stored.DirectoryRead || stored.DirectoryPartial) {
		d.restartVouching(never)
	}
	return nil
}

// NoteJump precedes each run of the export. One that has skipped ahead vouches for no identity from before, until it has read what it skipped.
func (d *Evidence) NoteJump(jump int64, partial bool) {
	skipped := false
	d.Log.Locked(func(h *store.Header) {
		if jump == 0 || jump == h.ExportJump {
			return
		}
		// Nothing is out of date in a new shard, or in one that an earlier release left in the same reading.
		skipped = d.Chosen || partial && (d.hasPast || h.GapAt != 0) && (h.ExportJump != 0 || !h.DirectoryPartial)
		h.ExportJump, h.JumpRepos = jump, h.LastRepo
		d.jumpRepos.Store(h.LastRepo)
	})
	if skipped {
		d.restartVouching(never)
	}
}

// KeysSince returns how recent the evidence for an export's key must be, for the streams' sake.
func (d *Evidence) KeysSince(now actor.Time) (since actor.Time) {
	if now >= d.streamsSeenAt.Load().Add(time.Second) {
		d.streamsLag.Store(!d.StreamsAreCurrent())
		d.streamsSeenAt.Store(now)
	}
	if d.streamsLag.Load() {
		if since = now.Add(-RecentEvidence); d.hasPast {
			since = max(since, d.Start)
		}
	}
	return since
}

func (d *Evidence) restartVouching(from actor.Time) {
	d.vouchedFrom.Store(from)
	d.vouchedUntil.Store(0)
	d.polledAt.Store(0)
	d.Log.Note(func(h *store.Header) { h.VouchedFrom, h.VouchedUntil, h.PolledAt = from, 0, 0 })
}

// NoteGap outdates all evidence so far. The header has that before any cursor passes the gap.
func (d *Evidence) NoteGap() {
	d.Log.Note(func(h *store.Header) {
		h.GapAt = d.Now() + 1
		h.Clock = h.GapAt
		d.awaited.Store(h.GapAt)
		d.gapAt.Store(h.GapAt)
	})
}

// AwaitExport waits while the export is about to vouch for the shard's keys, which spares a lookup for each busy repo.
func (d *Evidence) AwaitExport(ctx context.Context) {
	for d.awaitsExport(d.Now(), d.Chosen) {
		if d.WantExport(d.gapAt.Load()); !syncx.Sleep(ctx, gapPoll) {
			return
		}
		d.heldUntil.Store(new(time.Now()))
	}
}

// AwaitOwnGap gives the export, or a sound relay's copy, a moment to spare a lookup to a frame from a source with a gap of its own.
func (d *Evidence) AwaitOwnGap(gap actor.Time, arrived time.Time) {
	for d.vouchedUntil.Load() < gap && d.Now() < gap.Add(entryWait) && time.Since(arrived) < entryWait {
		if d.WantExport(gap); !syncx.Sleep(d.Ctx, gapPoll) {
			return
		}
		d.heldUntil.Store(new(time.Now()))
	}
}

// HeldUntil returns the last moment at which work waited for the export, or zero.
func (d *Evidence) HeldUntil() time.Time { return *cmp.Or(d.heldUntil.Load(), new(time.Time)) }

// KeepRecent is for frames from hosts' own streams. One late poll would cost every busy repo a lookup.
func (d *Evidence) KeepRecent() {
	if polled := d.polledAt.Load(); polled != 0 {
		d.WantExport(polled.Add(RecentEvidence / 2))
	}
}

func (d *Evidence) awaitsExport(now actor.Time, chosen bool) bool {
	since, heard, gap, vouched := d.awaited.Load(), d.heardAt.Load(), d.gapAt.Load(), d.vouchedUntil.Load()
	entryIsDue := vouched < gap && gap < vouched.Add(RecentEvidence) && now < gap.Add(entryWait)
	lacks := entryIsDue || d.polledAt.Load() < max(gap, since.Add(-staleAfter))
	worked := (d.read.Load() && !chosen || vouched != 0) && since < heard.Add(exportLapses)
	return lacks && worked && now < max(since, heard).Add(exportSilence) && now < since.Add(maxExportWait)
}

// WantExport asks for the export's end, if that would vouch for a moment.
func (d *Evidence) WantExport(at actor.Time) {
	if d.Now() > at.Add(clockMargin+gapPoll) {
		d.Wanted.Raise()
	}
}

// JudgeAbsence runs before a leader's first fetch. It spares those their lookups if every stream
// soon shows that it has brought all its events, or the export vouches for the time without a leader.
func (d *Evidence) JudgeAbsence() {
	began := d.Start
	for d.hasPast && max(d.vouchedUntil.Load(), d.gapAt.Load()-1) < began && !d.StreamsAreCurrent() && d.Now() < began.Add(exportSilence) {
		if d.WantExport(began); !syncx.Sleep(d.Ctx, gapPoll) {
			return
		}
	}
}
