// Package client makes one request to somebody else's server, and reads its reply.
//
// It follows redirects, waits out a 429, and takes a permit from the limiter for each hop. It keeps nothing that must outlast the node.
//
//	guard  which addresses may be dialled, within how many sockets
//	slots  how many requests a node has under way, and when each is given up
package client

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
)

// maxRemembered is of how many subjects, and of how many names, a node remembers anything.
const maxRemembered = 1 << 16

// Config describes the outside world.
type Config struct {
	// Trusted holds the Names of the servers that the operator named. They are exempt from the guard.
	Trusted map[string]bool
	// Logins holds the Basic credentials of those that need them.
	Logins map[string]*url.Userinfo
	// OnTrustedReply, if set, is shown the headers of each of their replies.
	OnTrustedReply func(host string, h http.Header)
	Seed, Contact  string

	// Joined waits until this node can reach the hosts' owners. It reports false if ctx has ended.
	Joined func(ctx context.Context) bool
	// IsLarge says that a host decides when a load ends.
	IsLarge func(host string) bool
	Log     *slog.Logger
}

// Client is one node's way to other servers.
type Client struct {
	cfg    Config
	guard  *guard.Client
	broker *permit.Broker
	slots  *pools

	seedFailed atomic.Pointer[time.Time]      // when its run of failures began
	refused    *lru.Cache[subject, time.Time] // until when each must not be asked for
	outwaited  *lru.Cache[subject, timeouts]
	servers    *lru.Cache[string, string] // by host, where its last request went
}

// New returns a client whose requests go through a guard that has so many sockets.
func New(cfg Config, through *guard.Client, sockets int, broker *permit.Broker) *Client {
	cl := &Client{cfg: cfg, guard: through, broker: broker, slots: newPools(sockets)}
	cl.refused, _ = lru.New[subject, time.Time](maxRemembered) // It fails only for a size of 0.
	cl.outwaited, _ = lru.New[subject, timeouts](maxRemembered)
	cl.servers, _ = lru.New[string, string](maxRemembered)
	return cl
}
