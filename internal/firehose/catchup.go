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

// maxQueueBytes is how far a replay may run ahead of one subscription, once all
// the queues together have half as much as the ring may.
const maxQueueBytes = 2 << 20

// maxOvertaken is how often one shard's replay may fall out of the relay's window.
const maxOvertaken = 3

// Reasons for a suspected loss.
const (
	foreignCursor = "a shard's cursor is not in the relay's numbering"
	noReplay      = "the relay does not replay from a shard's cursor"
)

// catchUp replays the stream for the subscriptions that are behind the ring.
//
// A connection starts at one subscription's position. The others board as it
// passes theirs, and each rider gets off once the ring covers its position.
// Those that are not on its way wait for their turn: while any does, a
// connection lasts one time slice, and the next serves whoever has waited
// longest. It starts far enough back to bring along the others near there, so
// that shards which arrive a few at a time soon travel together.
//
// The replay waits for a rider whose queue is full, but one that keeps others
// idle for a slice, while they fall further behind the present, is left behind.
//
// A saturated node takes no turns and leaves none behind: the oldest goes first, and so all come to share one pass.
//
// Its fields are guarded by src.mu.
type catchUp struct {
	src *Source
	tracker
	reconnects
	turn      int // numbers the connections
	numbering int // src.numbering when this one began
	riders    []*Subscription
	// blamed is how long the replay has waited for each shard while others were idle.
	blamed            map[int]time.Duration
	ages              frameAges
	dialedAt, heardAt time.Time
	slice             time.Duration // 0 until the first frame
	fruitlessSince    time.Time
}

func (c *catchUp) run(ctx context.Context) {
	s := c.src
	c.reconnects = newPacer(&s.time)
	for {
		var delay time.Duration
		if cursor, ok := c.begin(); ok {
			err := s.stream(ctx, cursor, c)
			var refused bool
			if delay, refused = c.end(err); refused {
				c.dropCursor(s.servesWindow(ctx))
			}
			if ctx.Err() == nil && !errors.Is(err, errAgain) {
				s.cfg.Logger.Debug("stream replay failed; retrying", "err", err)
			}
		} else {
			s.wanted.Wait(ctx)
		}
		if !syncx.Sleep(ctx, delay) {
			return
		}
	}
}

func (sub *Subscription) hasRoomLocked() bool {
	if sub.queueBytes < maxQueueBytes {
		return true
	}
	queued := 0
	for other := range sub.src.each(replaying) {
		queued += other.queueBytes
	}
	return queued < sub.src.ring.maxBytes/2
}

// onTheWayLocked reports whether a replay from a position reaches sub's no later
// than sub would reach the ring's head. Then waiting costs it no more than taking turns.
// Until the live connection has seen a frame the head is unknown, and nothing live is kept waiting.
func (sub *Subscription) onTheWayLocked(from atp.Seq) bool {
	r := &sub.src.ring
	return from <= sub.pos && (!r.placed || sub.pos-from <= r.head-sub.pos)
}

func (sub *Subscription) goesBeforeLocked(other *Subscription) bool {
	if sub.turn == other.turn || sub.src.saturated {
		return sub.pos < other.pos
	}
	return sub.turn < other.turn
}

// begin picks where the next connection starts, if one is needed.
func (c *catchUp) begin() (cursor atp.Seq, ok bool) {
	s := c.src
	s.mu.Lock()
	defer s.mu.Unlock()
	var first *Subscription
	for sub := range s.each(replaying) {
		if !sub.rejoinLocked() && sub.hasRoomLocked() && (first == nil || sub.goesBeforeLocked(first)) {
			first = sub
		}
	}
	if first == nil {
		c.fruitlessSince = time.Time{}
		return 0, false
	}
	start := first.pos
	for sub := range s.each(replaying) {
		if sub.hasRoomLocked() && c.blamed[sub.shard] < s.time.slice && first.onTheWayLocked(sub.pos) {
			start = min(start, sub.pos)
		}
	}
	if start != c.head || c.numbering != s.numbering {
		c.tracker, c.stuck = tracker{head: start}, 0
	}
	c.turn++
	c.numbering, c.slice, c.ages = s.numbering, 0, frameAges{}
	c.dialedAt, c.riders, c.blamed = time.Now(), nil, map[int]time.Duration{}
	if c.fruitlessSince.IsZero() {
		c.fruitlessSince = c.dialedAt
	}
	c.boardLocked(c.head, c.head)
	return c.resume(), true
}

