package firehose

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	// maxGap is the largest step in seq, on an unbroken connection, that counts as routine.
	maxGap = 10_000
	// In a replay it is maxReplayGap, since a relay can break one off and go on live. The replay is
	// over once frames that are dated after its start have outnumbered the others by liveFrames.
	maxReplayGap, liveFrames = 100, 8

	// A seq from timeSeqs up is a time, in milliseconds or less, whose steps say nothing of what lay between.
	// Whatever the unit, about a day is its share of one in daysSince1970.
	timeSeqs, daysSince1970 = 1e12, 20_000

	// Replaying a whole window pays only if it is short, and a real relay's is 72 h. Such a
	// replay is abandoned if, after deepFrames frames, it is still more than deepAge behind.
	deepFrames = 50_000
	deepAge    = 2 * time.Minute
)

// frameFit is what a tracker makes of one frame.
type frameFit struct {
	use  bool   // hand the frame out
	loss string // if set, why frames may be missing before it
	// renumbered: the stream is not the one that head belongs to.
	renumbered bool
	// tooDeep: stop replaying and go live.
	tooDeep bool
}

// tracker follows the seqs of successive connections. It does no I/O.
//
// A connection resumes one below head, so that whether the relay's cursor is
// inclusive or exclusive, the frame at head comes again. The first frames then
// tell the cases apart:
//
//	head, the same frame    nothing was lost
//	head+1                  the window starts just there; nothing was lost
//	higher                  the cursor expired, or head's event was erased: assume loss
//	lower, or another frame the numbering has changed
type tracker struct {
	head atp.Seq // the highest seq accepted
	mark Mark    // of the frame at head
	// beyond is how far messages of unknown kinds have gone on from there, in routine steps.
	beyond atp.Seq
	// resuming holds from a request with a cursor until the echo, or what came in its place.
	resuming bool
	echoed   bool // on this connection
	accepted int  // frames that have raised head on this connection
	// leapt: the last frame was more than maxGap ahead. Head follows only if
	// the next one is too, so that one corrupt seq cannot become the cursor.
	leapt bool
	// fellAt is when seq stopped rising; zero while it rises.
	fellAt time.Time
	// replayAt is when the connection's replay began, until that is over. fresh counts towards liveFrames.
	replayAt time.Time
	fresh    int
	// window counts the frames of a replay that began at the start of the relay's window.
	window int
}

// resume prepares for a new connection, and returns the cursor to ask for.
func (t *tracker) resume() atp.Seq {
	*t = tracker{head: t.head, mark: t.mark, window: t.window, resuming: true}
	return max(t.head-1, 0)
}

// Mark tells a frame from one with the same seq in another numbering. It is 0 if unknown. It is stored beside cursors.
type Mark uint64

// markOf survives a relay's re-encoding a frame for replay.
func markOf(h *verify.Header) Mark { return Mark(xxhash.Sum64(h.DID)<<8 | uint64(h.Kind)<<1 | 1) }

func (t *tracker) see(h *verify.Header, now time.Time) frameFit {
	v, last := frameFit{use: true}, max(t.head, t.beyond)
	if t.resuming {
		t.replayAt = clock.Steady(now)
	}
	switch {
	case t.resuming && h.Seq <= t.head:
		return t.seeOld(h)
	case t.resuming:
		t.resuming = false
		if h.Seq > t.head+1 {
			v.loss = fmt.Sprintf("the relay resumed at seq %d, not %d", h.Seq, t.head+1)
		}
		if t.head == 0 || h.Seq > t.head+maxGap {
			t.window = 1
		}
	case h.Seq <= t.head:
		if t.fellAt.IsZero() {
			t.fellAt = now
		}
		t.leapt = false
		return frameFit{use: h.Seq < t.head}
	case h.Seq > last+t.greatestStep() && t.head > 0:
		v.loss = fmt.Sprintf("seq jumped from %d to %d", t.head, h.Seq)
		if !t.leapt {
			t.leapt = true
			return v
		}
	case t.skipsInReplay(last, h.Seq):
		v.loss = fmt.Sprintf("the replay jumped from seq %d to %d", t.head, h.Seq)
	}
	t.noteAge(h)
	t.head, t.mark, t.leapt, t.fellAt = h.Seq, markOf(h), false, time.Time{}
	t.accepted++
	if t.window > 0 {
		if t.window++; t.window > deepFrames {
			t.window, v.tooDeep = 0, now.Sub(h.Time()) > deepAge
		}
	}
	return v
}

// pass takes a message of an unknown kind. It may account for a step between two frames, but shows no loss by itself.
func (t *tracker) pass(seq atp.Seq) {
	if last := max(t.head, t.beyond); !t.resuming && seq > last && seq <= last+t.greatestStep() && !t.skipsInReplay(last, seq) {
		t.beyond = seq
	}
}

func (t *tracker) skipsInReplay(last, seq atp.Seq) bool {
	return seq > last+maxReplayGap && !t.replayAt.IsZero() && t.head < timeSeqs
}

func (t *tracker) greatestStep() atp.Seq {
	if t.head >= timeSeqs {
		return t.head / daysSince1970
	}
	return maxGap
}

func (t *tracker) noteAge(h *verify.Header) {
	if t.replayAt.IsZero() {
		return
	}
	if h.Time().Before(t.replayAt) {
		t.fresh = max(t.fresh-1, 0)
	} else if t.fresh++; t.fresh == liveFrames {
		t.replayAt = time.Time{}
	}
}

// seeOld judges a frame at or below head at the start of a connection.
func (t *tracker) seeOld(h *verify.Header) frameFit {
	switch {
	case h.Seq == t.head-1:
		return frameFit{}
	case h.Seq == t.head && (t.mark == 0 || t.mark == markOf(h)):
		t.resuming, t.echoed = false, true
		return frameFit{}
	}
	return frameFit{renumbered: true}
}
