package pace

import (
	"slices"
	"time"
)

// Downloads share the network with the stream, and hundreds of connections take
// more of it than one. The frames then wait where the node's own lag cannot see
// them. What shows is their age on arrival. That is measured by the hosts'
// clocks, so only the median counts, and only its rise above its recent low.

const (
	transitEvery  = 200 * time.Millisecond
	transitTarget = 150 * time.Millisecond
	transitMemory = 2 * time.Minute
)

// recentLow is the lowest value of this period and the one before.
type recentLow struct {
	now, before time.Duration
	since       time.Time
}

func (r *recentLow) add(d time.Duration, at time.Time, period time.Duration) (low time.Duration) {
	if r.since.IsZero() {
		r.now = d
	}
	if at.Sub(r.since) > period {
		r.now, r.before, r.since = d, r.now, at
	}
	r.now = min(r.now, d)
	return min(r.now, r.before)
}

// transit samples the age of arriving commits.
type transit struct {
	ages   []time.Duration
	since  time.Time
	low    recentLow
	late   int           // samples that were
	lateBy time.Duration // as of since
}

// add returns, every so often, how much later than usual commits are arriving.
func (t *transit) add(age time.Duration, now time.Time) (late time.Duration) {
	// A slow stream gives too few samples to trust, and takes little of the network.
	if t.ages = append(t.ages, age); now.Sub(t.since) < transitEvery {
		return 0
	}
	if len(t.ages) >= 16 {
		slices.Sort(t.ages)
		median := t.ages[len(t.ages)/2]
		late = median - t.low.add(median, now, transitMemory)
	}
	t.ages, t.since, t.lateBy = t.ages[:0], now, late
	return late
}

// Arrived takes the age of a commit that has just come in. The relay itself may
// be what is late, so backfill gets a moment every five seconds whatever happens.
func (p *Pacer) Arrived(age time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.transit.add(age, now) > transitTarget {
		p.brakeLocked(now)
		if p.transit.late++; p.transit.late%25 != 0 {
			p.pauseLocked(now.Add(transitEvery*5/4), "the stream is arriving late")
		}
	}
}

// StreamLate says how much later than usual commits are reaching this node, or 0 if too few are to tell.
func (p *Pacer) StreamLate(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.transit.since) > 5*transitEvery {
		return 0
	}
	return p.transit.lateBy
}
