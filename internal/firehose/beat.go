package firehose

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/clock"
)

// A busy stream is dealt out on a beat, shortly before the shards close their entries. All that follows a frame
// then happens once for many: waking threads, closing an entry, sending, syncing and applying it. See journal/a-shorter-beat.md.
const (
	// busyBytes in one beat are about 400 commits a second. A slower stream would gain nothing by waiting.
	busyBytes = 48 << 10
	// beatBytes end a beat early.
	beatBytes = 8 << 20
)

// beat is what a socket has read ahead. The kernel's buffer may be too small for that, and would then hold the sender up.
type beat struct {
	buf, unread []byte
	err         error // follows unread

	endsAt        time.Time
	bytes, before int // read in this beat, and in the last
}

// busy moves on to the beat that now is in, and reports whether the last one brought enough to wait for this one's end.
func (b *beat) busy(t *timing, now time.Time) bool {
	if t.beat > 0 && !now.Before(b.endsAt) {
		if b.before, b.bytes = b.bytes, 0; now.Sub(b.endsAt) > t.beat {
			b.before = 0
		}
		b.endsAt = now.Add(t.beat - (time.Duration(clock.Steady(now).UnixNano())+t.ahead)%t.beat)
	}
	return b.before >= busyBytes
}

// readAhead reads until the beat ends, and wakes only for each gatherBytes.
func (c *socket) readAhead() {
	b := &c.beat
	c.setLowWater(gatherBytes)
	defer c.setLowWater(1)
	for b.buf, b.err = b.buf[:0], c.SetReadDeadline(b.endsAt); b.err == nil && len(b.buf) < beatBytes; {
		var n int
		b.buf = slices.Grow(b.buf, readBufferBytes)
		n, b.err = c.Conn.Read(b.buf[len(b.buf):cap(b.buf)])
		b.buf = b.buf[:len(b.buf)+n]
	}
	if errors.Is(b.err, os.ErrDeadlineExceeded) {
		b.err = nil
	}
	b.unread, b.bytes, c.readAt = b.buf, b.bytes+len(b.buf), time.Now()
}
