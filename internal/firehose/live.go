package firehose

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// live fills the ring, and waits only under a hold. Its fields are guarded by src.mu.
type live struct {
	src *Source
	tracker
	reconnects
	heardAt time.Time // of the last frame, or of connecting
	// unechoed is a head whose missing echo has been reported, and checked one
	// whose falling successors have been checked. Each happens once, not in a loop.
	unechoed, checked atp.Seq
	junk              junk
	watch             slowWatch
	refusals          refusals // belongs to run
	hasWindow         bool     // likewise: the last probe found that cursor 0 works
}

// junk accounts for unreadable frames. Any of them may have been a repo's last
// commit, but a reconnect that replays one must not count it again, and a
// stream of them must not keep every host in a sweep.
type junk struct {
	head       atp.Seq
	run, known int // how many have followed head: on this connection, and on any
	unreported bool
	reportedAt time.Time
}

func (j *junk) add(head atp.Seq) {
	if head != j.head {
		j.head, j.run, j.known = head, 0, 0
	}
	if j.run++; j.run > j.known || head == 0 {
		j.known, j.unreported = j.run, true
	}
}

func (l *live) run(ctx context.Context) {
	s := l.src
	l.reconnects = newPacer(&s.time)
	l.head = s.Status().Seq
	for {
		err := s.stream(ctx, l.begin(), l)
		delay, probe := l.end(err)
		s.dialOnce.Do(func() { close(s.dialed) })
		if ctx.Err() == nil && !errors.Is(err, errAgain) {
			s.cfg.Logger.Warn("stream connection failed; retrying", "err", err, "in", delay.Round(time.Millisecond))
		}
		if !syncx.Sleep(ctx, delay) {
			return
		}
		if probe {
			l.refusals.probed = s.worksWithoutCursor(ctx, errors.Is(err, errAgain))
			l.hasWindow = l.refusals.probed && turnedDown(err) && s.servesWindow(ctx)
		}
	}
}

// begin returns the cursor for the next connection.
func (l *live) begin() atp.Seq {
	s := l.src
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ring.placed && s.drained > 0 {
		s.ring.place(s.drained)
		l.head = s.drained
	}
	if !s.ring.placed {
		return noCursor
	}
	return l.resume()
}

// end returns the delay before the next connection, and whether a probe should come first.
func (l *live) end(err error) (delay time.Duration, probe bool) {
	s := l.src
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.status.Connected && errors.Is(err, errAgain) {
		s.status.Fruitless = 0
	} else if s.status.Connected && l.heardAt.After(s.status.LastFrame) {
		s.status.Fruitless++
	}
	s.status.Connected, s.status.Slow = false, false
	if !errors.Is(err, errAgain) {
		s.status.Error = err.Error()
	}
	delay = l.ended(err, &l.tracker)
	probe, refused := l.refusals.note(l.resuming && !errors.Is(err, errRenumbered), s.time.patience(err), time.Now())
	switch {
	case errors.Is(err, errRenumbered):
		l.startOverLocked(err.Error(), (*Subscription).restartLocked)
		for i := range s.ring.sections {
			s.ring.sections[i].outdated = s.subs[i] == nil
		}
	case refused:
		if reason := "the relay refuses the cursor"; l.hasWindow {
			l.startOverLocked(reason, (*Subscription).restartLocked)
		} else {
			l.skipAheadLocked(reason)
		}
		// The relay works, and what it sends until the next connection would be lost too.
		l.backoff.Reset()
		delay = 0
	case l.stuck >= maxStuck:
		l.skipAheadLocked("the connection breaks at the same frame every time")
	case !s.ring.placed:
		// With no cursor to resume from, only a replay can cover the time between connections.
		for sub := range s.each(onRing) {
			sub.replayLocked()
		}
	}
	return delay, probe
}

// startOverLocked makes the next connection start at the present.
func (l *live) startOverLocked(reason string, move func(*Subscription)) {
	s := l.src
	s.noteLossLocked(reason)
	s.ring.reset()
	s.numbering++
	s.drained, s.highestCursor, l.tracker, l.stuck = 0, 0, tracker{}, 0
	for _, sub := range s.subs {
		if sub != nil {
			move(sub)
		}
	}
}

func (l *live) skipAheadLocked(reason string) {
	l.src.status.Connected = false
	l.startOverLocked(reason, func(sub *Subscription) { sub.mode = adrift })
}

