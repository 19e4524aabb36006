package labels

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// reading is the work of one connection.
type reading struct {
	*Follower
	source
	began    time.Time
	from     Place
	progress progress
	// makeWay ends it with errReconnect.
	makeWay func()
	// resumed is closed once the stream has proved to be the one that the place is in.
	resumed chan struct{}
	// aside brings labels from elsewhere than this connection, which say nothing of its place.
	// newest does so for the stream's end.
	aside, newest chan frame
	// listed brings the pages of the listing, and stored answers each.
	listed  chan frame
	stored  chan bool
	refused atomic.Bool
	// unjudged is the place before a label that needs the former keys, which could not be fetched. Later labels
	// are passed on, but the shards' place stays there, so that the next connection brings that label again.
	unjudged atomic.Pointer[Place]

	refusesFuture bool // seekHead's: the labeler has said FutureCursor

	// The rest is carry's.
	formerKeys func() (map[verify.Key]time.Time, error)
	at         Place
	skipping   skipping
	sent       []int64 // by shard, where its last batch ended
	pending    map[int][]Received
	unverified map[int][]Received
	count      int
	bytes      int
	reachedAll bool  // the last batches
	missed     bool  // A shard has not been given some of its labels.
	newestSeq  int64 // the highest that it has taken from the stream's end
	warn       rate.Sometimes
}

// read follows the stream from a place. If readers are being served, new labels do not wait for a whole history.
func (f *Follower) read(ctx context.Context, src source, from Place, served bool) (err error) {
	last := f.last
	if last.run != from.Run {
		last = ending{}
	}
	if last.seq != from.Seq || from.Seq == 0 {
		last.movedAt = time.Now()
	}
	g, ctx := errgroup.WithContext(ctx)
	r := &reading{
		Follower: f, source: src, began: f.Date(), at: from, from: from, sent: slices.Repeat([]int64{from.Seq}, f.Shards),
		progress: progress{caughtUp: make(chan struct{}), seq: from.Seq, movedAt: last.movedAt, bySigns: last.bySigns}, resumed: make(chan struct{}), aside: make(chan frame),
		newest: make(chan frame), listed: make(chan frame), stored: make(chan bool),
		formerKeys: sync.OnceValues(func() (map[verify.Key]time.Time, error) { return f.FormerKeys(ctx, f.Labeler) }),
		skipping:   skipping{highest: from.Seq, replayed: last.highest, toCheck: make(chan check, 1), checked: make(chan check, 1)},
		pending:    map[int][]Received{}, unverified: map[int][]Received{}, warn: rate.Sometimes{Interval: time.Minute},
	}
	if last.head.seq > from.Seq {
		r.progress.expect(last.head)
	}
	defer func() { f.last = r.endingAfter(last, err) }()
	cursor := from.Seq
	if from.Mark != 0 {
		cursor--
	} else {
		close(r.resumed)
	}
	conn, err := f.Dial(ctx, streamURL(src.host, cursor))
	if err != nil {
		return errors.Join(err, g.Wait())
	}
	frames := make(chan frame)
	var ended error
	// Closing only the connection lets carry tell all shards the place, from which the next one goes on.
	open, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	r.makeWay = func() { hangUp(errReconnect) }
	g.Go(func() error {
		defer close(frames)
		if ended = readFrames(open, conn, frames); open.Err() != nil {
			ended = context.Cause(open)
		}
		return nil
	})
	g.Go(func() error {
		if err := r.carry(ctx, frames); err != nil {
			return err
		}
		return ended
	})
	g.Go(func() error { return r.watchSource(ctx) })
	g.Go(func() error {
		select {
		case <-r.resumed:
			r.seekHead(ctx)
		case <-time.After(resumeWithin):
			return errRenumbered
		case <-ctx.Done():
		}
		return nil
	})
	g.Go(func() error { r.checkSkips(ctx); return nil })
	g.Go(func() error { r.compare(ctx); return nil })
	if served && from.Seq == 0 {
		g.Go(func() error { r.readNewest(ctx); return nil })
	}
	return g.Wait()
}

// ending is what a connection leaves to the next one of its run.
type ending struct {
	run Run
	// It ended at seq, where the stream had stood since movedAt. No connection has seen a number above highest.
	seq, highest int64
	movedAt      time.Time
	// These are set only if it has made way for the next.
	head    head
	bySigns bool
}

