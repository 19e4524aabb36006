package clustertest

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/machine"
)

// wires can silence the connections to and from a node, as a pause or a
// partition does: nothing arrives and nothing fails.
type wires struct {
	sockets machine.Network

	mu      sync.Mutex
	changed *sync.Cond
	cut     map[string]bool    // by address
	severed map[[2]string]bool // by the addresses of the caller and the called
	delays  sync.Map           // address to time.Duration
}

// Isolate silences a node's traffic until Heal.
func (w *wires) Isolate(node *Node) {
	w.change(func() {
		if w.cut == nil {
			w.cut = map[string]bool{}
		}
		w.cut[node.Addr] = true
	})
}

// Sever silences the connections that one node makes to others until Heal. Theirs to it work.
func (w *wires) Sever(from *Node, to ...*Node) {
	w.change(func() {
		if w.severed == nil {
			w.severed = map[[2]string]bool{}
		}
		for _, node := range to {
			w.severed[[2]string{from.Addr, node.Addr}] = true
		}
	})
}

// Delay makes each round trip to and from a node take at least so long.
func (w *wires) Delay(node *Node, d time.Duration) { w.delays.Store(node.Addr, d) }

// Heal ends all isolation.
func (w *wires) Heal() { w.change(func() { w.cut, w.severed = nil, nil }) }

func (w *wires) change(fn func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fn()
	w.changed.Broadcast()
}

func (w *wires) dial(ctx context.Context, from, to string) (net.Conn, error) {
	conn, err := w.sockets.Dial(ctx, new(net.Dialer), to)
	if err != nil {
		return nil, err
	}
	return &wire{Conn: conn, wires: w, from: from, to: to}, nil
}

type wire struct {
	net.Conn
	wires    *wires
	from, to string
	closed   bool // under wires.mu
}

// pass waits until the wire carries traffic, or is closed.
func (c *wire) pass() {
	w := c.wires
	for _, end := range []string{c.from, c.to} {
		if d, delayed := w.delays.Load(end); delayed {
			time.Sleep(d.(time.Duration) / 2)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for !c.closed && c.from != c.to && (w.cut[c.from] || w.cut[c.to] || w.severed[[2]string{c.from, c.to}]) {
		w.changed.Wait()
	}
}

func (c *wire) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.pass()
	return n, err
}

func (c *wire) Write(p []byte) (int, error) {
	c.pass()
	return c.Conn.Write(p)
}

func (c *wire) Close() error {
	err := c.Conn.Close()
	c.wires.change(func() { c.closed = true })
	return err
}

// SetWriteDeadline is how TLS and gRPC begin to close a connection, so it frees a held write.
func (c *wire) SetWriteDeadline(t time.Time) error {
	if !t.IsZero() {
		return c.Close()
	}
	return nil
}

// port keeps a node's address across its restarts.
// While the node is down, connections are closed at once.
type port struct {
	socket net.Listener

	mu      sync.Mutex
	current *listener
}

func newPort(sockets machine.Network) (*port, error) {
	socket, err := sockets.Listen("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &port{socket: socket}
	_ = p.listen().Close()
	go func() {
		for {
			conn, err := socket.Accept()
			if err != nil {
				return
			}
			p.mu.Lock()
			l := p.current
			p.mu.Unlock()
			select {
			case l.conns <- conn:
			case <-l.ctx.Done():
				_ = conn.Close()
			}
		}
	}()
	return p, nil
}

func (p *port) listen() net.Listener {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		p.current.cancel()
	}
	p.current = &listener{addr: p.socket.Addr(), conns: make(chan net.Conn)}
	p.current.ctx, p.current.cancel = context.WithCancel(context.Background())
	return p.current
}

type listener struct {
	addr   net.Addr
	conns  chan net.Conn
	ctx    context.Context
	cancel func()
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}
