// Package memnet is TCP in memory, for tests in virtual time. Every wait in it is
// on a channel or a timer, so it works inside a testing/synctest bubble.
//
// Machines have numbers, and a Process is one program's life on a machine. Any
// process may listen on any address. Bytes take a seeded time to arrive, in order.
// A cut link holds them back without closing, as a network that loses packets does,
// and delivers them late once it is whole, as TCP's retransmission does.
package memnet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// Config says how a network behaves when nothing is cut.
type Config struct {
	Seed uint64
	// Bytes between two machines take Delay, and up to Jitter more.
	Delay, Jitter time.Duration
	// What a cut has held on a connection is sent again up to Backoff after the cut, so a new connection can overtake it.
	Backoff time.Duration
}

// Network connects processes. Its methods, and those of all its parts, are safe for concurrent use.
type Network struct {
	cfg Config

	mu        sync.Mutex // guards the listeners and connections too
	rand      *rand.Rand
	lastPort  uint16
	listeners map[netip.AddrPort]*listener
	machines  map[netip.AddrPort]int // where each address was last listened on
	conns     []*conn                // the open ends
	troubles  []*Trouble
	held      map[int]int // transfers that met a cut, by the machine at either end
	mended    syncx.Broadcast
}

// New returns an empty network.
func New(cfg Config) *Network {
	return &Network{
		cfg: cfg, rand: rand.New(rand.NewPCG(cfg.Seed, 0)), lastPort: firstFreePort,
		listeners: map[netip.AddrPort]*listener{}, machines: map[netip.AddrPort]int{},
		held: map[int]int{},
	}
}

const firstFreePort = 30000

// Anyone stands for every machine in a cut.
const Anyone = -1

// Held returns how many of a machine's transfers have met a cut since the last call.
func (n *Network) Held(machine int) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	held := n.held[machine]
	delete(n.held, machine)
	return held
}

// delayLocked is in whole milliseconds, so that arrivals share the steps of a virtual clock.
func (n *Network) delayLocked() time.Duration {
	return (n.cfg.Delay + time.Duration(n.rand.Int64N(int64(n.cfg.Jitter)+1))).Round(time.Millisecond)
}

// ResetOne breaks a random connection, as a router that forgets it does. What was on its way is lost.
func (n *Network) ResetOne() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.conns) > 0 {
		c := n.conns[n.rand.IntN(len(n.conns))]
		c.in.resetLocked()
		c.out.resetLocked()
	}
}

// Process is a program's view of the network. It is a machine.Network.
type Process struct {
	net     *Network
	machine int
	ended   bool
}

// Process starts a process on a machine.
func (n *Network) Process(machine int) *Process { return &Process{net: n, machine: machine} }

// End closes the process's sockets, and refuses it any more.
func (p *Process) End() {
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	p.ended = true
	for _, l := range n.listeners {
		if l.owner == p {
			l.closeLocked()
		}
	}
	for _, c := range slices.Clone(n.conns) {
		if c.owner == p {
			c.closeLocked()
		}
	}
}

// resolve knows one name, localhost.
func resolve(address string) (netip.AddrPort, error) {
	return netip.ParseAddrPort(strings.Replace(address, "localhost:", "127.0.0.1:", 1))
}

// Listen opens a port. Port 0 is any free one.
func (p *Process) Listen(address string) (net.Listener, error) {
	addr, err := resolve(address)
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	if addr.Port() == 0 {
		n.lastPort++
		addr = netip.AddrPortFrom(addr.Addr(), n.lastPort)
	}
	if p.ended {
		err = syscall.ENETDOWN
	} else if n.listeners[addr] != nil {
		err = syscall.EADDRINUSE
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	l := &listener{owner: p, addr: addr, arrived: make(chan *conn, backlog), closed: make(chan struct{})}
	n.listeners[addr], n.machines[addr] = l, p.machine
	return l, nil
}

// synPatience is how long Linux tries to connect.
const synPatience = 127 * time.Second

// Dial connects after a round trip, as dialer would.
func (p *Process) Dial(ctx context.Context, dialer *net.Dialer, address string) (_ net.Conn, err error) {
	addr, err := resolve(address)
	defer func() {
		if err != nil {
			err = &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(addr), Err: err}
		}
	}()
	if err == nil && dialer.Control != nil {
		err = dialer.Control("tcp4", addr.String(), nil)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, cmp.Or(dialer.Timeout, synPatience), os.ErrDeadlineExceeded)
	defer cancel()
	for syncx.Sleep(ctx, 2*p.net.cfg.Delay) {
		c, mended, err := p.connect(addr)
		if mended == nil {
			return c, err
		}
		select {
		case <-mended:
		case <-ctx.Done():
		}
	}
	return nil, context.Cause(ctx)
}

// connect makes a connection, refuses it, or returns what to wait for.
func (p *Process) connect(addr netip.AddrPort) (_ net.Conn, mended <-chan struct{}, _ error) {
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[addr]
	to, known := n.machines[addr]
	out := way{p.machine, to, addr}
	switch {
	case p.ended:
		return nil, nil, syscall.ENETDOWN
	case known && (n.meetsCutLocked(out, 0) || n.meetsCutLocked(out.back(), 0)):
		return nil, n.mended.Wait(), nil
	case l == nil || len(l.arrived) == backlog:
		return nil, nil, syscall.ECONNREFUSED
	}
	there, back := &pipe{net: n, way: out}, &pipe{net: n, way: out.back()}
	local := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), firstFreePort)
	client := &conn{owner: p, local: local, remote: addr, in: back, out: there}
	server := &conn{owner: l.owner, local: addr, remote: local, in: there, out: back}
	n.conns = append(n.conns, client, server)
	l.arrived <- server
	return client, nil, nil
}

const backlog = 1024

type listener struct {
	owner   *Process
	addr    netip.AddrPort
	arrived chan *conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.arrived:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.owner.net.mu.Lock()
	defer l.owner.net.mu.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if n := l.owner.net; n.listeners[l.addr] == l {
		delete(n.listeners, l.addr)
		close(l.closed)
	}
	for {
		select {
		case c := <-l.arrived:
			c.closeLocked()
		default:
			return
		}
	}
}
