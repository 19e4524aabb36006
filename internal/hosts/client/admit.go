package client

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/hosts/client/slots"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

// A request keeps a slot for this long while it waits for its permit, and waits as long if it finds no socket.
const slotPatience = 250 * time.Millisecond

// pools bound a node's requests, so that each finds a socket. A host must have answered
// within the last seconds to use those that loads depend on.
type pools struct {
	named     *slots.Pool // for the directory and the relays
	repairs   *slots.Pool // unless the host is known to hang
	answering *slots.Pool
	unproven  *slots.Pool

	share    int // the size of named
	warnings rate.Sometimes
}

func newPools(sockets int) *pools {
	sixth := max(1, sockets/guard.DialSockets/6)
	return &pools{
		named:     slots.New(sixth, [...]time.Duration{budget.LeastPatience, budget.LeastPatience, budget.LeastPatience}),
		repairs:   slots.New(sixth, [...]time.Duration{budget.HangTime, budget.HangTime, budget.HangTime}),
		answering: slots.New(2*sixth, [...]time.Duration{slowReply, slowReply, slowReply}),
		unproven:  slots.New(2*sixth, [...]time.Duration{slowReply, slowReply, 2 * slowReply}),
		share:     sixth, warnings: rate.Sometimes{Interval: time.Hour},
	}
}

// NamedSlots is how many requests may be under way at the servers that the operator has named.
func (cl *Client) NamedSlots() int { return cl.slots.share }

func (cl *Client) poolFor(host string, class priority.Class, health budget.Health) *slots.Pool {
	switch {
	case cl.cfg.Trusted[host] && host != cl.cfg.Seed:
		return cl.slots.named
	case class == priority.Repair && health != budget.Hanging:
		return cl.slots.repairs
	case health == budget.Answering:
		return cl.slots.answering
	}
	return cl.slots.unproven
}

// rank orders the requests that wait in one pool. A large host decides when a load ends, so it does not wait behind thousands of unproven ones.
func (cl *Client) rank(host string, health budget.Health) int {
	if cl.cfg.IsLarge(host) {
		return 0
	}
	return int(health)
}

func (cl *Client) warnOfFiles() {
	cl.slots.warnings.Do(func() {
		cl.cfg.Log.Warn("requests to hosts are waiting for open files; nothing is lost, but a higher ulimit -n would be faster")
	})
}

// admit gives c a permit and a slot. It waits long for neither with the other in
// hand: a permit would lapse, and a host that is paused would keep slots from the rest.
func (cl *Client) admit(ctx context.Context, c *Call, host string, route budget.Route) (err error) {
	for {
		if c.slot != nil {
			brief, cancel := context.WithTimeout(ctx, slotPatience)
			err := cl.renewPermits(brief, c, host, route)
			if cancel(); err == nil {
				return nil
			}
			c.GiveBack()
		}
		if err := cl.renewPermits(ctx, c, host, route); err != nil {
			return err
		}
		health := c.permit.Health
		pool := cl.poolFor(host, c.Class, health)
		if c.slot = pool.TryTake(host); c.slot != nil {
			return nil
		}
		if c.returnPermits(); pool != cl.slots.unproven {
			cl.warnOfFiles()
		}
		if c.slot, err = pool.Take(ctx, host, cl.rank(host, health)); err != nil {
			return err
		}
	}
}

func (cl *Client) renewPermit(ctx context.Context, c *Call, host string, route budget.Route) (err error) {
	for err == nil && (c.permit == nil || !c.permit.Covers(host, route)) {
		c.returnPermits()
		c.permit, err = cl.broker.Acquire(ctx, host, route, c.Class, c.patient && cl.cfg.Trusted[host])
	}
	return err
}

// GiveBack returns whatever c holds and has not used.
func (c *Call) GiveBack() {
	if c.returnPermits(); c.slot != nil {
		c.slot.Release()
		c.slot = nil
	}
}

// Reserve gives a call its permit before it is made. That may take long, and so may the wait for a slot at a host that has not replied
// lately, so that is taken too. The call must be made or given back before the permit's life is over.
func (cl *Client) Reserve(ctx context.Context, c *Call, host string, route budget.Route) (*permit.Permit, error) {
	err := cl.renewPermit(ctx, c, host, route)
	if err == nil && c.permit.Health != budget.Answering {
		err = cl.admit(ctx, c, host, route)
	}
	return c.permit, err
}