func (r *reading) endingAfter(last ending, why error) ending {
	seq, movedAt, heard := r.progress.now()
	e := ending{run: r.at.Run, seq: seq, highest: max(last.highest, r.skipping.highest), movedAt: movedAt}
	if errors.Is(why, errReconnect) {
		if e.head, e.bySigns = last.head, r.progress.judgesBySigns(); heard.After(e.head.date) {
			e.head = head{seq, heard}
		}
	}
	return e
}

func (r *reading) watchSource(ctx context.Context) error {
	for last := time.Now(); syncx.Sleep(ctx, reportEvery); {
		if r.unjudged.Load() != nil {
			if _, err := r.FormerKeys(ctx, r.Labeler); err == nil {
				return errCanJudge
			}
		}
		if !r.refused.Swap(false) && time.Since(last) < lookUpEvery && r.checked == r.canCheck() {
			continue
		}
		if now, err := r.lookUp(ctx); err == nil && now != r.source {
			return errMoved
		}
		last = time.Now()
	}
	return nil
}

// carry returns nil once the frames have ended, and all are sent.
func (r *reading) carry(ctx context.Context, frames <-chan frame) (err error) {
	report := time.NewTicker(reportEvery)
	defer report.Stop()
	var due <-chan time.Time
	caughtUp := r.progress.caughtUp
	for err = r.send(ctx, true); err == nil; {
		if r.count >= batchLabels || r.bytes >= batchBytes {
			err = errors.Join(r.send(ctx, false), r.Yield(ctx))
			continue
		} else if due == nil && r.count > 0 {
			due = time.After(sendEvery)
		}
		next := frames
		if isClosed(caughtUp) { // Its check is for the history's skips. A new frame's can wait for the report, and may cost a connection.
			next = nil
		}
		select {
		case f, more := <-next:
			if !more {
				return r.send(ctx, true)
			}
			err = r.advance(f)
		case f := <-r.aside:
			r.noteLoss(f)
			r.take(f)
		case f := <-r.newest:
			r.noteLoss(f)
			r.take(f)
			r.newestSeq = max(r.newestSeq, f.Seq)
		case f := <-r.listed:
			r.take(f)
			err = r.send(ctx, false)
			r.stored <- err == nil && r.reachedAll
		case c := <-r.skipping.checked:
			r.skipping.held, r.skipping.checking = c.place, false
			err = r.send(ctx, true)
		case <-caughtUp:
			r.beginCheck()
			caughtUp, err = nil, r.send(ctx, true)
		case <-due:
			due, err = nil, r.send(ctx, false)
		case <-report.C:
			r.beginCheck()
			err = r.send(ctx, true)
		}
	}
	return err
}

// advance takes the connection's next frame.
func (r *reading) advance(f frame) error {
	r.noteLoss(f)
	if err := r.checkNumber(f); err != nil {
		return err
	}
	r.noteNumber(f.Seq)
	newest := r.take(f)
	if !isClosed(r.resumed) {
		return nil
	}
	if f.Seq > 0 && f.Seq != r.at.Seq {
		r.at.Seq, r.at.Mark = f.Seq, f.mark()
		r.progress.reach(f.Seq)
	} else if seq, _, _ := r.progress.now(); f.other == seq+1 {
		r.progress.reach(f.other)
	}
	if now := r.Date(); f.quiet && r.progress.judgesBySigns() && !isClosed(r.progress.caughtUp) && r.at.Seq != r.from.Seq {
		r.makeWay() // It may have cut its replay short.
	} else if f.quiet {
		r.progress.sign(now)
	} else if newest.After(r.began) && !newest.After(now) {
		r.progress.sign(newest)
	}
	return nil
}

func (r *reading) noteLoss(f frame) {
	if cut := f.Name == "OutdatedCursor"; cut || f.unreadable != nil {
		r.warn.Do(func() {
			r.Logger.Warn("a labeler's stream lacks some labels, so its queryLabels is asked for them", "labeler", r.Labeler, "after", r.at.Seq, "err", f.unreadable)
		})
		if r.comparison.owed.Store(true); cut {
			r.comparison.cut.Store(true)
		}
	}
}

