package shard

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The directory names a host for DIDs that the host does not list. Most are deleted
// or junk, and millions can name one host; but a listing can also leave real accounts
// out. So a host is asked about such DIDs only for as long as that finds accounts.

const (
	// A host is asked about this many DIDs in vain, in the whole cluster and for all
	// time, and about probesPerFind more for each account that is found so.
	freeProbes    = 1024
	probesPerFind = 4
	// The states are searched after a rest that grows with their number.
	searchRest     = 2 * time.Second
	searchRestEach = 20 * time.Millisecond
)

// probes is how the search stands for one host in one shard.
type probes struct {
	found, vain int
	next        []string
}

// searchUnlisted runs for as long as the shard is led.
func (l *Leader) searchUnlisted() error {
	for {
		var repos uint32
		l.log.Locked(func(h *store.Header) { repos = h.LastRepo })
		if !syncx.Sleep(l.ctx, searchRest+time.Duration(repos)*searchRestEach) {
			return nil
		}
		dids, err := l.unlisted()
		if err != nil {
			return err
		}
		for some := range slices.Chunk(dids, 1000) {
			if err := l.each(l.ctx, some, func(_ int, r *repo) { r.Probe() }); err != nil {
				return err
			}
		}
	}
}

// unlisted returns the DIDs that their hosts are to be asked about next.
func (l *Leader) unlisted() (dids []string, err error) {
	free := max(freeProbes/l.env.Shards, probesPerFind)
	byHost := map[string]*probes{}
	err = l.view.States("", func(did string, s *actor.State) bool {
		if s.Probed || s.Unconfirmed() && l.env.listed.whole(s.Host) {
			if byHost[s.Host] == nil {
				byHost[s.Host] = new(probes)
			}
			switch p := byHost[s.Host]; {
			case s.Probed && s.Known:
				p.found++
			case s.Probed:
				p.vain++
			case len(p.next) < freeProbes:
				p.next = append(p.next, did)
			}
		}
		return l.ctx.Err() == nil
	})
	for host, p := range byHost {
		// The accounts that the host lists get its allowance first.
		if tallies, err := l.view.Tallies(host); err != nil {
			return nil, err
		} else if tallies[store.Waiting] > 0 {
			continue
		}
		allowed := max(free+probesPerFind*p.found-p.vain, 0)
		dids = append(dids, p.next[:min(allowed, len(p.next))]...)
	}
	return dids, err
}
