package shard

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// LagBounds are the upper bounds of the lag histogram's buckets.
var LagBounds = [...]time.Duration{
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond,
	5 * time.Second, 15 * time.Second, time.Minute,
}

// Stats counts what a node's leaders have done since it started.
type Stats struct {
	Commits, Rejected, Buffered atomic.Int64
	Loads, Repairs, Failures    atomic.Int64 // fetches by outcome
	Records, FetchedBytes       atomic.Int64 // in those that landed
	Lookups, Parks, Folds       atomic.Int64

	// Lag runs from a commit's arrival to its apply here. The last bucket has no bound.
	Lag      [len(LagBounds) + 1]atomic.Int64
	LagNanos atomic.Int64
}

func (s *Stats) observe(lag time.Duration) {
	i, _ := slices.BinarySearch(LagBounds[:], lag)
	s.Lag[i].Add(1)
	s.LagNanos.Add(int64(lag))
}

// lastCommit is the latest commit to have arrived from somewhere.
type lastCommit struct {
	rev atomic.Uint64
	at  atomic.Int64 // Unix nanoseconds, by clock.Steady
}

func (c *lastCommit) set(rev atp.Rev, at time.Time) {
	c.rev.Store(uint64(rev))
	c.at.Store(clock.Steady(at).UnixNano())
}

func (c *lastCommit) before(rev atp.Rev, date time.Time) bool {
	flowing := clock.Steady(time.Now()).Sub(time.Unix(0, c.at.Load())) < 15*time.Second // It outlasts a reconnect.
	return flowing && rev.Time().Sub(date) < 3*time.Minute &&
		atp.Rev(c.rev.Load()).Time().Before(rev.Time().Add(time.Second))
}

// LastEvent returns when this node last saw a commit from a host's repo.
func (e *Env) LastEvent(host string) time.Time {
	if last, ok := e.lastByHost.Load(host); ok {
		return time.Unix(0, last.(*lastCommit).at.Load())
	}
	return time.Time{}
}

// streamBefore reports whether commits are arriving that are no newer than rev.
// Then the stream is held up somewhere out of our sight, in the relay or on the
// way, and rev may be yet to come. Only hosts' clocks are compared, and a wrong
// one costs a fetch, or a wait that ends once the stream is quiet.
//
// Of several sources, the one that carries the host may be late while the others
// are not, so then the host's own commits count too.
func (e *Env) streamBefore(host string, rev atp.Rev) bool {
	own, heard := e.lastByHost.Load(host)
	date := e.Wall.Now()
	return e.last.before(rev, date) || heard && len(e.Sources) > 1 && own.(*lastCommit).before(rev, date)
}

func (e *Env) sawEvent(host string, rev atp.Rev, at time.Time) {
	e.last.set(rev, at)
	if host != "" {
		syncx.LoadOrNew[lastCommit](&e.lastByHost, host).set(rev, at)
	}
}
