package firehose

import (
	"net"
	"syscall"
	"time"
)

// gatherBytes is how much may arrive during one pause. Linux grows the receive
// buffer to match, so a pause does not hold the sender up.
const gatherBytes = 1 << 20

// socket hooks the reads under a WebSocket, to work once a read and not once a frame.
type socket struct {
	net.Conn
	time *timing
	// open is false during the handshake, whose deadline is the dialer's.
	open bool
	// caughtUp, if set, is called before each pause, and has a busy stream read on the beat.
	caughtUp func()
	beat     beat

	readAt   time.Time
	drained  bool // the last read left nothing behind
	pausedAt time.Time
	bytes    int // read since then
}

func (c *socket) Read(p []byte) (int, error) {
	if c.open && c.drained {
		c.pause()
	}
	if b := &c.beat; len(b.unread) > 0 {
		n := copy(p, b.unread)
		b.unread = b.unread[n:]
		return n, nil
	} else if b.err != nil {
		return 0, b.err
	}
	if c.open {
		if err := c.SetReadDeadline(time.Now().Add(c.time.dead)); err != nil {
			return 0, err
		}
	}
	n, err := c.Conn.Read(p)
	c.readAt, c.drained, c.bytes, c.beat.bytes = time.Now(), n < len(p), c.bytes+n, c.beat.bytes+n
	return n, err
}

// pause comes once all that had arrived has been passed on.
func (c *socket) pause() {
	if c.drained = false; c.caughtUp != nil {
		if c.caughtUp(); c.beat.busy(c.time, time.Now()) {
			c.readAhead()
			return
		}
	}
	c.gather()
}

// gather lets frames pile up in the kernel, unless they come fast enough to fill reads anyway.
//
// Sleeping alone saves little, because each packet still wakes the runtime's
// poller. Raising the low-water mark for the length of the pause stops that.
func (c *socket) gather() {
	if c.bytes < gatherBytes/2 {
		c.setLowWater(gatherBytes)
		time.Sleep(c.time.gather - time.Since(c.pausedAt))
		c.setLowWater(1)
	}
	c.pausedAt, c.bytes = time.Now(), 0
}

// setLowWater ignores errors: they mean that the option is unsupported, or that the next read fails too.
func (c *socket) setLowWater(bytes int) {
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) })
	}
}
