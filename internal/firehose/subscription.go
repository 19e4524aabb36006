package firehose

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	maxBatchFrames = 256
	maxBatchBytes  = 4 << 20

	// origin is the cursor of a shard that has not seen a frame: it stands for
	// the start of the relay's window. Inside this package that position is 0.
	origin atp.Seq = 1

	// dialWait bounds how long Subscribe waits for the first connection.
	dialWait = 2 * time.Second
)

// ErrClosed is returned by Next after Close, or once the shard has a newer subscription.
var ErrClosed = errors.New("firehose: subscription closed")

// Frame is one #commit, #sync, #identity or #account message.
type Frame struct {
	// Seq rises, unless the relay itself repeated or reordered frames. Such a
	// frame is handed out when it comes, so take cursors from Batch.Through.
	Seq  atp.Seq
	Data []byte    // immutable; may be kept
	At   time.Time // when it was read
}

// Batch is the next part of one shard's stream.
type Batch struct {
	Frames []Frame
	// Through says that every frame of the shard up to it has been handed out.
	// It is never 0, and it falls only in a batch that is Lost.
	Through atp.Seq
	// Mark is that of the frame at Through.
	Mark Mark
	// Lost says that frames may be missing before these.
	Lost bool
}

// mode says where a subscription's frames come from.
type mode uint8

const (
	// onRing reads the ring. It leaves when unread frames are evicted, or when
	// the ring does not reach its cursor in time.
	onRing mode = iota
	// replaying is fed by the catch-up connection until the ring covers its position.
	replaying
	// adrift has given up its position. It joins the ring, with Lost, as soon
	// as the live connection is up; a sweep any earlier would leave a hole.
	adrift
)

// Subscription is one shard's reader. Its fields are guarded by src.mu.
type Subscription struct {
	src   *Source
	shard int
	wake  syncx.Signal

	mode mode
	// pos: every frame of the shard up to here has been handed out or is in queue.
	pos  atp.Seq
	mark Mark // of the frame at pos
	next int  // on the ring, the index of the first entry not looked at
	// queue holds replayed frames. They go out before any from the ring.
	queue      []entry
	queueBytes int
	lost       bool
	closed     bool
	unread     bool // listed in src.unread
	leftBehind bool // by the present hold

	through    atp.Seq   // of the last batch
	reportedAt time.Time // when that was
	movedAt    time.Time // when mode last changed, or a replay last advanced pos
	turn       int       // the last catch-up connection that served it
	unechoed   atp.Seq   // a position whose missing echo has been reported
	// overtaken counts how often in a row its position has expired, last at overtakenAt.
	overtaken   int
	overtakenAt time.Time
}

