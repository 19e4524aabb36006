package sim

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
)

// refusalKinds are the faults in which a server that is up turns requests away, whatever its limits say.
var refusalKinds = map[string]kind{
	"host-parked":      {host: func(n *Network, f *fault, h *Host) { h.faults.hold(n, f) }},
	"host-retry-after": {host: func(_ *Network, f *fault, h *Host) { h.faults.add(f) }},
	"account-429":      {repo: markAccount, defaultRepo: "idle"},
	"account-503":      {repo: markAccount, defaultRepo: "idle"},
	"name-relay":       {repo: markAccount, defaultRepo: "idle"},
}

func markAccount(n *Network, f *fault, a *account) { a.armed.hold(n, f) }

// markOf returns the fault of one of the kinds that is on a repo, or nil. index may be -1.
func (n *Network) markOf(index int, kinds ...string) *fault {
	if index < 0 || index >= firstJunk || n.existing(index) == nil {
		return nil
	}
	return n.account(index).armed.of(kinds...)
}

// endpoint is the host that a DID's document names.
func (n *Network) endpoint(index int, id identity) string {
	if f := n.markOf(index, "name-relay"); f != nil {
		f.fire(index)
		return n.RelayURL()
	}
	return n.hosts[id.host].URL
}

// RelayRequests returns the first relay's log.
func (n *Network) RelayRequests() []Request { return n.relays[0].gate.log.requests() }

// turnsAway answers a request that the host will not serve, and reports whether it did.
func (h *Host) turnsAway(x *exchange, endpoint string, index int) bool {
	if h.Group.NeedsContact && !strings.Contains(x.request.UserAgent(), "@") {
		x.fail(http.StatusForbidden, "Forbidden", "Put a contact address in your User-Agent")
		return true
	}
	h.mu.Lock()
	f := h.faults.of("host-parked", "host-retry-after")
	if f.name() == "host-retry-after" {
		h.faults.remove(f)
	}
	h.mu.Unlock()
	if f == nil && endpoint == "getRepo" {
		f = h.net.markOf(index, "account-429", "account-503")
	}
	if f == nil {
		return false
	}
	f.fire(index)
	clear(x.Header())
	switch f.Kind {
	case "host-parked":
		fmt.Fprint(x, "<html><body>This domain is for sale.</body></html>")
	case "account-503":
		x.failAsProxy()
	case "host-retry-after":
		x.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(f.For.D().Seconds()))))
		fallthrough
	default:
		h.net.stats.refused.Add(1)
		x.WriteHeader(http.StatusTooManyRequests)
	}
	return true
}