func (l *live) opened(now time.Time) {
	s := l.src
	s.mu.Lock()
	s.status.Connected, s.status.Resuming, s.status.Error = true, l.resuming, ""
	s.status.Connects++
	l.heardAt, l.junk.run = now, 0
	s.mu.Unlock()
	s.dialOnce.Do(func() { close(s.dialed) })
}

func (l *live) frame(ctx context.Context, h *verify.Header, data []byte, at time.Time) error {
	s := l.src
	shard := s.shardOf(h)
	var kept []byte
	if shard >= 0 && s.keep[shard].Load() {
		kept = bytes.Clone(data)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	l.heardAt, s.status.LastFrame, s.status.Fruitless = at, at, 0
	s.status.Frames++
	s.status.Bytes += int64(len(data))
	if h.Seq == 0 {
		s.status.Unreadable++
		s.status.Garbled++
		l.junk.add(l.head)
		l.reportJunkLocked(at)
		return nil
	}
	s.status.Garbled = 0
	if err := l.makeRoomLocked(ctx, h, len(kept)+entryOverhead); err != nil {
		return err
	}
	if !s.ring.placed {
		s.ring.place(h.Seq - 1)
		for sub := range s.each(onRing) {
			sub.pos, sub.mark = h.Seq-1, 0 // They have been here since the connection opened.
		}
	}
	v := l.see(h, at)
	s.status.Resuming = l.resuming
	switch {
	case v.renumbered:
		return errRenumbered
	case v.tooDeep:
		l.skipAheadLocked("the relay's window is too long to replay")
		return errAgain
	}
	if l.head > s.ring.head {
		if *s.ring.slot(l.head) = (seqMark{l.head, l.mark}); l.head <= s.highestCursor {
			s.checkMarksLocked(l.head, l.mark)
		}
	}
	if s.ring.head, s.ring.mark = l.head, l.mark; s.status.Frames%16 == 0 {
		l.watch.see(h)
	}
	if v.loss != "" {
		l.loseLocked(v.loss, l.head)
	}
	switch {
	case !v.use || shard < 0:
	case kept == nil:
		s.ring.skip(shard)
	default:
		s.ring.add(shard, entry{Frame: Frame{h.Seq, kept, at}, place: l.head, mark: l.mark})
		if sub := s.subs[shard]; sub != nil && sub.mode == onRing {
			s.markUnreadLocked(sub)
		}
	}
	return nil
}

func (l *live) passed(seq atp.Seq) {
	l.src.mu.Lock()
	defer l.src.mu.Unlock()
	l.pass(seq)
}

// shardOf returns -1 for a frame that could not be read.
func (s *Source) shardOf(h *verify.Header) int {
	if h.Seq == 0 {
		return -1
	}
	return s.cfg.ShardOf(h.DID)
}

// loseLocked tells the ring's readers, and any that later join it below the given position.
func (l *live) loseLocked(reason string, below atp.Seq) {
	s := l.src
	s.noteLossLocked(reason)
	s.ring.lostBelow = max(s.ring.lostBelow, below)
	for sub := range s.each(onRing) {
		sub.loseLocked()
	}
}

func (l *live) reportJunkLocked(now time.Time) {
	if l.junk.unreported && now.Sub(l.junk.reportedAt) >= l.src.time.junk {
		l.junk.unreported, l.junk.reportedAt = false, now
		l.loseLocked("a frame was unreadable or too large", l.head+1)
	}
}

func (l *live) tick(now time.Time) error {
	s := l.src
	s.mu.Lock()
	defer s.mu.Unlock()
	l.reportJunkLocked(now)
	if s.hold.on(now) {
		l.watch = slowWatch{} // It is the shards that are slow.
	}
	s.status.Slow = l.watch.slow(now, s.time.slice)
	silence := now.Sub(l.heardAt)
	if silence >= s.time.dead {
		s.status.Fruitless = 0
	}
	switch {
	case !s.ring.placed:
		// A reconnect costs the ring's readers a replay here, so it is rare.
		if s.drained > 0 || silence >= s.time.maxQuiet {
			return errAgain
		}
		return nil
	case l.resuming && silence >= s.time.settle && l.unechoed != l.head:
		l.unechoed = l.head
		l.loseLocked("the relay did not replay the frame at the cursor", l.head)
	case !l.fellAt.IsZero() && now.Sub(l.fellAt) >= s.time.settle && l.checked != l.head:
		l.checked = l.head
		return errAgain
	}
	if l.tooQuiet(silence, &l.tracker) {
		return errAgain
	}
	return nil
}
