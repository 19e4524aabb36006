package shard

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// What relays have taken down or banned without the stream's telling us.

// Relayed takes this shard's rows from a page of a relay's listing. covers says
// that the listing shows takedowns, so that the relay will not have to be asked.
// The relay had had so many gaps before it gave the rows.
// It returns only once the shard has its place in the streams.
func (l *Leader) Relayed(ctx context.Context, relay string, rows []hosts.Listed, covers bool, gaps uint64) error {
	select {
	case <-l.placed:
	case <-ctx.Done():
		return ctx.Err()
	}
	active := l.Reviews.ActiveSince(relay, gaps)
	return l.bulkEvents(ctx, sched.Keys, len(rows), func(i int) string { return rows[i].DID }, func(i int, r *actor.Repo) {
		w, row, hasSay := l.world(), rows[i], l.jobs.HasSay(relay, &r.State)
		if row.Active && !row.Redirected {
			active.Mark(r.ID)
			if r.Vouched(w); !covers && hasSay {
				r.Cleared(w, relay)
			}
		}
		if hasSay {
			r.Relayed(w, actor.Claim{Active: row.Active, Status: row.Status, Relay: relay, Redirected: row.Redirected})
		}
	}, nil)
}

// heedBans runs around each step of a repo, so that no way to an account on a banned or hidden host is left open.
func (r *repo) heedBans() {
	if r.l.env.Hosts.Banned(r.Host) {
		r.Banned(r.l.world())
	}
	r.HideHost(r.l.hiddenHosts.has(r.Host))
}

// hideBanned hides the served repos of each host as it is banned.
func (l *Leader) hideBanned() error {
	served := func(repo uint32) bool {
		_, served, err := l.view.Owner(repo)
		return served || err != nil
	}
	for done := map[string][]string{}; syncx.Sleep(l.ctx, time.Second); {
		for _, relay := range l.env.Hosts.Relays() {
			banned := l.env.Hosts.Relay(relay).Banned
			if slices.Equal(banned, done[relay]) {
				continue
			}
			if err := l.log.Settle(l.ctx); err != nil { // The store may lack a load from before the ban.
				return err
			}
			for _, host := range banned {
				if _, found := slices.BinarySearch(done[relay], host); !found {
					if err := l.eachOfHost(l.ctx, host, served, (*repo).heedBans); err != nil {
						return err
					}
				}
			}
			done[relay] = banned
		}
	}
	return nil
}
