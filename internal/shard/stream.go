package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// streamRoom is how much a shard has in hand from one source; the rest waits in
// the ring. While a node catches up, all its shards fill theirs.
func (e *Env) streamRoom() int64 {
	share := memory.Share(2<<30, 5) / int64(max(1, e.Shards*len(e.Sources)))
	return min(max(share, verify.MaxFrameBytes), 64<<20)
}

// reposInHand can wait for the pool, or in it, in that room. A frame that only joins a busy repo's
// queue counts for its size, so that one repo working through its inbox does not hold up the others.
const reposInHand = 256

// stream feeds one source's frames to the shard's repos and moves its cursor.
type stream struct {
	l        *Leader
	source   Source
	bit      sourceSet
	lateness *lateness
	sub      atomic.Pointer[Tail]
	// date is that of the last frame, and movedAt when the last batch was dealt.
	date, movedAt actor.Moment
	faults        faults
	caughtUp      atomic.Bool // at some time in this lead

	idle atomic.Bool // the pump is waiting for frames
	view atomic.Pointer[streamView]

	mu      sync.Mutex
	batches []*frameBatch // not finished, or behind one that is not
	place   place         // of the last that is
}

func (l *Leader) newStream(index int, src Source, h *store.Header) *stream {
	s := &stream{
		l: l, source: src, bit: 1 << (index % 64), lateness: syncx.LoadOrNew[lateness](&l.env.lateness, src.Origin),
	}
	if h.Cursors[src.Origin] > 1 { // Otherwise it has never brought a frame.
		s.place.leftAt = l.clock.start
	}
	return s
}

// frameBatch is frames that the cursor passes together.
type frameBatch struct {
	through atp.Seq
	mark    firehose.Mark
	arrived time.Time
	date    actor.Time // that its last frame claims
	place   place
	left    int
}

// pump calls placed once the header has a cursor for the source.
func (s *stream) pump(placed func()) error {
	l := s.l
	cursor, lost := s.open()
	defer func() { (*s.sub.Load()).Close() }()
	if cursor != 0 {
		placed()
	}
	streamRoom := l.env.streamRoom()
	room := semaphore.NewWeighted(streamRoom)
	for afterLoss, rewound := false, false; ; {
		sub := *s.sub.Load()
		s.idle.Store(true)
		batch, err := sub.Next(l.ctx)
		if s.idle.Store(false); err != nil {
			return err
		}
		behind := sub.Behind()
		if lost || batch.Lost {
			s.noteLoss()
			lost, afterLoss, rewound = false, true, rewound || cursor <= 1 || batch.Through < cursor
		}
		if afterLoss && len(batch.Frames) > 0 {
			skipTo := s.afterLoss(batch.Frames[0], rewound)
			if afterLoss, rewound = false, false; skipTo > batch.Through {
				sub.Close()
				s.sub.Store(new(s.source.Subscribe(int(l.shard), skipTo, 0)))
				batch, behind = firehose.Batch{Through: skipTo}, true
			}
		}
		if err := s.deal(batch, behind, room, streamRoom); err != nil {
			return err
		}
		if cursor == 0 {
			// Taking all the room waits for the frames, and so for the cursor.
			if err := room.Acquire(l.ctx, streamRoom); err != nil {
				return err
			}
			room.Release(streamRoom)
			placed()
		}
		if cursor = batch.Through; !s.caughtUp.Load() && len(batch.Frames) > 0 && !sub.Behind() {
			s.caughtUp.Store(true)
		}
		if err := l.log.Wait(l.ctx, l.log.Backlog()); err != nil {
			return err
		}
	}
}

// open subscribes. If the shard has no cursor yet, lost says that its first one will follow a loss.
func (s *stream) open() (cursor atp.Seq, lost bool) {
	l, origin := s.l, s.source.Origin
	var mark uint64
	var owed bool
	l.log.Locked(func(h *store.Header) {
		cursor, mark, owed = h.Cursors[origin], h.Marks[origin], h.SweepOwed != 0
		// A source that replaces another cannot vouch for the time before.
		lost = cursor == 0 && len(h.Cursors) >= len(l.streams)
		s.date.Store(h.StreamedTo)
	})
	if cursor == 0 {
		cursor = s.firstCursor()
	}
	if owed || lost && cursor != 0 {
		l.suspectLoss()
	}
	if cursor != 0 {
		l.log.MoveCursor(origin, cursor, mark)
	}
	s.sub.Store(new(s.source.Subscribe(int(l.shard), cursor, firehose.Mark(mark))))
	return cursor, lost && cursor == 0
}

