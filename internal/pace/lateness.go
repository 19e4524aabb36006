package pace

import (
	"cmp"
	"slices"
	"time"
)

const (
	// period is how often lateness is judged.
	period = 100 * time.Millisecond
	// A lateness holds for this long, unless it is judged again.
	latenessLasts = 500 * time.Millisecond
	// The stream's delay, which the operator is told, needs no quick verdict. A throttled stream takes seconds to give one.
	delayLasts = 20 * time.Second
	// A revision that seems so old is a counter.
	undated = 20 * 365 * 24 * time.Hour
	// The usual lag and the usual age are the lowest of about so long.
	lagMemory = 15 * time.Second
	ageMemory = 2 * time.Minute
	// ageSamples are needed for a median. A slower stream takes little of the network.
	ageSamples = 16
	// ageNoise is what a relay's own delay may vary by.
	ageNoise = 50 * time.Millisecond
)

// Lateness is how much later than usual live commits are. A slow disk, a distant replica or a wrong
// clock makes even the best of them late, and holding other work back would not change that.
type Lateness struct {
	// OnTheWay is the rise in the median age of the latest source's commits as they arrive. Downloads share the network
	// with the stream, and frames then wait where the node's own lag cannot see them.
	OnTheWay time.Duration
	// OnTheNode is the rise in the time from a commit's arrival until it is applied, for nine entries in ten.
	OnTheNode time.Duration
}

// total leaves out what a relay may cause by itself.
func (l Lateness) total() time.Duration { return l.OnTheNode + max(0, l.OnTheWay-ageNoise) }

// gauge follows a quantile of some samples, and its rise above its recent low.
type gauge struct {
	quantile float64
	least    int // samples
	memory   time.Duration
	lasts    time.Duration // for samples and for their verdict; zero means latenessLasts

	samples []time.Duration
	since   time.Time // of the first of them
	value   time.Duration
	rise    time.Duration
	roseAt  time.Time

	low, lowBefore time.Duration // of this stretch of memory, and of the last
	lowSince       time.Time
}

func (g *gauge) add(sample time.Duration, now time.Time) {
	if len(g.samples) == 0 || len(g.samples) < g.least && now.Sub(g.since) > cmp.Or(g.lasts, latenessLasts) {
		g.samples, g.since = g.samples[:0], now
	}
	g.samples = append(g.samples, sample)
}

// judge uses up the samples, if there are enough.
func (g *gauge) judge(now time.Time) {
	if len(g.samples) < g.least {
		return
	}
	slices.Sort(g.samples)
	value := g.samples[int(g.quantile*float64(len(g.samples)))]
	if g.lowSince.IsZero() {
		g.low = value
	}
	if now.Sub(g.lowSince) > g.memory {
		g.low, g.lowBefore, g.lowSince = value, g.low, now
	}
	g.low = min(g.low, value)
	g.samples, g.value, g.rise, g.roseAt = g.samples[:0], value, value-min(g.low, g.lowBefore), now
}

func (g *gauge) read(now time.Time) time.Duration {
	if now.Sub(g.roseAt) >= cmp.Or(g.lasts, latenessLasts) {
		return 0
	}
	return g.rise
}

// Observe takes the lag of the newest commit in an entry that has been applied.
func (p *Pacer) Observe(lag time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lag.add(lag, now)
	p.judgeLocked(now)
}

// Arrived takes the age of a commit that has just come in from a source, by its host's clock.
func (p *Pacer) Arrived(source string, age time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteDelayLocked(source, age, now)
	p.ages[source].add(age, now)
	p.judgeLocked(now)
}

// Repeated is Arrived for a commit that another source may have brought before. Nobody waits for that, so it holds no work back.
func (p *Pacer) Repeated(source string, age time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteDelayLocked(source, age, now)
	p.judgeLocked(now)
}

func (p *Pacer) noteDelayLocked(source string, age time.Duration, now time.Time) {
	if p.ages[source] == nil {
		p.ages[source] = &gauge{quantile: 0.5, least: ageSamples, memory: ageMemory}
		p.delays[source] = &gauge{quantile: 0.5, least: ageSamples, memory: ageMemory, lasts: delayLasts}
	}
	if age < undated {
		p.delays[source].add(age, now)
	}
}

func (p *Pacer) judgeLocked(now time.Time) {
	if elapsed := now.Sub(p.judgedAt); elapsed >= period {
		p.judgedAt = now
		p.lag.judge(now)
		for source, age := range p.ages {
			age.judge(now)
			p.delays[source].judge(now)
		}
		if p.lag.roseAt.Equal(now) && p.lag.rise > overloadLateness {
			p.overloadedAt = now
		}
		p.adjustLocked(p.latenessLocked(now), elapsed, now)
	}
}

// Behind says that a shard is working through old frames, which the lag since their arrival does not show.
func (p *Pacer) Behind(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.behindAt = now
}

func (p *Pacer) latenessLocked(now time.Time) Lateness {
	l := Lateness{OnTheNode: p.lag.read(now)}
	for _, age := range p.ages {
		l.OnTheWay = max(l.OnTheWay, age.read(now))
	}
	return l
}

// Lateness is as of the last tenth of a second. It is zero while too few commits come to tell.
func (p *Pacer) Lateness() Lateness {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.latenessLocked(time.Now())
}

// StreamDelays has the median age of each source's commits as they arrive, if it brings about one a second or more.
// Unlike [Lateness], it never takes a lasting delay for the usual one.
func (p *Pacer) StreamDelays() map[string]time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	delays := map[string]time.Duration{}
	for source, g := range p.delays {
		if time.Since(g.roseAt) < delayLasts {
			delays[source] = g.value
		}
	}
	return delays
}