// Subscribe reads a shard's frames after a cursor, and closes the shard's
// earlier subscription. mark is the one that came with the cursor.
//
// With no cursor (0) it covers every frame sent after it returns, for which it
// may wait up to 2 s on the first connection. Its first batch then comes at
// once, with a cursor that covers the same, even if the stream is quiet or
// down. So subscribe before the shard's first fetch, and save that cursor no
// later than the fetch's result.
func (s *Source) Subscribe(shard int, after atp.Seq, mark Mark) *Subscription {
	if after == 0 {
		select {
		case <-s.dialed:
		case <-time.After(dialWait):
		}
	}
	now := time.Now()
	sub := &Subscription{src: s, shard: shard, wake: syncx.NewSignal(), through: after, reportedAt: now, movedAt: now}
	if after > origin {
		sub.pos, sub.mark = after, mark
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.subs[shard]; old != nil {
		old.closeLocked()
	}
	s.subs[shard], s.highestCursor = sub, max(s.highestCursor, after)
	s.keep[shard].Store(true)
	l := &s.ring.sections[shard]
	switch {
	case after == 0 && s.status.Connected:
		sub.joinAtFloorLocked()
	case after > 0 && l.outdated:
		sub.restartLocked()
	case s.ring.refutes(sub.pos, sub.mark):
		s.noteLossLocked(foreignCursor)
		sub.restartLocked()
	case s.ring.placed && sub.pos >= l.floor:
		sub.joinLocked()
	default:
		sub.replayLocked()
	}
	l.outdated = false
	return sub
}

// Next waits for frames, a loss, or about a second of progress without either.
func (sub *Subscription) Next(ctx context.Context) (Batch, error) {
	for ctx.Err() == nil {
		sub.src.mu.Lock()
		closed := sub.closed
		b, ok := sub.takeLocked()
		sub.src.mu.Unlock()
		switch {
		case closed:
			return Batch{}, ErrClosed
		case ok:
			return b, nil
		}
		sub.wake.Wait(ctx)
	}
	return Batch{}, ctx.Err()
}

// take is Next without the wait.
func (sub *Subscription) take() (Batch, bool) {
	sub.src.mu.Lock()
	defer sub.src.mu.Unlock()
	return sub.takeLocked()
}

// Behind reports whether the shard is working through old frames. It is false
// while the relay is down or quiet, as there is nothing to work through.
func (sub *Subscription) Behind() bool {
	sub.src.mu.Lock()
	defer sub.src.mu.Unlock()
	return sub.behindLocked(time.Now())
}

// Close ends the subscription. The shard's frames stay in the ring.
func (sub *Subscription) Close() {
	sub.src.mu.Lock()
	defer sub.src.mu.Unlock()
	sub.closeLocked()
}

func (sub *Subscription) closeLocked() {
	if !sub.closed {
		sub.closed, sub.src.subs[sub.shard] = true, nil
		sub.queue, sub.queueBytes = nil, 0
		sub.wake.Raise()
		sub.src.wanted.Raise()
	}
}

func (sub *Subscription) section() *section { return &sub.src.ring.sections[sub.shard] }

func (sub *Subscription) behindLocked(now time.Time) bool {
	s, l := sub.src, sub.section()
	switch {
	case len(sub.queue) > 0 || s.hold.on(now):
		return true
	case sub.mode == replaying:
		return now.Sub(sub.movedAt) < s.time.progress || s.status.Connected && sub.pos < l.floor
	case sub.mode == adrift:
		return false
	}
	unread := sub.unreadLocked()
	return sub.pos < l.floor || len(unread) > 0 && now.Sub(unread[0].At) > s.time.progress
}

// unreadLocked returns the ring's entries that the shard has not had, from the ring or from a replay.
func (sub *Subscription) unreadLocked() []entry {
	l := sub.section()
	rest := l.entries[max(sub.next-l.first, 0):]
	for len(rest) > 0 && !rest[0].after(sub.pos) {
		rest = rest[1:]
	}
	return rest
}

func (sub *Subscription) takeLocked() (Batch, bool) {
	if sub.closed {
		return Batch{}, false
	}
	var b Batch
	sub.checkEvictedLocked()
	switch {
	case len(sub.queue) > 0:
		b = sub.takeQueuedLocked()
	case sub.mode == onRing:
		b = sub.takeFromRingLocked()
	default:
		b.Through, b.Mark = sub.pos, sub.mark
	}
	b.Through = max(b.Through, origin)
	now := time.Now()
	due := b.Through > sub.through && (sub.through == 0 || now.Sub(sub.reportedAt) >= sub.src.time.progress)
	if len(b.Frames) == 0 && !sub.lost && !due {
		return Batch{}, false
	}
	b.Lost, sub.lost = sub.lost, false
	sub.through, sub.reportedAt = b.Through, now
	return b, true
}

func (sub *Subscription) takeQueuedLocked() Batch {
	frames, bytes := firstFrames(sub.queue)
	n := len(frames)
	b := Batch{Frames: frames, Through: sub.queue[n-1].place, Mark: sub.queue[n-1].mark}
	clear(sub.queue[:n])
	sub.queue, sub.queueBytes = sub.queue[n:], sub.queueBytes-bytes
	if len(sub.queue) == 0 {
		b.Through, b.Mark = sub.pos, sub.mark
	}
	sub.src.wanted.Raise()
	return b
}

func (sub *Subscription) takeFromRingLocked() Batch {
	l, rest := sub.section(), sub.unreadLocked()
	frames, _ := firstFrames(rest)
	sub.next = l.end() - len(rest) + len(frames)
	if len(frames) < len(rest) {
		sub.pos, sub.mark = rest[len(frames)-1].place, rest[len(frames)-1].mark
	} else if r := &sub.src.ring; r.head > sub.pos {
		sub.pos, sub.mark = r.head, r.mark
	}
	return Batch{Frames: frames, Through: sub.pos, Mark: sub.mark}
}

// firstFrames copies out as many frames as one batch may hold.
func firstFrames(entries []entry) (frames []Frame, bytes int) {
	if len(entries) == 0 {
		return nil, 0
	}
	frames = make([]Frame, 0, min(len(entries), maxBatchFrames))
	for i := 0; i < cap(frames) && bytes < maxBatchBytes; i++ {
		frames = append(frames, entries[i].Frame)
		bytes += entries[i].size()
	}
	return frames, bytes
}

func (sub *Subscription) checkEvictedLocked() {
	if l := sub.section(); sub.mode == onRing && sub.pos < l.floor {
		sub.replayLocked()
	} else {
		sub.next = max(sub.next, l.first)
	}
}

func (sub *Subscription) tendLocked(now time.Time) {
	s := sub.src
	sub.checkEvictedLocked()
	switch {
	case sub.mode == adrift && s.status.Connected:
		sub.joinAtFloorLocked()
		sub.loseLocked()
	case sub.mode == onRing && sub.pos > s.ring.head && !s.hold.on(now) && now.Sub(sub.movedAt) > s.time.progress:
		// Either the live connection lags or the cursor is from another numbering. The relay knows.
		sub.replayLocked()
	}
	if now.Sub(sub.reportedAt) >= s.time.progress {
		sub.wake.Raise()
	}
}

func (sub *Subscription) loseLocked() {
	sub.lost = true
	sub.wake.Raise()
}

// joinLocked moves to the ring, which must cover pos.
func (sub *Subscription) joinLocked() {
	sub.mode, sub.next, sub.movedAt = onRing, sub.section().first, time.Now()
	if sub.pos < sub.src.ring.lostBelow {
		sub.lost = true
	}
	sub.wake.Raise()
}

// joinAtFloorLocked moves to the oldest frame in the ring.
func (sub *Subscription) joinAtFloorLocked() {
	sub.pos, sub.mark, sub.queue, sub.queueBytes = sub.section().floor, 0, nil, 0
	sub.joinLocked()
}

func (sub *Subscription) replayLocked() {
	sub.mode, sub.movedAt = replaying, time.Now()
	sub.src.wanted.Raise()
}

// restartLocked gives up a position in a numbering that has ended, and replays the new one.
func (sub *Subscription) restartLocked() {
	sub.pos, sub.mark, sub.queue, sub.queueBytes = 0, 0, nil, 0
	sub.replayLocked()
	sub.loseLocked()
}