// deal queues a batch's frames for their repos, as far as room allows at a time.
func (s *stream) deal(batch firehose.Batch, behind bool, room *semaphore.Weighted, roomBytes int64) error {
	l, b := s.l, s.begin(batch, behind)
	ahead := runs{l: l}
	for i, f := range batch.Frames {
		ev, err := verify.ParseEvent(f.Data)
		if err != nil {
			l.env.Stats.Rejected.Add(1)
			s.finish(b)
			continue
		}
		l.Directory.AwaitExport(l.ctx)
		gap := s.faults.ownGapAt.Load()
		l.Directory.AwaitOwnGap(gap, f.At)
		l.awaitDate(ev.Rev)
		// The last has waited least for the beat. A backlog's batch can take seconds, in which the node must not seem idle.
		sampled := (len(batch.Frames)-1-i)%runFrames == 0 && ev.Kind == verify.KindCommit
		weight, live := int64(len(f.Data)), &liveEvent{Event: ev, arrived: f.At}
		if l.isRunning(ev.DID) {
			ahead.add(live)
		} else {
			weight = max(weight, roomBytes/reposInHand)
		}
		if err := room.Acquire(l.ctx, weight); err != nil {
			return err
		}
		l.sendLive(ev.DID, f.At, message{func(r *repo) {
			if sampled {
				r.noteAge(s.source.Origin, ev.Rev, f.At)
			}
			l.check(live, r.look)
			began, held := time.Now(), r.Rev
			r.afterGap(gap, ev)
			if !behind {
				s.noteLateness(r.Host, ev, f)
			}
			if r.take(s, ev, f); r.Rev != held {
				l.timeCommit(ev.Rev, f.At, live.checked, began)
			}
		}, func(*entry.Ticket) {
			room.Release(weight)
			s.finish(b)
		}})
	}
	ahead.finish()
	if s.movedAt.Store(l.clock.now()); b.date != 0 {
		s.date.Store(b.date)
	}
	s.finish(b)
	return nil
}

func (s *stream) begin(batch firehose.Batch, behind bool) *frameBatch {
	b := &frameBatch{through: batch.Through, mark: batch.Mark, left: len(batch.Frames) + 1, place: s.placeOf(batch, behind)}
	if len(batch.Frames) > 0 {
		b.arrived, b.date = batch.Frames[0].At, s.l.dateOf(batch.Frames[len(batch.Frames)-1])
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batches = append(s.batches, b)
	return b
}

// finish counts off a frame whose writes are in the log. The cursor follows
// them in the same log, so it cannot commit without them.
func (s *stream) finish(b *frameBatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b.left--
	var last *frameBatch
	var date actor.Time
	for len(s.batches) > 0 && s.batches[0].left == 0 {
		last, s.batches = s.batches[0], s.batches[1:]
		date = max(date, last.date)
		s.place.moveTo(last.place)
	}
	if last != nil {
		s.l.log.Locked(func(h *store.Header) { h.StreamedTo = max(h.StreamedTo, date) })
		s.l.log.MoveCursor(s.source.Origin, last.through, uint64(last.mark))
	}
}

func (s *stream) oldest() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.batches) == 0 {
		return time.Time{}
	}
	return s.batches[0].arrived
}

func (s *stream) slow() bool {
	oldest := s.oldest()
	return !oldest.IsZero() && time.Since(oldest) > time.Second
}

// noteAge tells the scheduler how old a commit was as it arrived.
func (r *repo) noteAge(source string, rev atp.Rev, arrived time.Time) {
	fresh := len(r.l.streams) == 1 || r.Served() && !r.Behind && r.Inbox == 0 && rev > r.Rev
	r.l.env.Sched.Arrived(source, clock.Steady(arrived).Sub(rev.Time()), fresh)
}

// timeCommit follows a live commit's step on its repo's queue.
func (l *Leader) timeCommit(rev atp.Rev, arrived, checked, began time.Time) {
	times := &l.env.Stats.Stages
	if !atp.IsCounter(rev) {
		times.Observe(stages.Read, clock.Steady(arrived).Sub(rev.Time()), 1)
	}
	times.Observe(stages.Queue, began.Sub(checked), 1)
	times.Observe(stages.Apps, time.Since(began), 1)
}

// take handles a live frame.
func (r *repo) take(s *stream, ev *verify.Event, f firehose.Frame) {
	l, relay := r.l, s.source.Origin
	switch w := l.world(); ev.Kind {
	case verify.KindIdentity:
		r.announced(w, ev)
	case verify.KindAccount:
		if c := (actor.Claim{Active: ev.Active, Status: ev.Status, Relay: relay, Date: actor.Time(ev.Date)}); l.jobs.HasSay(relay, &r.State) {
			r.Account(w, c)
		} else if !r.HasLeft(relay) {
			r.Rumoured(w, c)
		}
	case verify.KindCommit, verify.KindSync:
		l.env.sawCommit(r.Host, s.bit)
		if r.Served() {
			l.env.Sightings.Relayed(r.Host, l.env.notAhead(ev.Rev))
			l.env.Cover.FromRelay(r.Host, ev.Rev, l.env.ageAt(ev.Rev, f.At), ev.Rev <= max(r.Rev, r.Seen), time.Now())
		}
		r.Carried(w, relay, ev)
		r.takeCommit(w, ev, f)
		r.notePassed(ev.Rev, s.bit)
	}
}

