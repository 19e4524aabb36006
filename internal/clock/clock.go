// Package clock copes with a machine whose clock is wrong, or is set while the
// mirror runs.
//
// Waits are measured by the monotonic clock. The date matters only where it is
// compared with other people's, and there the servers that the operator named
// are witnesses to it.
package clock

import (
	"maps"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Tolerance is the error from which a clock counts as wrong.
const Tolerance = time.Minute

// forgetAfter is how long a server's word counts once another has spoken.
const forgetAfter = 2 * time.Hour

var origin = time.Now()

// Steady returns what t would read had the machine's clock not been set since
// the process began. Use it before taking a number of seconds from a time.
func Steady(t time.Time) time.Time { return origin.Add(t.Sub(origin)) }

// Wall tells the date. Its zero value is ready.
type Wall struct {
	// Machine stands in for the machine's clock, if set.
	Machine func() time.Time
	// Canvassing is set until every server has been asked. Meanwhile one alone cannot show the machine's clock to be wrong.
	Canvassing atomic.Bool

	mu        sync.Mutex
	witnesses map[string]witness
	span      atomic.Pointer[span]
}

// witness is the date that a server gave, and when.
type witness struct{ date, at time.Time }

func (w witness) dateAt(now time.Time) time.Time { return w.date.Add(now.Sub(w.at)) }

// span is the witnesses whose clocks are the furthest behind and ahead.
type span struct {
	earliest, latest witness
	heard, seconded  time.Time // when the last server spoke, and the last but one
}

// Observe takes the headers of a reply that has just come from a trusted server.
func (c *Wall) Observe(server string, h http.Header) {
	date, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		return
	}
	cached, _ := strconv.ParseUint(h.Get("Age"), 10, 31) // None is zero.
	now := time.Now()
	newest := witness{date.Add(time.Duration(cached) * time.Second), now}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.witnesses == nil {
		c.witnesses = map[string]witness{}
	}
	c.witnesses[server] = newest
	maps.DeleteFunc(c.witnesses, func(_ string, w witness) bool { return now.Sub(w.at) > forgetAfter })
	s := span{earliest: newest, latest: newest, heard: now}
	for name, w := range c.witnesses {
		if name != server && w.at.After(s.seconded) {
			s.seconded = w.at
		}
		if date := w.dateAt(now); date.Before(s.earliest.dateAt(now)) {
			s.earliest = w
		} else if date.After(s.latest.dateAt(now)) {
			s.latest = w
		}
	}
	c.span.Store(&s)
}

// believed returns the witnesses' word, or nil if there is none or it awaits a second.
func (c *Wall) believed() *span {
	s := c.span.Load()
	if s != nil && s.seconded.IsZero() && c.Canvassing.Load() {
		if now := time.Now(); c.machineAt(now).Sub(s.latest.dateAt(now)).Abs() > Tolerance {
			return nil
		}
	}
	return s
}

// Seconded returns since when two servers have given the date, or zero.
func (c *Wall) Seconded() time.Time {
	if s := c.span.Load(); s != nil {
		return s.seconded
	}
	return time.Time{}
}

// Heard returns when a server last gave the date, or zero.
func (c *Wall) Heard() time.Time {
	if s := c.believed(); s != nil {
		return s.heard
	}
	return time.Time{}
}

// Skew is how far the machine's clock is ahead of every witness or, if negative,
// behind them all. It is zero if they do not agree on which.
func (c *Wall) Skew() time.Duration {
	_, skew := c.read()
	return skew
}

// Now is the machine's date, put forward if every witness has a later one. It is
// never put back, so that a server whose clock is slow cannot make sound commits
// seem to be from the future.
func (c *Wall) Now() time.Time {
	date, skew := c.read()
	return date.Add(-min(skew, 0))
}

// Agreed is the machine's date, put forward or back if every witness says so.
func (c *Wall) Agreed() time.Time {
	date, skew := c.read()
	return date.Add(-skew)
}

// Fine is Agreed for dates that are put in order. A witness gives whole seconds, and late, so Agreed
// puts even a right clock back, by another amount after each reply. Fine passes over so small a skew.
func (c *Wall) Fine() time.Time {
	const blur = 2 * time.Second
	date, skew := c.read()
	if skew.Abs() < blur {
		return date
	}
	return date.Add(-skew)
}

// Witnessed is a date that has surely come: the machine's, put back if every witness says so. It is zero until one has spoken.
func (c *Wall) Witnessed() time.Time {
	if c.Heard().IsZero() {
		return time.Time{}
	}
	date, skew := c.read()
	return date.Add(-max(skew, 0))
}

func (c *Wall) read() (machine time.Time, skew time.Duration) {
	now := time.Now()
	machine = c.machineAt(now)
	if s := c.believed(); s != nil {
		skew = min(machine.Sub(s.earliest.dateAt(now)), 0) + max(machine.Sub(s.latest.dateAt(now)), 0)
	}
	return machine, skew
}

func (c *Wall) machineAt(now time.Time) time.Time {
	if c.Machine != nil {
		now = c.Machine()
	}
	return now.Round(0)
}
