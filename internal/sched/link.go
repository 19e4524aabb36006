package sched

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// quietAfter is the time without commits after which there is nothing to yield to.
	quietAfter = time.Second
	// ageSamples are needed for a median. A slower stream takes little of the link.
	ageSamples = 16
	// The usual age of a source's commits is the lowest of about so long. No absolute target will do, since clocks differ.
	ageMemory = 2 * time.Minute
	// ageRise is more than a relay's own delay varies by.
	ageRise = 75 * time.Millisecond
	// A median steers for riseLasts. The operator is told of it for delayLasts, since a throttled stream takes seconds to give one.
	riseLasts, delayLasts = 500 * time.Millisecond, 20 * time.Second
	// A revision that seems so old is a counter.
	undated = 20 * 365 * 24 * time.Hour
	// linkBurst is the most bytes that are asked for at once.
	linkBurst = 256 << 10
)

// linkFloors has the bytes a second that a class always gets. Reads and repairs are never slowed.
var linkFloors = map[Class]float64{Rebuild: 64 << 20, Load: 8 << 20}

// link slows downloads and snapshots while the stream arrives later than usual. Its frames then
// wait in a router's queue, behind those bytes, where the node can see them only by their age.
type link struct {
	arrivedAt atomic.Pointer[time.Time]
	buckets   map[Class]*bucket

	mu        sync.Mutex
	sources   map[string]*source
	steeredAt time.Time
}

type bucket struct {
	front   chan struct{} // held by the first in line, so that only one waits at an outdated rate
	limiter *rate.Limiter
	passed  atomic.Int64
}

type source struct {
	// fresh has the ages of commits that somebody waits for, and all also those that another source has brought before.
	fresh, all median
	usual      lowest // of fresh
}

type median struct {
	samples   []time.Duration
	since, at time.Time // of the first sample, and of the value
	value     time.Duration
}

// add reports whether there is a new value. Samples that are too few to give one within lasts are dropped.
func (m *median) add(sample time.Duration, now time.Time, lasts time.Duration) bool {
	if len(m.samples) == 0 || len(m.samples) < ageSamples && now.Sub(m.since) > lasts {
		m.samples, m.since = m.samples[:0], now
	}
	if m.samples = append(m.samples, sample); len(m.samples) < ageSamples || now.Sub(m.at) < period {
		return false
	}
	slices.Sort(m.samples)
	m.samples, m.value, m.at = m.samples[:0], m.samples[len(m.samples)/2], now
	return true
}

// lowest is the lowest sample in this stretch of memory and the last.
type lowest struct {
	memory      time.Duration
	now, before time.Duration
	since       time.Time
}

func (l *lowest) add(sample time.Duration, now time.Time) {
	if l.since.IsZero() {
		l.now = sample
	}
	if now.Sub(l.since) > l.memory {
		l.now, l.before, l.since = sample, l.now, now
	}
	l.now = min(l.now, sample)
}

func (l *lowest) value() time.Duration { return min(l.now, l.before) }

func (s *source) late(now time.Time) bool {
	return now.Sub(s.fresh.at) < riseLasts && s.fresh.value-s.usual.value() > ageRise
}

func newLink() *link {
	l := &link{sources: map[string]*source{}, buckets: map[Class]*bucket{}}
	for c := range linkFloors {
		l.buckets[c] = &bucket{front: make(chan struct{}, 1), limiter: rate.NewLimiter(rate.Inf, linkBurst)}
	}
	return l
}

// flowing reports whether there are live commits to yield to.
func (l *link) flowing(now time.Time) bool { return l.arrivedWithin(quietAfter, now) }

func (l *link) arrivedWithin(d time.Duration, now time.Time) bool {
	at := l.arrivedAt.Load()
	return at != nil && now.Sub(*at) < d
}

// Applied tells of a commit that another node has taken from the stream. A node that leads nothing sees no others.
func (s *Scheduler) Applied() {
	if s != nil {
		s.link.arrivedAt.Store(new(time.Now()))
	}
}

// Arrived takes the age of a commit that has just come in from a source, by its host's clock.
// It is fresh unless another source may have brought it before.
func (s *Scheduler) Arrived(from string, age time.Duration, fresh bool) {
	if s == nil {
		return
	}
	l, now := s.link, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	src := l.sources[from]
	if src == nil {
		src = &source{usual: lowest{memory: ageMemory}}
		l.sources[from] = src
	}
	if age < undated {
		if src.all.add(age, now, delayLasts); fresh && src.fresh.add(age, now, riseLasts) {
			src.usual.add(src.fresh.value, now)
		}
	}
	if elapsed := now.Sub(l.steeredAt); elapsed >= period {
		l.steeredAt = now
		l.arrivedAt.Store(new(now))
		if l.steerLocked(elapsed, now) {
			s.notePause("the stream is arriving late")
		}
	}
}

func (l *link) steerLocked(elapsed time.Duration, now time.Time) (slowsLoads bool) {
	late := false
	for _, src := range l.sources {
		late = late || src.late(now)
	}
	for c, b := range l.buckets {
		used, limit := float64(b.passed.Swap(0))/elapsed.Seconds(), float64(b.limiter.Limit())
		if late {
			slowsLoads = slowsLoads || c == Load && used > 0
			limit = max(linkFloors[c], min(limit, 1.1*used)*0.8)
		} else if limit = limit * 1.15; limit > 1<<40 {
			limit = float64(rate.Inf)
		}
		b.limiter.SetLimitAt(now, rate.Limit(limit))
	}
	return slowsLoads
}

// StreamDelays has the median age of each source's commits as they arrive, if it brings about one a second or more.
func (s *Scheduler) StreamDelays() map[string]time.Duration {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	delays := map[string]time.Duration{}
	for name, src := range s.link.sources {
		if time.Since(src.all.at) < delayLasts {
			delays[name] = src.all.value
		}
	}
	return delays
}

// Transfer is Step for work that has just sent or received so many bytes.
func Transfer(ctx context.Context, n int) error {
	if t := taskOf(ctx); t != nil && t.link.flowing(time.Now()) {
		if b := t.link.buckets[t.classNow()]; b != nil {
			if err := b.pass(ctx, n); err != nil {
				return err
			}
		}
	}
	return Step(ctx)
}

func (b *bucket) pass(ctx context.Context, n int) error {
	if b.limiter.Limit() == rate.Inf {
		b.passed.Add(int64(n))
		return nil
	}
	defer Idled(ctx, time.Now())
	select {
	case b.front <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-b.front }()
	for ; n > 0; n -= linkBurst {
		if err := b.limiter.WaitN(ctx, min(n, linkBurst)); err != nil {
			return err
		}
		b.passed.Add(int64(min(n, linkBurst)))
	}
	return nil
}

// Download has each read of body followed by Transfer. TCP then holds back the sender.
func Download(ctx context.Context, body io.Reader) io.Reader { return download{ctx, body} }

type download struct {
	ctx  context.Context
	body io.Reader
}

func (d download) Read(b []byte) (int, error) {
	began := time.Now()
	n, err := d.body.Read(b[:min(len(b), linkBurst)])
	if Idled(d.ctx, began); err != nil {
		return n, err
	}
	return n, Transfer(d.ctx, n)
}