func (r *repo) takeCommit(w actor.World, ev *verify.Event, f firehose.Frame) actor.Outcome {
	r.checkOldKey(w)
	outcome := actor.Wait
	if !r.joinsBacklog(ev) {
		outcome = r.offer(ev, nil, f.At)
	}
	if outcome == actor.Wait || outcome == actor.Gap {
		r.noteWaiting(ev)
		r.l.fail(r.buffer(ev, f.Data))
	}
	return outcome
}

// offer judges a commit, and applies it if it may be.
func (r *repo) offer(ev *verify.Event, from *actor.Stored, arrived time.Time) actor.Outcome {
	v := r.Judge(r.commitWorld(), ev, from)
	switch v.Outcome {
	case actor.Ignore:
		if r.deletesWait(ev) {
			return actor.Wait
		}
		r.l.fail(r.tellDeletes(ev))
	case actor.Wait:
		r.startVetting()
	case actor.Reject:
		r.l.env.Stats.Rejected.Add(1)
		if ev.Rev == r.Seen { // It is signed and cannot be proven, whoever brings it.
			r.notePassed(ev.Rev, allSources)
		}
	case actor.Apply:
		if err := r.commit(v, arrived); err != nil {
			r.l.park(&r.Repo, err)
			return actor.Wait
		}
		r.l.env.Stats.Commits.Add(1)
	}
	return v.Outcome
}

func (r *repo) buffer(ev *verify.Event, frame []byte) error {
	r.needID()
	key := store.InboxKeyOf(ev, frame)
	if r.Inbox > 0 {
		if have, err := r.l.view.InInbox(r.ID, key, &r.pending); have || err != nil {
			return err
		}
	}
	if w := r.l.world(); !r.diskKeeps(frame) {
		r.DropFrame(w, ev)
	} else if r.Buffer(w, ev, len(frame)) {
		r.writes().PutInbox(r.ID, store.InboxRow{Key: key, Stored: actor.Stored{Asked: r.Asked}, Frame: frame})
		r.l.env.Stats.Buffered.Add(1)
		if r.job.Job != nil {
			r.job.Awaited()
		}
	}
	return nil
}

// review offers the inbox's frames in revision order. It stops after the first
// revision that has a gap before it, since nothing later can follow. It pauses if the rest must wait (catchup.go).
func (r *repo) review() (paused bool, _ error) {
	var after store.InboxKey
	var gap atp.Rev
	var next verify.Commit // the end of the chain that is being checked ahead
scan:
	for r.Inbox > 0 {
		if r.catchUp.on && r.catchUp.allowed == 0 {
			return true, nil
		}
		// The first page must see every stored frame. Later ones start past what has changed.
		flush := r.settle
		if after != "" {
			flush = func() error { return r.save(nil) }
		}
		if err := flush(); err != nil {
			return false, err
		}
		rows, err := r.l.view.Inbox(r.ID, after, inboxPage)
		if err != nil {
			return false, err
		} else if len(rows) > 0 {
			if rows = r.mayReview(rows); len(rows) == 0 {
				return true, nil
			}
		}
		events, checked := make([]*verify.Event, len(rows)), make([]func(), len(rows))
		for i, row := range rows {
			// Checking ahead pays only while the frames form a chain from what we hold.
			if ev, err := verify.ParseEvent(row.Frame); err == nil {
				events[i], checked[i] = ev, func() {}
				if next.Rev <= r.Rev {
					next = verify.Commit{Rev: r.Rev, Data: r.Root}
				}
				if !ev.Follows(next.Rev, next.Data) {
					continue
				}
				if c, err := ev.Commit(); err == nil {
					next, checked[i] = c, r.checkAhead(ev)
				}
			}
		}
		for i, row := range rows {
			outcome := actor.Reject
			if ev := events[i]; ev != nil {
				if gap > r.Rev && ev.Rev > gap || r.Parked() {
					break scan
				}
				r.l.awaitDate(ev.Rev)
				checked[i]()
				if outcome = r.offer(ev, &row.Stored, time.Time{}); outcome == actor.Gap {
					gap = ev.Rev
				}
			}
			if after = row.Key; outcome != actor.Wait && outcome != actor.Gap {
				r.Unbuffer(len(row.Frame))
				r.writes().DeleteInbox(r.ID, row.Key)
			}
		}
		if len(rows) == 0 || !r.HasKey(r.l.world()) {
			break
		}
	}
	r.Reviewed(r.l.world())
	return false, nil
}
