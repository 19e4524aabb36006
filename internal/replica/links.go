package replica

import (
	"cmp"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/fitness"
)

// Pings are small and have a lane of their own, so they do not show whether entries get through. A mark does: it
// queues behind the entries, and the peer's envelopes name the last one that has arrived.

// overdueTicks is when a mark is sent again, in case it was lost.
const overdueTicks = 3

// markPadding is more than fits in a jumbo frame.
var markPadding = make([]byte, 10<<10)

// timing is the part of an envelope by which two nodes time their link and compare their work.
type timing struct {
	sent time.Duration // by the sender's clock, which begins at its start
	// echo is the receiver's last sent, plus the time for which the sender has had that. It is 0 before the first.
	echo      time.Duration
	mark      uint64 // the last that the sender has had from the receiver
	markTicks int64  // for how long the sender's own has been on its way
	waits     fitness.Waits
}

// linkTimer is one node's end of that.
type linkTimer struct {
	mu             sync.Mutex
	boot           uint64 // the peer's, as of theirs
	theirs         timing
	theirsAt       time.Duration
	trip, bestTrip time.Duration
	arrived        uint64 // the peer's last mark

	mark             uint64 // this node's, while it is on its way
	markAt, repeatAt int64  // ticks
}

// take notes the timing of a batch on the control lane, and reports whether it is the newest. A
// connection that the peer has given up can deliver old ones for long, even while that peer is frozen.
func (t *linkTimer) take(e envelope, h *Host) (newest bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e.boot == t.boot && e.sent < t.theirs.sent {
		return false
	}
	t.boot, t.theirs, t.theirsAt, t.trip = e.boot, e.timing, h.uptime(), fitness.Unknown
	if e.mark == t.mark {
		t.mark = 0
	}
	if e.echo > 0 && e.yours.Boot == h.boot {
		t.trip = max(t.theirsAt-e.echo, 1)
		t.bestTrip = min(cmp.Or(t.bestTrip, t.trip), t.trip)
	}
	return true
}

func (t *linkTimer) timing(h *Host) timing {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := timing{sent: h.uptime(), mark: t.arrived, markTicks: t.markTicksLocked(h.now()), waits: h.fitness.last.Load().told}
	if t.boot != 0 {
		own.echo = t.theirs.sent + own.sent - t.theirsAt
	}
	return own
}

func (t *linkTimer) noteMark(mark uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.arrived = mark
}

func (t *linkTimer) markTicksLocked(now int64) int64 {
	if t.mark != 0 {
		return now - t.markAt
	}
	return 0
}

// nextMark returns a mark to send: a new one once a tick at most, or the last again if it is overdue.
func (t *linkTimer) nextMark(h *Host) (mark uint64, due bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch now := h.now(); {
	case t.mark == 0 && now != t.repeatAt:
		t.mark, t.markAt, t.repeatAt = h.boot+uint64(now), now, now
	case t.mark != 0 && now-t.repeatAt >= overdueTicks:
		t.repeatAt = now
	default:
		return 0, false
	}
	return t.mark, true
}

func (p *peer) sendMark(padding []byte) {
	if mark, due := p.timer.nextMark(p.host); due {
		p.lanes[LaneEntries].put(message{Message: &pb.Message{Type: msgMark.Enum(), Index: &mark, Context: padding}})
	}
}

// read returns the waits of this one link, and those that the peer has told of itself.
func (t *linkTimer) read(h *Host, heard bool) (link, theirs fitness.Waits) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !heard {
		t.markAt = h.now() // A silent peer is left to the elections.
	}
	link[fitness.Links] = time.Duration(max(t.markTicksLocked(h.now()), t.theirs.markTicks)) * h.cfg.Tick
	link[fitness.Distance], link[fitness.Delay] = t.trip, max(t.trip-t.bestTrip, fitness.Unknown)
	return link, t.theirs.waits
}
