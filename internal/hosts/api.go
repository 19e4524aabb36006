package hosts

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/machine"
)

// Class says how urgent a request to a host is. A lower class is more urgent.
type Class = priority.Class

// The classes, most urgent first.
const (
	Repair     = priority.Repair
	Hot        = priority.Hot
	Busy       = priority.Busy
	Backfill   = priority.Backfill
	NumClasses = priority.NumClasses
)

// Config describes the outside world. Every node should have the same one.
type Config struct {
	// Relays are the URLs of the stream's sources. Each is asked for its hosts,
	// and one that has no such list is taken to be a host itself.
	Relays []string
	// AreHosts holds the Names of those that the operator says are only hosts.
	AreHosts []string
	// Trusted are further URLs that the operator named, such as the directory's.
	// They and the relays are budgeted like any host, but exempt from the guard.
	Trusted []string
	// Logins holds the Basic credentials of trusted hosts that need them, by Name.
	Logins map[string]*url.Userinfo
	// AllowNet holds the addresses that may be reached even though they are
	// private, over plain HTTP and on any port.
	AllowNet []netip.Prefix
	// Discover turns on the search for hosts and the listing of their repos.
	Discover bool
	// Chosen, in place of Discover, has a host listed if that takes fewer requests than asking about each of its chosen repos.
	Chosen bool
	// Signal, with Chosen, is a collection whose repos are chosen. Signalled is given those that a relay lists, and returns once that is durable.
	Signal    string
	Signalled func(ctx context.Context, dids []string) error
	// IgnoreBans has the hosts that relays ban mirrored like any other.
	IgnoreBans bool
	// Relayed takes a page of a relay's listing to the repos' shards, and returns once its
	// effect is durable. covers says that the listing is known to show inactive accounts.
	// gaps is RelayState.Gaps from before the page was asked for.
	// With no rows, it returns once every shard is following the stream.
	Relayed func(ctx context.Context, relay string, rows []Listed, covers bool, gaps uint64) error
	// Raised reports whether the cluster has version.Seventh. Without it, it has.
	Raised func() bool
	// HostsOf looks up the host that a DID names, and all that it has named if it has a log.
	HostsOf func(ctx context.Context, did string) (now string, history []string, err error)
	// LocalRows visits what Shard.Save has stored in this node's replica of a shard, if it has one.
	LocalRows func(shard int, fn func(key string, value []byte)) error
	// AsDeputy, if set, runs for as long as this node lists the hosts of a shard that has no leader.
	AsDeputy func(ctx context.Context, shard int)
	// Limits are those that the operator has set. They must pass CheckLimits.
	Limits []string
	// Contact is the operator's, for the User-Agent.
	Contact string
	// Seed is the Name of the mirror that first fetches go to, if any. It is listed only once.
	Seed string
	// OnTrustedReply, if set, is shown the headers of each reply from a trusted host.
	OnTrustedReply func(host string, h http.Header)
	// Sockets is how many may be open. It defaults to the process's share for hosts.
	Sockets int
	// Net is the real network if nil.
	Net machine.Network
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// lists reports whether any host is listed.
func (c *Config) lists() bool { return c.Discover || c.Chosen }

func (s *Service) hasSeventh() bool { return s.cfg.Raised == nil || s.cfg.Raised() }

// Shard is a shard that this node leads.
type Shard interface {
	// Confirm returns nil if this node still led the shard at some moment
	// during the call.
	Confirm(ctx context.Context) error
	// Rows visits the rows that Save has stored in this shard, under any leader.
	Rows(fn func(key string, value []byte)) error
	// Save returns once the rows are committed. A nil value deletes its row.
	Save(ctx context.Context, rows map[string][]byte) error

	// Keys says how far the directory's export has come.
	Keys() KeySupply

	// WantedHosts visits each host and class that has a wanted repo.
	WantedHosts(fn func(host string, c Class)) error
	// Wanted returns up to n wanted DIDs that follow after in a fixed order;
	// "" is the start. Fewer than n means the end. A DID stays wanted until
	// Work has moved it.
	Wanted(host string, c Class, after string, n int) ([]string, error)
	// Work does what the repo needs and returns once the outcome is applied.
	// It blocks after the download while backfill must yield. It can be called
	// for a repo that is no longer wanted, but never twice at once for one host
	// and DID. A repo that it leaves wanted needs a new Notify.
	Work(ctx context.Context, host, did string, t *Turn)
}

// Mirror takes what listings find to the repos' shards.
type Mirror = sweep.Mirror

// Listed is one row of a host's listing.
type Listed = sweep.Listed

// What callers need of package client.
type (
	RepoStatus = client.RepoStatus
	RepoError  = client.RepoError
	HTTPError  = client.HTTPError
)

// Likewise.
var (
	ErrRefused   = client.ErrRefused
	Name         = client.Name
	CheckContact = client.CheckContact
	IsNoMethod   = client.IsNoMethod
	PauseAskedBy = client.PauseAskedBy
)

// ErrNoAnswer means that a server has nothing of its own to say about an account.
// It lacks the method, or redirects to another server.
var ErrNoAnswer = errors.New("the server gives no answer of its own")

// ErrUnknownHost means that the mirror does not list the host.
var ErrUnknownHost = errors.New("not a host that this mirror lists")

// HostStatus is one host on the status page.
type HostStatus struct {
	Host string `json:"host"`
	// State is "listing", "loading", "sweeping", "idle", "paused", "unreachable" or "banned".
	State string `json:"state"`
	// Error is why the host is unreachable.
	Error string `json:"error,omitempty"`

	// Repos is the length of the listing, as far as it has been read.
	Repos int64 `json:"repos"`
	// Fetches counts requests for exports. A failover can lose the last few.
	Fetches int64 `json:"fetches"`
	// Refused counts 429 replies since the present owner took over.
	Refused int64 `json:"refused"`
	// FetchRate and ListRate are the allowances in requests a second; zero
	// while no limit is known. With SharedLimit they are one and the same.
	FetchRate   float64 `json:"fetch_rate"`
	ListRate    float64 `json:"list_rate"`
	SharedLimit bool    `json:"shared_limit"`
	// PausedSeconds is how much longer the host will be left alone.
	PausedSeconds float64 `json:"paused_s,omitempty"`
	// FinishSeconds is the least time that the rest of the first load needs. An unreachable host has none.
	FinishSeconds float64 `json:"finish_s,omitempty"`

	// LastSweep is when the latest complete listing began.
	LastSweep time.Time `json:"last_sweep,omitzero"`
	// SweepSeconds is how long listings have lately taken, and QuietSweepSeconds
	// how long one takes at full speed, as it has once the stream is quiet.
	SweepSeconds      float64 `json:"sweep_s"`
	QuietSweepSeconds float64 `json:"quiet_sweep_s"`
	// Warning says so if the latter rules out convergence within ten minutes.
	Warning string `json:"warning,omitempty"`
}

// Query selects hosts for the status page.
type Query struct {
	Host  string // only this one, if set
	Limit int    // at most this many, the largest first; zero means all
	// Unreachable selects only those hosts, and in order of name, starting after After.
	Unreachable bool
	After       string
	// OnlyListing lets a leader that has yet to take up its hosts answer with nothing but that total. An earlier release ignores it.
	OnlyListing bool `cbor:",omitempty"`
}

// Summary answers a Query. Its totals cover every host, listed or not.
type Summary struct {
	// Unread counts the hosts of [sweep.Saved.Unread], and UnreadRelays the relays whose hosts are not all known.
	Unread       int `json:"-" cbor:",omitempty"`
	UnreadRelays int `json:"-" cbor:",omitempty"`

	Total       int `json:"total"`
	Listing     int `json:"listing"` // first listing not finished, and not failing
	Unreachable int `json:"unreachable"`
	TooSlow     int `json:"too_slow"` // hosts with a Warning

	// Stranded is about how many listed repos of the unreachable hosts have not been fetched.
	Stranded int64 `json:"stranded"`
	// Slowest is the host with the latest finish, if any has one.
	Slowest *HostStatus `json:"slowest,omitempty"`

	Repos int64        `json:"repos"`
	Hosts []HostStatus `json:"hosts"`
}
