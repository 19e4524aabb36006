package client

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
)

// Anybody can point many names at one server. So a name whose count shows requests that its own budget did not allow
// needs a second permit, from a budget that it shares with the other such names of its server.
//
// An address alone does not do: unrelated hosts share those of a proxy, and one could pause the rest.

// serverPrefix begins the name of a server's budget, and no host's.
const serverPrefix = "server "

// IsServer reports whether a budget's name is a server's.
func IsServer(name string) bool { return strings.HasPrefix(name, serverPrefix) }

// serverOf names the other end of a connection by its address and its certificate.
func serverOf(conn net.Conn) string {
	name := serverPrefix + conn.RemoteAddr().String()
	if secure, ok := conn.(*tls.Conn); ok {
		if certs := secure.ConnectionState().PeerCertificates; len(certs) > 0 {
			name += fmt.Sprintf(" %.8x", sha256.Sum256(certs[0].Raw))
		}
	}
	return name
}

// renewPermits gives c its host's permit, and its server's if it needs one. It waits long for neither with the other in hand.
func (cl *Client) renewPermits(ctx context.Context, c *Call, host string, route budget.Route) error {
	for {
		if err := cl.renewPermit(ctx, c, host, route); err != nil || !c.permit.CountIsShared {
			return err
		}
		server, known := cl.servers.Get(host)
		// A permit in hand will do, or a name that goes round several addresses would keep trading it in.
		if !known || c.shared != nil && c.shared.Life() > 0 {
			return nil
		}
		c.returnPermits()
		shared, err := cl.broker.Acquire(ctx, server, route, c.Class, true)
		if err != nil {
			return err
		}
		brief, cancel := context.WithTimeout(ctx, shared.Life())
		err = cl.renewPermit(brief, c, host, route)
		if cancel(); err != nil {
			shared.Return() // An error that lasts comes again in the next round.
		} else {
			c.shared = shared
		}
	}
}

// report says how c's request was answered. A server's budget hears of no failure, which may be one name's alone.
// finish must be called once the request has ended.
func (c *Call) report(outcome budget.Outcome, headers budget.Headers, took time.Duration) (finish func(budget.Finish)) {
	own, shared := c.permit, c.shared
	c.permit, c.shared, c.Outcome = nil, nil, outcome
	own.Report(outcome, headers, took)
	if shared == nil {
		return own.Finish
	}
	if shared.Subject = own.Subject; outcome.IsFailure() {
		outcome = budget.Abandoned
	}
	shared.Report(outcome, headers, took)
	return func(f budget.Finish) {
		if own.Finish(f); f.Outcome.IsFailure() {
			f = budget.Finish{}
		}
		shared.Finish(f)
	}
}

func (c *Call) returnPermits() {
	for _, p := range [...]*permit.Permit{c.permit, c.shared} {
		if p != nil {
			p.Return()
		}
	}
	c.permit, c.shared = nil, nil
}
