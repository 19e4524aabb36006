package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/resync"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Stats counts what a node's leaders have done since it started.
type Stats struct {
	entry.Stats
	resync.Fetches
	Rejected, Buffered    atomic.Int64
	Lookups, Parks, Folds atomic.Int64
	// Tried counts the commits that have been through the apps, also those whose lead ended meanwhile.
	Tried atomic.Int64
}

// awakeClock stands still while no leader runs, as in a paused process. A stream that was not read has not been quiet.
type awakeClock struct {
	mu      sync.Mutex
	ticked  time.Time
	skipped atomic.Int64 // nanoseconds
}

// tick is called every second, and returns the time.
func (c *awakeClock) tick() time.Time {
	const slack = 2 * time.Second
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if !c.ticked.IsZero() {
		c.skipped.Add(int64(max(0, now.Sub(c.ticked)-slack)))
	}
	c.ticked = now
	return c.at(now)
}

func (c *awakeClock) at(t time.Time) time.Time {
	return clock.Steady(t).Add(-time.Duration(c.skipped.Load()))
}

// lastCommit is the latest commit to have arrived from somewhere.
type lastCommit struct {
	rev   atomic.Uint64
	at    atomic.Int64 // Unix nanoseconds, by the awakeClock
	noted atomic.Bool  // its host is among Env.committed
}

func (c *lastCommit) set(rev atp.Rev, at time.Time) {
	c.rev.Store(uint64(rev))
	c.at.Store(at.UnixNano())
}

func (c *lastCommit) before(rev atp.Rev, date, now time.Time) bool {
	flowing := now.Sub(time.Unix(0, c.at.Load())) < 15*time.Second // It outlasts a reconnect.
	last := atp.Rev(c.rev.Load())
	if atp.IsCounter(rev) {
		return flowing && last < rev
	}
	return flowing && rev.Time().Sub(date) < 3*time.Minute && last.Time().Before(rev.Time().Add(time.Second))
}

// committedHosts are those with a commit since Committed was last called.
type committedHosts struct {
	mu    sync.Mutex
	hosts map[string]*lastCommit
}

// Committed returns the hosts of the commits that this node has seen since the last call.
func (e *Env) Committed() (hosts []string) {
	c := &e.committed
	c.mu.Lock()
	defer c.mu.Unlock()
	for host, last := range c.hosts {
		last.noted.Store(false)
		hosts = append(hosts, host)
	}
	clear(c.hosts)
	return hosts
}

func (c *committedHosts) note(host string, last *lastCommit) {
	if last.noted.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hosts == nil {
		c.hosts = map[string]*lastCommit{}
	}
	c.hosts[host] = last
	last.noted.Store(true)
}

// streamBefore reports whether commits are arriving that are no newer than rev.
// Then the stream is held up somewhere out of our sight, in the relay or on the
// way, and rev may be yet to come. Only hosts' clocks are compared, and a wrong
// one costs a fetch, or a wait that ends once the stream is quiet.
//
// Of several sources, the one that carries the host may be late while the others
// are not, so then the host's own commits count too. So they do if its revisions
// are counters, which cannot be compared with any other host's.
func (e *Env) streamBefore(host string, rev atp.Rev) bool {
	own, heard := e.lastByHost.Load(host)
	date, now := e.Wall.Now(), e.awake.tick()
	return e.last.before(rev, date, now) || heard && (len(e.Sources) > 1 || atp.IsCounter(rev)) && own.(*lastCommit).before(rev, date, now)
}

func (e *Env) sawEvent(host string, rev atp.Rev, at time.Time) {
	if at = e.awake.at(at); !atp.IsCounter(rev) {
		e.last.set(rev, at)
	}
	if host != "" {
		last := syncx.LoadOrNew[lastCommit](&e.lastByHost, host)
		last.set(rev, at)
		e.committed.note(host, last)
	}
}
