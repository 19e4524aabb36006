package hosts

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/hosts/budget"
	"github.com/larkfeed/atmirror/internal/hosts/guard"
	"github.com/larkfeed/atmirror/internal/hosts/slots"
)

const (
	// A request keeps a slot for this long while it waits for its permit.
	slotPatience = 250 * time.Millisecond
	// A request that found no socket tries again after this.
	socketRetry = 200 * time.Millisecond
)

// pools bound a node's requests, so that each finds a socket. A host must have answered
// within the last seconds to use those that loads depend on.
type pools struct {
	named     *slots.Pool // for the directory and the relays
	repairs   *slots.Pool // unless the host is known to hang
	answering *slots.Pool
	unproven  *slots.Pool

	share    int64 // the size of named
	warnings rate.Sometimes
}

func newPools(sockets int) *pools {
	const s = time.Second
	sixth := max(1, sockets/guard.DialSockets/6)
	return &pools{
		named:     slots.New(sixth, [...]time.Duration{30 * s, 30 * s, 30 * s}),
		repairs:   slots.New(sixth, [...]time.Duration{budget.HangTime, budget.HangTime, budget.HangTime}),
		answering: slots.New(2*sixth, [...]time.Duration{5 * s, 5 * s, 5 * s}),
		unproven:  slots.New(2*sixth, [...]time.Duration{5 * s, 5 * s, 10 * s}),
		share:     int64(sixth), warnings: rate.Sometimes{Interval: time.Hour},
	}
}

// questions is how many may be at each of so many relays. Half of the named slots stay for their lists and the directory.
func (p *pools) questions(relays int) int64 {
	return min(max(1, p.share/2/int64(relays)), maxQuestions)
}

func (s *Service) poolFor(host string, class Class, health budget.Health) *slots.Pool {
	switch {
	case s.trusted[host] && host != s.cfg.Seed:
		return s.slots.named
	case class == Repair && health != budget.Hanging:
		return s.slots.repairs
	case health == budget.Answering:
		return s.slots.answering
	}
	return s.slots.unproven
}

// rank orders the requests that wait in one pool. A large host decides when a load ends, so it does not wait behind thousands of unproven ones.
func (s *Service) rank(host string, health budget.Health) int {
	if slices.ContainsFunc(s.relays, func(relay string) bool { return slices.Contains(s.Relay(relay).Large, host) }) {
		return 0
	}
	return int(health)
}

// addIfLarge takes one row of a relay's list of hosts.
func addIfLarge(large []string, endpoint string, accounts int64) []string {
	const leastAccounts, mostHosts = 10_000, 128
	if accounts < leastAccounts || len(large) >= mostHosts {
		return large
	}
	if name, err := Name(endpoint); err == nil {
		large = append(large, name)
	}
	return large
}

func (s *Service) warnOfFiles() {
	s.slots.warnings.Do(func() {
		s.log.Warn("requests to hosts are waiting for open files; nothing is lost, but a higher ulimit -n would be faster")
	})
}

// admit gives c a permit and a slot. It waits long for neither with the other in
// hand: a permit would lapse, and a host that is paused would keep slots from the rest.
func (s *Service) admit(ctx context.Context, c *call, host string, route budget.Route) (err error) {
	for {
		if c.slot != nil {
			brief, cancel := context.WithTimeout(ctx, slotPatience)
			err := s.renewPermits(brief, c, host, route)
			if cancel(); err == nil {
				return nil
			}
			c.giveBack()
		}
		if err := s.renewPermits(ctx, c, host, route); err != nil {
			return err
		}
		health := c.permit.Health
		pool := s.poolFor(host, c.class, health)
		if c.slot = pool.TryTake(host); c.slot != nil {
			return nil
		}
		if c.returnPermits(); pool != s.slots.unproven {
			s.warnOfFiles()
		}
		if c.slot, err = pool.Take(ctx, host, s.rank(host, health)); err != nil {
			return err
		}
	}
}

func (s *Service) renewPermit(ctx context.Context, c *call, host string, route budget.Route) (err error) {
	for err == nil && (c.permit == nil || !c.permit.Covers(host, route)) {
		c.returnPermits()
		c.permit, err = s.broker.Acquire(ctx, host, route, c.class, c.patient && s.trusted[host])
	}
	return err
}

// giveBack returns whatever c holds and has not used.
func (c *call) giveBack() {
	if c.returnPermits(); c.slot != nil {
		c.slot.Release()
		c.slot = nil
	}
}
