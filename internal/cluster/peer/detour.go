package peer

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// Raft keeps a leader that a majority reaches, so no election ends the trouble of two nodes that reach all but
// each other. So a lane whose own connection is down takes a detour: the same connection, with its TLS
// from end to end, inside a stream to a third member, which copies the bytes.

const (
	tunnelMethod = "tunnel"
	// detourEvery is how often a lane that is down tries the direct way, and one other.
	detourEvery = 250 * time.Millisecond
	// searchTime is how long the search for a detour outlasts the last call that wanted one.
	searchTime = 5 * time.Second
)

// Detours is what a pool must know to go round a broken link.
type Detours struct {
	// Members returns the addresses of the other members. A detour leads only through them and to them.
	Members func() []string
	// Taken is told of each new detour for calls.
	Taken func(to, via string)
}

// detour is the state of a lane that is down, under Pool.mu.
type detour struct {
	via    string // empty while none is known
	wanted time.Time
}

// AllowDetours lets the pool take detours, and has s carry those of others. Call it before either is used.
func (p *Pool) AllowDetours(s *Service, d Detours) {
	p.around = d
	s.HandleStream(tunnelMethod, p.serveTunnel)
}

// route is acquire, by a detour if the direct link is down and one is known.
func (p *Pool) route(key linkKey) (*link, error) {
	p.mu.Lock()
	if l := p.links[key]; l != nil && p.around.Members != nil && l.down() {
		d := p.detours[key]
		if d == nil {
			d = new(detour)
			p.detours[key] = d
			go p.keepDetour(key, d)
		}
		d.wanted, key.via = time.Now(), d.via
	}
	p.mu.Unlock()
	return p.acquire(key)
}

// keepDetour finds a detour and watches it, until the direct link answers again.
func (p *Pool) keepDetour(direct linkKey, d *detour) {
	way, proven := direct, false
	for turn := rand.N(1 << 16); syncx.Sleep(p.ctx, detourEvery) && !p.answers(direct); turn++ {
		if way != direct && p.answers(way) {
			// Not before its second answer: a node that has just started is found by any way before the direct one is dialled again.
			if !proven && direct.lane == Calls {
				p.around.Taken(way.addr, way.via)
			}
			proven = true
			p.setDetour(d, way.via)
			continue
		}
		wanted := p.setDetour(d, "")
		p.leave(way)
		way, proven = direct, false
		members := p.around.Members()
		at := slices.Index(members, direct.addr)
		if at < 0 || len(members) < 2 || time.Since(wanted) > searchTime {
			break
		}
		way.via = members[(at+1+turn%(len(members)-1))%len(members)]
		if !p.answers(way) {
			p.leave(way)
			way = direct
		}
	}
	p.mu.Lock()
	delete(p.detours, direct)
	p.mu.Unlock()
	// Raft's streams never end, and lose nothing by a break. Other calls and streams finish where they began.
	if !proven || direct.lane == Votes || direct.lane == Entries {
		p.leave(way)
	}
}

func (p *Pool) setDetour(d *detour, via string) (wanted time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	d.via = via
	return d.wanted
}

// leave closes a detour's link. It leaves a direct one alone.
func (p *Pool) leave(way linkKey) {
	if way.via != "" {
		p.forget(func(key linkKey) bool { return key == way })
	}
}

// answers pings. The link's watcher bounds the wait.
func (p *Pool) answers(key linkKey) bool {
	l, err := p.acquire(key)
	if err != nil {
		return false
	}
	defer l.release()
	return l.ping(p.ctx) == nil
}

// tunnel returns the connection of a detour. If the way is barred, it closes.
func (p *Pool) tunnel(way linkKey) net.Conn {
	ctx, cancel := context.WithCancel(p.ctx)
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		l, err := p.acquire(linkKey{addr: way.via, lane: way.lane})
		if err != nil {
			return
		}
		if s, err := l.open(ctx, Header{}, tunnelMethod); err == nil {
			defer s.Close()
			if s.Send([]byte(way.addr)) == nil {
				splice(ctx, s, far)
			}
		}
	}()
	return tunnelConn{near, cancel}
}

type tunnelConn struct {
	net.Conn
	end func()
}

func (c tunnelConn) Close() error {
	c.end()
	return c.Conn.Close()
}

// serveTunnel carries another node's detour. The node at its end checks the caller, as it does any other.
func (p *Pool) serveTunnel(ctx context.Context, _ Header, s *Stream) error {
	to, err := s.Recv()
	if err != nil {
		return err
	}
	if !slices.Contains(p.around.Members(), string(to)) {
		return Refuse(fmt.Errorf("no member is known at %q", to))
	}
	conn, err := p.dial(ctx, string(to))
	if err != nil {
		return Refuse(err)
	}
	splice(ctx, s, conn)
	return nil
}

// splice copies both ways until either side or ctx ends, and closes conn.
func splice(ctx context.Context, s *Stream, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	go func() {
		_, _ = io.Copy(conn, s)
		_ = conn.Close()
	}()
	_, _ = io.Copy(s, conn)
}

// Detoured reports whether some lane to an address leads through another member.
func (p *Pool) Detoured(addr string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for lane := range patience {
		if d := p.detours[linkKey{addr: addr, lane: Lane(lane)}]; d != nil && d.via != "" {
			return true
		}
	}
	return false
}
