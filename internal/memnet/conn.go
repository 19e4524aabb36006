package memnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// window is how many unread bytes make a writer wait.
const window = 512 << 10

// pipe holds the bytes on one way.
type pipe struct {
	net *Network
	way
	freeAt time.Time // when a slow link will have sent all

	queue   []segment
	unread  int
	reset   bool
	refused bool // the reader has closed
	changed syncx.Broadcast
}

// segment is the bytes of one write, or with none the end of the stream.
type segment struct {
	data []byte
	due  time.Time // zero while a cut holds it
}

func (p *pipe) sendLocked(data []byte) {
	s := segment{data: data}
	if !p.net.meetsCutLocked(p.way, len(data)) {
		s.due = time.Now().Add(p.net.delayLocked() + p.slowedLocked(len(data)))
	}
	p.queue, p.unread = append(p.queue, s), p.unread+len(data)
	if len(p.queue) == 1 { // Otherwise the reader has an earlier one to wait for.
		p.changed.Fire()
	}
}

// resendLocked sends what a cut held back, if the link is whole again.
func (p *pipe) resendLocked() {
	if len(p.queue) == 0 || !p.queue[0].due.IsZero() || p.net.meetsCutLocked(p.way, len(p.queue[0].data)) {
		return
	}
	due := time.Now().Add(p.net.delayLocked())
	if most := p.net.cfg.Backoff; most > 0 {
		due = due.Add(time.Duration(p.net.rand.Int64N(int64(most))).Round(time.Millisecond))
	}
	for i := range p.queue {
		p.queue[i].due = due
	}
}

func (s segment) arrived() bool { return !s.due.IsZero() && !s.due.After(time.Now()) }

// arrivedLocked reports whether all that was sent has arrived.
func (p *pipe) arrivedLocked() bool {
	p.resendLocked()
	return !slices.ContainsFunc(p.queue, func(s segment) bool { return !s.arrived() })
}

// takeLocked moves the bytes that have arrived into b.
func (p *pipe) takeLocked(b []byte) (n int, err error) {
	p.resendLocked()
	for len(p.queue) > 0 && n < len(b) && err == nil {
		switch s := &p.queue[0]; {
		case !s.arrived(), s.data == nil && n > 0:
			return n, nil
		case s.data == nil:
			err = io.EOF
		default:
			copied := copy(b[n:], s.data)
			s.data, n, p.unread = s.data[copied:], n+copied, p.unread-copied
			if len(s.data) == 0 {
				p.queue[0], p.queue = segment{}, p.queue[1:]
			}
			p.changed.Fire()
		}
	}
	return n, err
}

func (p *pipe) resetLocked() {
	p.reset, p.queue = true, nil
	p.changed.Fire()
}

// waitLocked gives up the lock until the pipe or the cuts change, or the first of the times that are set.
func (p *pipe) waitLocked(times ...time.Time) {
	changed, mended := p.changed.Wait(), p.net.mended.Wait()
	p.net.mu.Unlock()
	defer p.net.mu.Lock()
	var timeout <-chan time.Time
	if times = slices.DeleteFunc(times, time.Time.IsZero); len(times) > 0 {
		timeout = time.After(time.Until(slices.MinFunc(times, time.Time.Compare)))
	}
	select {
	case <-changed:
	case <-mended:
	case <-timeout:
	}
}

// conn is one end of a connection.
type conn struct {
	owner         *Process
	local, remote netip.AddrPort
	in, out       *pipe

	closed          bool
	readBy, writeBy time.Time
}

// problemLocked says why a read or a write cannot go on.
func (c *conn) problemLocked(op string, deadline time.Time) error {
	var err error
	switch {
	case c.closed:
		err = net.ErrClosed
	case c.in.reset:
		err = syscall.ECONNRESET
	case !deadline.IsZero() && !time.Now().Before(deadline):
		err = os.ErrDeadlineExceeded
	case op == "write" && c.out.refused && c.in.arrivedLocked():
		err = syscall.EPIPE
	default:
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(b []byte) (int, error) {
	c.owner.net.mu.Lock()
	defer c.owner.net.mu.Unlock()
	for {
		if err := c.problemLocked("read", c.readBy); err != nil {
			return 0, err
		}
		if n, err := c.in.takeLocked(b); n > 0 || err != nil || len(b) == 0 {
			return n, err
		}
		var due time.Time
		if len(c.in.queue) > 0 {
			due = c.in.queue[0].due
		}
		c.in.waitLocked(c.readBy, due)
	}
}

func (c *conn) Write(b []byte) (n int, err error) {
	c.owner.net.mu.Lock()
	defer c.owner.net.mu.Unlock()
	for n < len(b) {
		if err := c.problemLocked("write", c.writeBy); err != nil {
			return n, err
		}
		if c.out.refused {
			return len(b), nil // The news of that is still on its way.
		}
		if fits := min(len(b)-n, window-c.out.unread); fits > 0 {
			c.out.sendLocked(bytes.Clone(b[n : n+fits]))
			n += fits
		} else {
			c.out.waitLocked(c.writeBy)
		}
	}
	return n, nil
}

// change runs fn with the lock, and wakes the end's reader and writer.
func (c *conn) change(fn func()) error {
	c.owner.net.mu.Lock()
	defer c.owner.net.mu.Unlock()
	fn()
	c.wakeLocked()
	return nil
}

func (c *conn) wakeLocked() {
	c.in.changed.Fire()
	c.out.changed.Fire()
}

func (c *conn) closeLocked() {
	if c.closed {
		return
	}
	c.closed, c.in.refused = true, true
	c.out.sendLocked(nil)
	c.owner.net.conns = slices.DeleteFunc(c.owner.net.conns, func(other *conn) bool { return other == c })
	c.wakeLocked()
}

func (c *conn) Close() error                       { return c.change(c.closeLocked) }
func (c *conn) SetDeadline(t time.Time) error      { return c.change(func() { c.readBy, c.writeBy = t, t }) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.change(func() { c.readBy = t }) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.change(func() { c.writeBy = t }) }
func (c *conn) LocalAddr() net.Addr                { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr               { return net.TCPAddrFromAddrPort(c.remote) }
