package hosts

import (
	"context"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// What package hoststream needs of a host's owner.

const (
	hostStatusPath = "/xrpc/com.atproto.sync.getHostStatus"
	// hostStatusWait is how long a relay may take to say that it bans a host.
	hostStatusWait = time.Second
	// unlistedRepos stands in for the size of a host that is not listed, since few of its repos are chosen.
	unlistedRepos = 100_000
)

// Streamable reports whether a host of this node's may have its own stream read, and how many repos it has.
func (s *Service) Streamable(host string) (repos int64, ok bool) {
	o := s.ownerOrDeputy(s.cluster.ShardOf(host))
	if o == nil || !s.mayList(host) || host == s.cfg.Seed || slices.Contains(s.relays, host) {
		return 0, false
	}
	o.mu.Lock()
	h := o.known[host]
	o.mu.Unlock()
	if h == nil {
		return 0, false
	} else if status := h.Status(); !status.Polled {
		return status.Repos, true
	}
	return unlistedRepos, true
}

// StreamableHosts returns this node's hosts that are likely to have commits: those that answer, have accounts, and are vouched for.
func (s *Service) StreamableHosts() (names []string) {
	for shard := range s.cluster.Shards() {
		o := s.ownerOrDeputy(shard)
		if o == nil {
			continue
		}
		for name, h := range o.hosts() {
			if status := h.Status(); h.Worth() == sweep.Vouched && status.Err == nil && (status.Active > 0 || status.Polled) {
				names = append(names, name)
			}
		}
	}
	return names
}

// JustBanned asks the relays whether they ban a host. A ban stops its commits at once, but their lists are read only now and then.
func (s *Service) JustBanned(ctx context.Context, host string) bool {
	ctx, cancel := context.WithTimeout(ctx, hostStatusWait)
	defer cancel()
	_, hostname, _ := strings.Cut(host, "://")
	return !s.cfg.IgnoreBans && slices.Contains(syncx.Together(s.relays, func(relay string) bool {
		reply, err := s.QueryJSON(ctx, &client.Call{URL: relay + hostStatusPath + "?hostname=" + url.QueryEscape(hostname), Class: Repair})
		return err == nil && reply.Get("status").Str == "banned"
	}), true)
}