// rejoinLocked moves a replaying subscription to the ring if that covers its position.
func (sub *Subscription) rejoinLocked() bool {
	r := &sub.src.ring
	if !r.placed || sub.pos < sub.section().floor || sub.pos > r.head {
		return false
	}
	sub.joinLocked()
	return true
}

// boardLocked makes riders of the subscriptions between two positions, and of no others.
func (c *catchUp) boardLocked(from, to atp.Seq) {
	c.riders = c.riders[:0]
	for sub := range c.src.each(replaying) {
		if sub.pos >= from && sub.pos <= to && !sub.rejoinLocked() && c.blamed[sub.shard] < c.src.time.slice {
			sub.turn = c.turn
			c.riders = append(c.riders, sub)
		}
	}
}

// end returns the delay before the next connection, and whether the relay has turned the cursor down for good.
func (c *catchUp) end(err error) (time.Duration, bool) {
	s := c.src
	s.mu.Lock()
	defer s.mu.Unlock()
	delay := c.ended(err, &c.tracker)
	if c.numbering != s.numbering {
		return delay, false
	}
	c.boardLocked(c.head, c.head)
	refused, patience := c.resuming && !errors.Is(err, errAgain), s.time.giveUp
	if refused {
		patience = s.time.patience(err)
	}
	switch {
	case errors.Is(err, errRenumbered):
		s.noteLossLocked(foreignCursor)
		for sub := range s.each(replaying) {
			if sub.pos >= c.head {
				sub.restartLocked()
			}
		}
	case c.stuck >= maxStuck:
		c.giveUpLocked("the replay breaks at the same frame every time")
	case s.status.Error != "" || !s.ring.placed && (!refused || !s.status.Connected): // Connected would also miss its routine reconnects, which keep step with ours.
		c.fruitlessSince = time.Time{}
	case !c.fruitlessSince.IsZero() && time.Since(c.fruitlessSince) >= patience:
		if refused && turnedDown(err) && c.head > 0 {
			return delay, true
		}
		c.giveUpLocked(noReplay)
	}
	return delay, false
}

// dropCursor sends the riders to the start of the relay's window, or else to the present.
func (c *catchUp) dropCursor(hasWindow bool) {
	s := c.src
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.numbering != s.numbering {
		return
	}
	if c.boardLocked(c.head, c.head); !hasWindow || len(c.riders) == 0 {
		c.giveUpLocked(noReplay)
		return
	}
	s.noteLossLocked(noReplay)
	for _, sub := range c.riders {
		sub.restartLocked()
	}
	c.fruitlessSince = time.Time{}
}

func (c *catchUp) giveUpLocked(reason string) {
	if len(c.riders) > 0 {
		c.src.noteLossLocked(reason)
	}
	for _, sub := range c.riders {
		sub.mode = adrift
	}
	c.tracker, c.stuck = tracker{head: c.head}, 0
}

func (c *catchUp) opened(now time.Time) {
	c.src.mu.Lock()
	defer c.src.mu.Unlock()
	c.src.status.Replays++
	c.heardAt = now
}

func (c *catchUp) frame(ctx context.Context, h *verify.Header, data []byte, at time.Time) error {
	s := c.src
	shard := s.shardOf(h)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := c.waitForRoomLocked(ctx, shard); err != nil {
		return err
	}
	if c.numbering != s.numbering {
		return errAgain
	}
	if c.heardAt = time.Now(); c.slice == 0 {
		c.slice = max(s.time.slice, 10*at.Sub(c.dialedAt)) // Connecting takes at most a tenth of the time.
	}
	from, resuming := c.head, c.resuming
	v := frameFit{loss: "a replayed frame was unreadable or too large"}
	if h.Seq > 0 {
		if resuming || h.Seq > from {
			s.checkMarksLocked(h.Seq, markOf(h))
		}
		v = c.see(h, at)
		c.ages.see(h)
		if from == 0 && at.Sub(s.emptyAt) < s.time.giveUp {
			v.loss = "" // This is the stream's first frame, whatever its number.
		}
	}
	if v.renumbered {
		return errRenumbered
	}
	// A subscription at the new head has had this frame, and boards with the next.
	c.boardLocked(from, max(from, c.head-1))
	if v.tooDeep {
		c.giveUpLocked("the relay's window is too long to replay")
		return errAgain
	}
	if resuming && h.Seq > 0 && v.loss != "" && c.outrunLocked(at) {
		return errAgain
	}
	if v.loss != "" && len(c.riders) > 0 {
		s.noteLossLocked(v.loss)
	}
	for _, sub := range c.riders {
		if v.loss != "" {
			sub.loseLocked()
		}
		if v.use && sub.shard == shard {
			e := entry{Frame: Frame{h.Seq, bytes.Clone(data), at}, place: c.head, mark: c.mark}
			sub.queue, sub.queueBytes = append(sub.queue, e), sub.queueBytes+e.size()
			s.markUnreadLocked(sub)
		}
		if c.head > from {
			sub.pos, sub.mark, sub.movedAt, c.fruitlessSince = c.head, c.mark, at, time.Time{}
		}
	}
	if len(c.riders) == 0 {
		return errAgain
	}
	return nil
}

