// Package discovery has a leader's jobs that settle which repos the mirror is to load, and from where.
package discovery

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/shard/visit"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The directory names a host for DIDs that the host does not list. Most are deleted
// or junk, and millions can name one host; but a listing can also leave real accounts
// out. So a host is asked about such DIDs for as long as that finds accounts, and then slowly.

const (
	// A host is asked about this many DIDs in vain, in the whole cluster, about
	// probesPerFind more for each account that is found so, and as many again after each probeRest.
	freeProbes    = 1024
	probesPerFind = 4
	probeRest     = time.Minute
	// The states are searched after a rest that grows with their number.
	searchRest     = 2 * time.Second
	searchRestEach = 20 * time.Millisecond
	// A new leader keeps to the last one's plan, but gives the hosts up to this long to be listed.
	firstSearchRest = wholeListingLasts
)

// Hosts is what the hosts' owners are told and asked. See hosts.Service.
type Hosts interface {
	Found(shard int, host string, loaded bool)
	SeedDownFor() time.Duration
	Describe(ctx context.Context, names []string) (map[string]hosts.HostStatus, error)
}

// Search lasts for one lead.
type Search struct {
	*visit.Shard
	Hosts    Hosts
	Listings *Listings
	// Seed is the host name of the mirror that first fetches go to, or "".
	Seed string
}

// probes is how the search stands for one host in one shard.
type probes struct {
	found, vain int
	open        bool // the host has yet to answer one
	next        []string
	recoveries  int64
	again       int
}

// Run looks for unlisted repos for as long as the shard is led.
func (se *Search) Run() error {
	recovered := map[string]int64{}
	rest := func(h *store.Header) time.Duration { return searchRest + time.Duration(h.LastRepo)*searchRestEach }
	var at actor.Time
	se.Log.Locked(func(h *store.Header) { at = max(h.SearchAt, se.World().Now.Add(min(rest(h), firstSearchRest))) })
	for resting := map[string]time.Time{}; syncx.Sleep(se.Ctx, at.Std().Sub(se.World().Now.Std())); {
		dids, again, err := se.unlisted(resting, recovered)
		if err != nil {
			return err
		}
		for some := range slices.Chunk(again, 1000) {
			if err := se.Each(se.Ctx, some, func(_ int, r *actor.Repo) { r.ForgetProbe() }); err != nil {
				return err
			}
		}
		for some := range slices.Chunk(dids, 1000) {
			if err := se.Each(se.Ctx, some, func(_ int, r *actor.Repo) { r.Probe() }); err != nil {
				return err
			}
		}
		se.Log.Locked(func(h *store.Header) { // It goes out with the next entry.
			at = se.World().Now.Add(rest(h))
			h.SearchAt = at
		})
	}
	return nil
}

// unlisted returns the DIDs that their hosts are to be asked about next. resting has, for
// each host, since when it has had no probes left.
// again has those whose probes may have met an outage that has ended since the last search, as recovered tells.
func (se *Search) unlisted(resting map[string]time.Time, recovered map[string]int64) (dids, again []string, err error) {
	free := max(freeProbes/se.Shards, probesPerFind)
	byHost := map[string]*probes{}
	_, err = se.Scan("", func(did string, s *actor.State) {
		if s.Unconfirmed() {
			se.foundHost(s.Host, false)
		}
		if s.Probed || s.Unconfirmed() && se.Listings.exhausted(s.Host) {
			if byHost[s.Host] == nil {
				byHost[s.Host] = &probes{recoveries: se.Listings.recoveries(s.Host)}
			}
			switch p := byHost[s.Host]; {
			case s.Probed && s.Known:
				p.found++
			case s.ProbeAbandoned() && p.recoveries > recovered[s.Host] && p.again < freeProbes:
				p.again, again = p.again+1, append(again, did)
			case s.Probed:
				p.vain, p.open = p.vain+1, p.open || s.Check && s.Strikes == 0
			case len(p.next) < freeProbes:
				p.next = append(p.next, did)
			}
		}
	}, func() (bool, error) { return true, nil })
	loading := se.loadingHosts(byHost)
	for host, p := range byHost {
		if p.recoveries > 0 {
			recovered[host] = p.recoveries
		}
		// The accounts that the host lists get its allowance first, in every shard.
		if tallies, err := se.View.Tallies(host); err != nil {
			return nil, nil, err
		} else if tallies[store.Waiting] > 0 || loading[host] {
			continue
		}
		allowed := max(free+probesPerFind*p.found-p.vain, 0)
		if since, ok := resting[host]; allowed > 0 || p.open || len(p.next) == 0 {
			delete(resting, host)
		} else if !ok {
			resting[host] = time.Now()
		} else if time.Since(since) >= probeRest {
			allowed = free
			delete(resting, host)
		}
		dids = append(dids, p.next[:min(allowed, len(p.next))]...)
	}
	return dids, again, err
}

// loadingHosts returns those of the hosts with DIDs to ask about whose allowance the cluster's backfill is using.
// A host whose owner does not answer is left to this shard's own tally.
func (se *Search) loadingHosts(byHost map[string]*probes) map[string]bool {
	var names []string
	for host, p := range byHost {
		if len(p.next) > 0 {
			names = append(names, host)
		}
	}
	ctx, cancel := context.WithTimeout(se.Ctx, searchRest)
	defer cancel()
	statuses, _ := se.Hosts.Describe(ctx, names)
	loading := map[string]bool{}
	for host, status := range statuses {
		loading[host] = status.FinishSeconds > 0
	}
	return loading
}
