package fitness

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// Servers that leave a node waiting for silentAfter are dialled, and get dialPatience to accept.
	silentAfter  = 500 * time.Millisecond
	dialPatience = 400 * time.Millisecond
	// Most silences are the servers' own, so they prompt only firstChecks at once, and then one in checkEvery.
	firstChecks, checkEvery = 3, 3 * time.Second
	// A node that is cut off tries again this often.
	recheckEvery = 2 * time.Second
	keptAnswered = 3
	reachPoll    = 100 * time.Millisecond
)

// Silence is a wait for a server. The zero value is none.
type Silence struct {
	Since time.Time
	Addr  string
}

// Reach finds out whether this node alone is cut off from the servers of one kind. A silence cannot show that, since most
// hosts are dead and a relay may be quiet. So the node dials those servers, and if none accepts, has a peer try.
// A connection without a request costs nothing of a server's rate limit.
type Reach struct {
	// Silence returns the present one.
	Silence func() Silence
	// Others, if set, names more servers of the kind. One that shuts this node out must not make it unfit.
	Others func() []string
	// Dial and PeerDials report whether any of the addresses accepts a connection before ctx ends.
	Dial, PeerDials func(ctx context.Context, addrs []string) bool

	cutSince atomic.Pointer[time.Time]
}

// Wait is for how long the node has been cut off.
func (r *Reach) Wait() time.Duration {
	if since := r.cutSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Run watches until ctx ends.
func (r *Reach) Run(ctx context.Context) {
	checks := rate.NewLimiter(rate.Every(checkEvery), firstChecks)
	var checked time.Time
	for syncx.Sleep(ctx, reachPoll) {
		// A silence that lasts is checked each time that it has doubled.
		s := r.Silence()
		if s.Since.IsZero() || time.Since(s.Since) < max(silentAfter, 2*checked.Sub(s.Since)) || !checks.Allow() {
			continue
		}
		for r.cutOff(ctx, s.Addr) {
			r.cutSince.Store(&s.Since)
			syncx.Sleep(ctx, recheckEvery)
		}
		r.cutSince.Store(nil)
		checked = time.Now()
	}
}

// cutOff gives this node's own dial for as long again as a peer's has taken, since the servers may only be far away.
func (r *Reach) cutOff(ctx context.Context, silent string) bool {
	addrs := []string{silent}
	if r.Others != nil {
		addrs = append(addrs, slices.DeleteFunc(r.Others(), func(addr string) bool { return addr == silent })...)
	}
	var dials sync.WaitGroup
	defer dials.Wait()
	ctx, reached := context.WithCancel(ctx)
	defer reached()
	dial := func() {
		if r.Dial(ctx, addrs) {
			reached()
		}
	}
	dials.Go(dial)
	if !syncx.Sleep(ctx, dialPatience/2) {
		return false
	}
	began := time.Now()
	if !r.PeerDials(ctx, addrs) {
		return false
	}
	dials.Go(dial) // The server may have come back only now.
	return syncx.Sleep(ctx, time.Since(began)) && SleepFairly(ctx, dialPatience/2)
}

// Any tries all items at once, until one passes.
func Any[T any](ctx context.Context, items []T, passes func(context.Context, T) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return slices.Contains(syncx.Together(items, func(item T) (passed bool) {
		if passed = passes(ctx, item); passed {
			cancel()
		}
		return passed
	}), true)
}

// Answers keeps the [Silence] of servers that are sent requests. The zero value is ready.
type Answers struct {
	mu            sync.Mutex
	since, latest time.Time // the first request after the last answer or a lull, and the last request
	asked         string    // the last server
	answered      []string  // the last few, each once
}

// Silence returns the present one.
func (a *Answers) Silence() Silence {
	a.mu.Lock()
	defer a.mu.Unlock()
	return Silence{a.since, a.asked}
}

// Answered returns a few servers that have answered lately.
func (a *Answers) Answered() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.answered)
}

func (a *Answers) noteRequest(addr string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if a.since.IsZero() || now.Sub(a.latest) > checkEvery {
		a.since = now
	}
	a.asked, a.latest = addr, now
}

func (a *Answers) noteAnswer(addr string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.since = (time.Time{}); !slices.Contains(a.answered, addr) {
		a.answered = append(a.answered[max(0, len(a.answered)+1-keptAnswered):], addr)
	}
}

// Watched is a network that tells Answers of its traffic.
type Watched struct {
	machine.Network
	// AnswersOf returns those that an address counts towards.
	AnswersOf func(addr string) *Answers
}

// Dial counts as a request.
func (w Watched) Dial(ctx context.Context, dialer *net.Dialer, addr string) (net.Conn, error) {
	answers := w.AnswersOf(addr)
	answers.noteRequest(addr)
	conn, err := w.Network.Dial(ctx, dialer, addr)
	if err != nil {
		return nil, err
	}
	return &watchedConn{Conn: conn, addr: addr, answers: answers}, nil
}

type watchedConn struct {
	net.Conn
	addr    string
	answers *Answers
	waiting atomic.Pointer[time.Time] // since the first write after the last read
}

func (c *watchedConn) Write(p []byte) (int, error) {
	c.answers.noteRequest(c.addr)
	c.waiting.CompareAndSwap(nil, new(time.Now()))
	return c.Conn.Write(p)
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.answers.noteAnswer(c.addr)
		c.waiting.Store(nil)
	}
	return n, err
}

// Close discards a request that a cut may be holding. The kernel would otherwise deliver it long after another node has repeated it.
func (c *watchedConn) Close() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		if since := c.waiting.Load(); since != nil && time.Since(*since) >= reachPoll {
			_ = tcp.SetLinger(0) // It fails only if the connection has ended.
		}
	}
	return c.Conn.Close()
}