// checkNumber fails if the labeler may have given old numbers to new labels. A history that is read
// from its start may be in any order, since reading it again would change nothing.
func (r *reading) checkNumber(f frame) error {
	switch resuming := !isClosed(r.resumed); {
	case f.Seq <= 0 || resuming && f.Seq == r.at.Seq-1: // Some labelers send the cursor's own frame.
	case resuming && f.Seq == r.at.Seq && f.mark() == r.at.Mark:
		close(r.resumed)
	case resuming || f.Seq < r.at.Seq && (r.from.Seq != 0 || isClosed(r.progress.caughtUp)):
		return errRenumbered
	}
	return nil
}

// take verifies a frame's labels, and returns the date of the last.
func (r *reading) take(f frame) (last time.Time) {
	r.count += len(f.Labels)
	for _, raw := range f.Labels {
		var l Label
		refusal := cbor.Unmarshal(raw, &l)
		if refusal == nil {
			refusal = l.check(r.Labeler)
		}
		if refusal == nil {
			if signed, err := r.isSigned(l); err != nil {
				refusal = err
				r.unjudged.CompareAndSwap(nil, new(r.provenPlace()))
			} else if !signed {
				refusal = errors.New("no key of the labeler's has signed it")
				r.noteUnverified(Received{l, f.Seq})
			}
		}
		if refusal != nil {
			r.refused.Store(true)
			r.warn.Do(func() { r.Logger.Warn("a label is refused", "labeler", r.Labeler, "seq", f.Seq, "err", refusal) })
			continue
		}
		s := r.ShardOf(l.account())
		r.pending[s], r.bytes, last = append(r.pending[s], Received{l, f.Seq}), r.bytes+l.size(), l.Created()
	}
	return last
}

// noteUnverified tells a label's shard of it, if it may be true: only a did:plc has a log of its former keys.
func (r *reading) noteUnverified(l Received) {
	if r.checked && !strings.HasPrefix(r.Labeler, "did:plc:") {
		s := r.ShardOf(l.Label.account())
		r.unverified[s], r.bytes = append(r.unverified[s], l), r.bytes+l.Label.size()
	}
}

// isSigned accepts the present key, or a former one that had not been replaced at the label's date.
func (r *reading) isSigned(l Label) (bool, error) {
	signed := l.Signed()
	if r.key.Verify(signed, l.Sig) == nil {
		return true, nil
	}
	former, err := r.formerKeys()
	if err != nil {
		return false, fmt.Errorf("looking up the labeler's former keys: %w", err)
	}
	for key, replaced := range former {
		if l.Created().Before(replaced.Add(clock.Tolerance)) && key.Verify(signed, l.Sig) == nil {
			return true, nil
		}
	}
	return false, nil
}

// neverFollows is after every shard's place.
const neverFollows = math.MaxInt64

// send gives a batch to the shards that have labels, or to all.
func (r *reading) send(ctx context.Context, toAll bool) error {
	at, batches := r.provenPlace(), map[int]Batch{}
	if at.Cut = r.comparison.cut.Load(); r.checked {
		at.ListedAt, at.Newest = r.comparison.listedAt.Load(), r.newestSent.Load()
	}
	for s := range r.Shards {
		if toAll || r.pending[s] != nil || r.unverified[s] != nil {
			batches[s] = Batch{r.Labeler, r.sent[s], at, r.pending[s], toAll, r.unverified[s]}
		}
	}
	r.pending, r.unverified, r.count, r.bytes = map[int][]Received{}, map[int][]Received{}, 0, 0
	followed, err := r.Send(ctx, maps.Clone(batches))
	r.reachedAll = len(followed) >= len(batches)
	for s, b := range batches {
		missed := !followed[s] && len(b.Labels)+len(b.Unverified) > 0
		r.missed = r.missed || missed
		// A place that is held, or behind the stream's end, would not show the shard that it has missed something.
		if r.sent[s] = at.Seq; b.After == neverFollows && !followed[s] || missed && (r.skipping.holds() || r.newestSeq > at.Seq) {
			r.sent[s] = neverFollows
		}
	}
	for _, follows := range followed {
		if !follows {
			return errShardLacks
		}
	}
	if err == nil && r.reachedAll {
		r.noteNewestSent()
	}
	return err
}