func (c *catchUp) passed(seq atp.Seq) {
	c.src.mu.Lock()
	defer c.src.mu.Unlock()
	c.pass(seq)
}

// checkMarksLocked restarts the subscriptions whose cursor was another frame than the one that now has its seq.
func (s *Source) checkMarksLocked(seq atp.Seq, mark Mark) {
	for _, sub := range s.subs {
		if sub != nil && sub.mode != adrift && sub.pos == seq && sub.mark != 0 && sub.mark != mark {
			s.noteLossLocked(foreignCursor)
			sub.restartLocked()
		}
	}
}

// outrunLocked notes that the riders' cursor has expired. If that keeps happening
// to one of them, the relay's window moves faster than the replay, which would
// chase its tail for ever and lose frames all the way. Then the shards skip to the
// ring, and repairs take over.
func (c *catchUp) outrunLocked(now time.Time) bool {
	outrun := false
	for _, sub := range c.riders {
		if now.Sub(sub.overtakenAt) > c.src.time.giveUp {
			sub.overtaken = 0
		}
		sub.overtaken, sub.overtakenAt = sub.overtaken+1, now
		outrun = outrun || sub.overtaken >= maxOvertaken
	}
	if !outrun {
		return false
	}
	c.boardLocked(0, c.head)
	c.giveUpLocked("the replay cannot keep up with the relay's window")
	return true
}

// waitForRoomLocked lets go of the lock while the shard rides with a full queue.
func (c *catchUp) waitForRoomLocked(ctx context.Context, shard int) error {
	s := c.src
	for shard >= 0 {
		sub := s.subs[shard]
		if sub == nil || sub.mode != replaying || sub.pos != c.head || sub.hasRoomLocked() || c.blamed[shard] >= s.time.slice {
			break
		}
		othersIdle := false
		for other := range s.each(replaying) {
			othersIdle = othersIdle || len(other.queue) == 0
		}
		began := time.Now()
		c.heardAt = began
		s.wakeReadersLocked()
		s.mu.Unlock()
		select {
		case <-s.wanted:
		case <-time.After(s.time.tick):
		case <-ctx.Done():
		}
		s.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if c.ages.lost(time.Now()) > s.time.slice && othersIdle && !s.saturated {
			c.blamed[shard] += time.Since(began)
		}
	}
	return nil
}

func (c *catchUp) tick(now time.Time) error {
	s := c.src
	s.mu.Lock()
	defer s.mu.Unlock()
	c.boardLocked(c.head, c.head)
	if len(c.riders) == 0 || c.numbering != s.numbering {
		return errAgain
	}
	silence := now.Sub(c.heardAt)
	if c.resuming && silence < s.time.settle {
		return nil
	}
	if c.head == 0 && !s.ring.placed {
		s.emptyAt = now
	}
	if c.resuming && c.head > 0 {
		c.missedEchoLocked()
	} else if silence >= s.time.progress {
		// Running dry is no failure, unless the live connection has seen later frames.
		if s.drained = c.head; !s.ring.placed || c.head >= s.ring.head {
			c.fruitlessSince = time.Time{}
		}
	}
	for sub := range s.each(replaying) {
		waits := sub.onTheWayLocked(c.head) || s.saturated && c.head <= sub.pos
		if sub.turn != c.turn && sub.hasRoomLocked() && !waits && now.Sub(c.dialedAt) >= c.slice {
			return errAgain
		}
	}
	if c.tooQuiet(silence, &c.tracker) {
		return errAgain
	}
	return nil
}

// missedEchoLocked handles an echo that has not come: the relay is stuck, or has an
// empty window, or has never reached the cursor.
func (c *catchUp) missedEchoLocked() {
	const reason = "the relay did not replay the frame at a shard's cursor"
	s := c.src
	if s.ring.placed && c.head > s.ring.head {
		c.giveUpLocked(reason)
		return
	}
	noted := false
	for _, sub := range c.riders {
		if sub.unechoed != sub.pos {
			sub.unechoed, noted = sub.pos, true
			sub.loseLocked()
		}
	}
	if noted {
		s.noteLossLocked(reason)
	}
}
