package hosts

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/hosts/budget"
	"github.com/larkfeed/atmirror/internal/hosts/guard"
)

const (
	// A request keeps a slot for this long while it waits for its permit.
	slotPatience = 250 * time.Millisecond
	// A request that found no socket tries again after this.
	socketRetry = 200 * time.Millisecond
)

// slots bound a node's requests, so that each finds a socket. Hosts that hang
// can take all of one kind, so the kinds that others wait for have their own.
type slots struct {
	named   *semaphore.Weighted // for the directory and the relays
	repairs *semaphore.Weighted
	rest    *semaphore.Weighted

	share    int64 // the size of named
	warnings rate.Sometimes
}

func newSlots(sockets int) *slots {
	sixth := int64(max(1, sockets/guard.DialSockets/6))
	return &slots{
		named: semaphore.NewWeighted(sixth), repairs: semaphore.NewWeighted(sixth), rest: semaphore.NewWeighted(4 * sixth),
		share: sixth, warnings: rate.Sometimes{Interval: time.Hour},
	}
}

// questions is how many may be at each of so many relays. Half of the named slots stay for their lists and the directory.
func (s *slots) questions(relays int) int64 {
	return min(max(1, s.share/2/int64(relays)), maxQuestions)
}

func (s *Service) slotsFor(host string, class Class) *semaphore.Weighted {
	switch {
	case s.trusted[host] && host != s.cfg.Seed:
		return s.slots.named
	case class == Repair:
		return s.slots.repairs
	}
	return s.slots.rest
}

func (s *Service) warnOfFiles() {
	s.slots.warnings.Do(func() {
		s.log.Warn("requests to hosts are waiting for open files; nothing is lost, but a higher ulimit -n would be faster")
	})
}

// admit gives c a permit and a slot. It waits long for neither with the other in
// hand: a permit would lapse, and a host that is paused would keep slots from the rest.
func (s *Service) admit(ctx context.Context, c *call, host string, route budget.Route) (release func(), err error) {
	pool := s.slotsFor(host, c.class)
	release = sync.OnceFunc(func() { pool.Release(1) })
	for {
		if err := s.renewPermits(ctx, c, host, route); err != nil {
			return nil, err
		} else if pool.TryAcquire(1) {
			return release, nil
		}
		c.returnPermits()
		s.warnOfFiles()
		if pool.Acquire(ctx, 1) != nil {
			return nil, context.Cause(ctx)
		}
		brief, cancel := context.WithTimeout(ctx, slotPatience)
		err := s.renewPermits(brief, c, host, route)
		if cancel(); err == nil {
			return release, nil
		}
		pool.Release(1)
	}
}

func (s *Service) renewPermit(ctx context.Context, c *call, host string, route budget.Route) (err error) {
	for err == nil && (c.permit == nil || !c.permit.Covers(host, route)) {
		c.returnPermits()
		c.permit, err = s.broker.Acquire(ctx, host, route, c.class, c.patient)
	}
	return err
}

// slotBody gives its request's slot back once it has ended or is closed.
type slotBody struct {
	io.ReadCloser
	release func()
}

func (b slotBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.release()
	}
	return n, err
}

func (b slotBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}
