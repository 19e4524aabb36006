package hosts

import (
	"context"
	"errors"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/guard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	announceInterval = 100 * time.Millisecond
	announceTimeout  = 2 * time.Second

	// A relay is asked for its hosts again after a wait that doubles between these.
	firstDiscovery = 2 * time.Second
	maxDiscovery   = time.Minute
	maxHostPages   = 2 * MaxHosts / 200
)

// finds are the hosts that this node has come across.
type finds struct {
	mu      sync.RWMutex
	seen    map[string]struct{}
	pending []string // their owners have not confirmed
}

// Add makes a host known, so that it is listed. It does not block, and repeats
// are free.
func (s *Service) Add(host string) {
	if !s.cfg.lists() {
		return
	}
	f := &s.found
	f.mu.RLock()
	_, seen := f.seen[host]
	f.mu.RUnlock()
	if seen {
		return
	}
	name, err := Name(host)
	if err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.seen == nil || len(f.seen) >= 2*MaxHosts {
		f.seen = map[string]struct{}{}
	}
	if len(f.pending) < MaxHosts {
		f.seen[strings.Clone(host)] = struct{}{}
		f.pending = append(f.pending, name)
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
	f.pending = nil
	f.mu.Unlock()
	if len(pending) == 0 {
		return
	}
	byShard := map[int][]string{}
	for _, name := range pending {
		shard := s.cluster.ShardOf(name)
		byShard[shard] = append(byShard[shard], name)
	}
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	confirmed, _ := s.add.CallEach(ctx, byShard) // The rest are sent again.
	f.mu.Lock()
	defer f.mu.Unlock()
	for shard, names := range byShard {
		if _, ok := confirmed[shard]; !ok {
			f.pending = append(f.pending, names...)
		}
	}
}

// discover keeps asking a source of the stream for its hosts.
func (s *Service) discover(ctx context.Context, relay string) {
	failing, hasList := false, false
	for wait := firstDiscovery; ctx.Err() == nil; wait = min(2*wait, maxDiscovery) {
		pages, err := s.readHosts(ctx, relay)
		hasList = hasList || pages > 0
		if e, ok := errors.AsType[*HTTPError](err); ok && !hasList && e.LacksMethod() {
			s.Add(relay) // It is a host itself.
			err = nil
		}
		if err != nil && !failing && ctx.Err() == nil {
			s.log.Warn("cannot list the relay's hosts; will keep trying", "relay", relay, "err", err)
		}
		failing = err != nil
		syncx.Sleep(ctx, wait)
	}
}

func (s *Service) readHosts(ctx context.Context, relay string) (pages int, err error) {
	seen := map[string]bool{"": true}
	for cursor := ""; pages < maxHostPages; pages++ {
		names, next, err := s.listHosts(ctx, relay, cursor)
		if err != nil {
			return pages, err
		}
		for _, name := range names {
			s.Add(endpointOf(name, relay, s.cfg.AllowNet))
		}
		if seen[next] {
			return pages + 1, nil
		}
		cursor, seen[next] = next, true
	}
	return pages, errors.New("the list of hosts does not end")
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
