package staleness

import (
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// FlowLasts is for how long one new event shows that the network is being heard.
const FlowLasts = 15 * time.Second

const (
	// A Cover judges by the last one or two stretches. Its verdict outlasts that on a relay's delay.
	coverStretch, coverLasts = 10 * time.Second, 40 * time.Second
	// maxCovering bounds the table of hosts.
	maxCovering = 1 << 16
)

// Cover tells whether hosts' own streams make up for late relays. The zero value is ready.
//
// It asks of each late commit from a relay whether the host had brought it. The share of late
// ones among all that are applied would not do: it shrinks as a throttled relay gets worse.
type Cover struct {
	mu           sync.Mutex
	hosts        map[string]ownStream
	last, before stretch
	heardAt      time.Time // when a host's stream last brought a commit on time
}

// ownStream is the newest commit from a host's stream, and the age at which its latest came.
type ownStream struct {
	newest atp.Rev
	age    time.Duration
}

type stretch struct {
	began         time.Time
	late, covered int
	age           time.Duration // the highest, of the streams that covered
}

// FromHost takes a sound commit from a host's own stream.
func (c *Cover) FromHost(host string, rev atp.Rev, age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	undated := atp.IsCounter(rev)
	if undated || age <= Promised { // A stream may replay from long ago.
		c.heardAt = time.Now()
	}
	if undated {
		return
	}
	if c.hosts == nil {
		c.hosts = map[string]ownStream{}
	}
	if own, has := c.hosts[host]; has || len(c.hosts) < maxCovering {
		c.hosts[host] = ownStream{max(own.newest, rev), age}
	}
}

// HostsSilent reports whether no host's own stream has brought a commit on time for [FlowLasts].
func (c *Cover) HostsSilent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.heardAt) >= FlowLasts
}

// FromRelay takes a commit from a relay. held says that its repo had it already.
func (c *Cover) FromRelay(host string, rev atp.Rev, age time.Duration, held bool, now time.Time) {
	if atp.IsCounter(rev) || age <= Promised && !held {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.hosts[host]
	if age <= Promised {
		if rev >= own.newest { // The relays have caught up with its stream.
			delete(c.hosts, host)
		}
		return
	}
	if since := now.Sub(c.last.began); since >= 2*coverStretch {
		c.last, c.before = stretch{began: now}, stretch{}
	} else if since >= coverStretch {
		c.last, c.before = stretch{began: now}, c.last
	}
	if c.last.late++; held && rev <= own.newest && own.age <= Promised {
		c.last.covered, c.last.age = c.last.covered+1, max(c.last.age, own.age)
	}
}

// Delay returns how old commits are when hosts' own streams bring them, if
// those were on time with all but 1% of what the relays have lately been late with.
func (c *Cover) Delay(now time.Time) (age time.Duration, covers bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	late, covered := c.last.late+c.before.late, c.last.covered+c.before.covered
	return max(c.last.age, c.before.age), now.Sub(c.last.began) < coverLasts && 100*(late-covered) <= late
}
