package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Lane picks one of the connections to a peer.
type Lane uint8

// The lanes.
const (
	Calls   Lane = iota // requests and answers
	Votes               // Raft's votes, heartbeats and acknowledgements
	Entries             // Raft's log entries
	Bulk                // snapshots, exports and other streams
)

// patience is how long a ping may go unanswered in total silence. A call is
// simply made again elsewhere; breaking the others costs more.
var patience = [...]time.Duration{Calls: time.Second, Votes: 2 * time.Second, Entries: 2 * time.Second, Bulk: 2 * time.Second}

// Dialer opens a TCP connection.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// Pool holds the connections to other nodes, made on first use.
type Pool struct {
	tls    *tls.Config
	dial   Dialer
	around Detours
	ctx    context.Context // ends at Close
	cancel func()

	mu      sync.Mutex
	links   map[linkKey]*link // nil once closed
	detours map[linkKey]*detour
}

type linkKey struct {
	addr string
	lane Lane
	via  string // the member that a detour leads through
}

// NewPool returns an empty pool. A nil dial means plain TCP.
func NewPool(conf *tls.Config, dial Dialer) *Pool {
	if dial == nil {
		dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	p := &Pool{tls: conf, dial: dial, links: map[linkKey]*link{}, detours: map[linkKey]*detour{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Call makes one call on the Calls lane.
func (p *Pool) Call(ctx context.Context, addr string, h Header, name string, req []byte) ([]byte, error) {
	l, err := p.route(linkKey{addr: addr, lane: Calls})
	if err != nil {
		return nil, err
	}
	defer l.release()
	var resp []byte
	err = l.conn.Invoke(h.attach(ctx), "/"+service+"/"+name, &req, &resp)
	return resp, l.explain(ctx, err)
}

// Open starts a stream, which lasts until ctx ends or it is closed.
func (p *Pool) Open(ctx context.Context, addr string, lane Lane, h Header, name string) (*Stream, error) {
	l, err := p.route(linkKey{addr: addr, lane: lane})
	if err != nil {
		return nil, err
	}
	return l.open(ctx, h, name)
}

// open starts a stream on a link that the caller has acquired, and releases the link at its end.
func (l *link) open(ctx context.Context, h Header, name string) (*Stream, error) {
	streamCtx, cancel := context.WithCancel(ctx)
	context.AfterFunc(streamCtx, l.release)
	desc := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	raw, err := l.conn.NewStream(h.attach(streamCtx), desc, "/"+service+"/"+name)
	if err != nil {
		cancel()
		return nil, l.explain(ctx, err)
	}
	return &Stream{raw: raw, explain: func(err error) error { return l.explain(ctx, err) }, close: cancel}, nil
}

// Forget closes the connections to a node that has left.
func (p *Pool) Forget(addr string) {
	p.forget(func(key linkKey) bool { return key.addr == addr || key.via == addr })
}

func (p *Pool) forget(gone func(linkKey) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, l := range p.links {
		if gone(key) {
			delete(p.links, key)
			go l.conn.Close()
		}
	}
}

// Close fails everything in flight and closes the connections.
func (p *Pool) Close() {
	p.mu.Lock()
	links := p.links
	p.links = nil
	p.mu.Unlock()
	p.cancel()
	for _, l := range links {
		_ = l.conn.Close()
	}
}

func (p *Pool) acquire(key linkKey) (*link, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links == nil {
		return nil, fmt.Errorf("%s is %w: this node is stopping", key.addr, ErrUnreachable)
	}
	l := p.links[key]
	if l == nil {
		var err error
		if l, err = p.newLink(key); err != nil {
			return nil, err
		}
		p.links[key] = l
	}
	l.asked = true
	return l, l.acquire()
}

// replace gives up on a silent link. While the peer is still in demand, a
// successor probes it, and refuses calls until it has been answered.
func (p *Pool) replace(old *link) {
	p.mu.Lock()
	if p.links[old.linkKey] == old {
		delete(p.links, old.linkKey)
		if old.asked {
			p.probeLocked(old.linkKey)
		}
	}
	p.mu.Unlock()
	_ = old.conn.Close()
}

func (p *Pool) probeLocked(key linkKey) {
	l, err := p.newLink(key)
	if err != nil {
		return // the next call meets the same error, and reports it
	}
	l.suspect.Store(true)
	l.watching.Store(true)
	p.links[key] = l
	go l.watch()
}

// explain turns gRPC's errors into this package's.
func (l *link) explain(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s := status.Convert(err)
	switch s.Code() {
	case codes.Unknown, codes.ResourceExhausted: // the handler's own error, or a message over MaxMessage
		return errors.New(s.Message())
	case codes.Unimplemented:
		return fmt.Errorf("%s is %w for this call, as %w: %s", l.addr, ErrUnreachable, ErrOtherVersion, s.Message())
	}
	if cause := l.failure.Load(); cause != nil {
		return fmt.Errorf("%s is %w: %w", l.addr, ErrUnreachable, *cause)
	}
	return fmt.Errorf("%s is %w: %s", l.addr, ErrUnreachable, s.Message())
}
