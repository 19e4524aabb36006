package hosts

import (
	"context"
	"errors"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	announceInterval = 100 * time.Millisecond
	announceTimeout  = 2 * time.Second
	// After this long a host is announced again if it comes up, since it may have lost its place in a full table.
	repeatAfter = 5 * time.Minute

	// A relay is asked for its hosts again after a wait that doubles between these.
	firstDiscovery = 2 * time.Second
	maxDiscovery   = time.Minute
	maxBansOnly    = 5 * time.Minute // in a mirror that seeks no hosts
	maxBanned      = 10_000          // of one relay; the largest bans 71
	maxHostPages   = 2 * MaxHosts / 200
)

// tie is why a host is wanted, the weakest reason first.
type tie uint8

const (
	named   tie = iota // by a DID
	relayed            // a relay lists it
	held               // it has a loaded repo
)

type finding struct {
	Name  string
	Tie   tie
	Shard int // whose repo names it, or noShard
}

const noShard = -1

// sighting is a host as some shard has spelt it.
type sighting struct {
	host  string
	shard int
}

// finds are the hosts that this node has come across.
type finds struct {
	mu      sync.RWMutex
	seen    map[sighting]tie
	since   time.Time
	pending []finding // their owners have not confirmed
}

// Add makes a host known, so that it is listed. It does not block, and repeats are free.
func (s *Service) Add(host string) { s.find(noShard, host, named) }

// Found is Add for a host that a repo of a shard names. loaded says whether that repo is loaded.
func (s *Service) Found(shard int, host string, loaded bool) {
	if loaded {
		s.find(shard, host, held)
	} else {
		s.find(shard, host, named)
	}
}

func (s *Service) find(shard int, host string, t tie) {
	if !s.cfg.lists() {
		return
	}
	f := &s.found
	f.mu.RLock()
	was, seen := f.seen[sighting{host, shard}]
	f.mu.RUnlock()
	if seen && was >= t {
		return
	}
	name, err := Name(host)
	if err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.seen == nil || len(f.seen) >= 2*MaxHosts {
		f.seen, f.since = map[sighting]tie{}, time.Now()
	}
	if len(f.pending) < MaxHosts || t > named {
		f.seen[sighting{strings.Clone(host), shard}] = t
		f.pending = append(f.pending, finding{name, t, shard})
	}
}

// announce tells owners of new hosts.
func (s *Service) announce(ctx context.Context) {
	if s.cluster.Shards() == 0 {
		return
	}
	f := &s.found
	f.mu.Lock()
	pending := f.pending
	if f.pending = nil; time.Since(f.since) > repeatAfter {
		f.seen = nil
	}
	f.mu.Unlock()
	if len(pending) == 0 {
		return
	}
	byShard := map[int][]finding{}
	for _, found := range pending {
		shard := s.cluster.ShardOf(found.Name)
		byShard[shard] = append(byShard[shard], found)
	}
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	var wg sync.WaitGroup
	wg.Go(func() { s.tellDeputies(ctx, byShard) })
	confirmed, _ := s.add.CallEach(ctx, byShard) // The rest are sent again.
	wg.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	for shard, names := range byShard {
		if _, ok := confirmed[shard]; !ok {
			f.pending = append(f.pending, names...)
		}
	}
}

// discover keeps asking a source of the stream for its hosts, and for those that it bans.
func (s *Service) discover(ctx context.Context, r *relay) {
	failing, hasList, limit := false, false, maxDiscovery
	if !s.cfg.Discover {
		limit = maxBansOnly
	}
	for waits := syncx.Doubling(firstDiscovery, limit); ctx.Err() == nil; {
		banned, pages, err := s.readHosts(ctx, r)
		if ctx.Err() != nil {
			return
		}
		if hasList = hasList || pages > 0; !hasList && IsNoMethod(err) {
			s.addFound(r.name) // It is a host itself.
			err = nil
		}
		r.update(func(state *RelayState) {
			if (err != nil || pages == 0) && !s.cfg.IgnoreBans {
				banned = append(banned, state.Banned...) // Only a whole list lifts a ban.
			}
			slices.Sort(banned)
			state.HostsOwed = err != nil && (state.HostsOwed || !state.HostsTried)
			state.IsHost = s.hasSeventh() && s.views[r.name].kind.isHostOr(state.IsHost)
			state.Banned, state.HostsTried = slices.Compact(banned), true
		})
		if err == nil && pages > 0 {
			r.hostsRead.Store(true)
		}
		if err != nil && !failing {
			s.log.Warn("cannot list the relay's hosts; will keep trying", "relay", r.name, "err", err)
		}
		failing = err != nil
		syncx.Sleep(ctx, waits.NextBackOff())
	}
}

// addFound makes a relay's host known, unless only chosen repos' hosts are wanted.
func (s *Service) addFound(host string) {
	if s.cfg.Discover {
		s.find(noShard, host, relayed)
	}
}

func (s *Service) readHosts(ctx context.Context, r *relay) (banned []string, pages int, err error) {
	// The first attempt must not wait for a relay that is down, since first loads wait for it.
	var large []string
	pages, err = s.eachHostOf(ctx, r.name, r.get().HostsTried, r.checkKind, func(endpoint string, row client.ListedHost) {
		if !row.Banned || s.cfg.IgnoreBans {
			s.addFound(endpoint)
			large = addIfLarge(large, endpoint, row.Accounts)
		} else if name, err := Name(endpoint); err == nil && len(banned) < maxBanned {
			banned = append(banned, name)
		}
	})
	if err == nil {
		r.update(func(state *RelayState) { state.Large = large })
	}
	return banned, pages, err
}

// eachHostOf visits the hosts that a relay lists, and the banned ones too. first is told whether the first page has others.
func (s *Service) eachHostOf(ctx context.Context, relay string, patient bool, first func(bool), visit func(endpoint string, row client.ListedHost)) (pages int, _ error) {
	for cursor, seen := "", map[string]bool{}; !seen[cursor]; pages++ {
		if pages == maxHostPages {
			return pages, errors.New("the list of hosts does not end")
		}
		rows, next, err := s.ListHosts(ctx, relay, cursor, patient)
		if pages == 0 && (err == nil || IsNoMethod(err)) {
			first(s.areOthers(rows, relay))
		}
		if err != nil {
			return pages, err
		}
		for _, row := range rows {
			visit(endpointOf(row.Name, relay, s.cfg.AllowNet), row)
		}
		cursor, seen[cursor] = next, true
	}
	return pages, nil
}

// endpointOf adds a scheme to a bare host name. That is HTTPS, unless a relay
// on plain HTTP names an address inside allow, as in a test network.
func endpointOf(name, relay string, allow guard.AllowNet) string {
	if strings.Contains(name, "://") {
		return name
	}
	hostname := (&url.URL{Host: name}).Hostname()
	if hostname == "localhost" {
		hostname = "127.0.0.1"
	}
	if addr, err := netip.ParseAddr(hostname); err == nil && allow.Contains(addr) && strings.HasPrefix(relay, "http://") {
		return "http://" + name
	}
	return "https://" + name
}

// FullName is Name for what an operator typed, which may lack its scheme.
func (s *Service) FullName(host string) (string, error) {
	relay := ""
	if len(s.relays) > 0 {
		relay = s.relays[0]
	}
	return Name(endpointOf(host, relay, s.cfg.AllowNet))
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
