package scenario

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

// crowdShare is how many active repos there are for each that one member of a crowd follows.
const crowdShare = 100

// crowd is many consumers that each follow a hundredth of the active repos from now on.
type crowd struct {
	members []*check.Consumer
	commits atomic.Int64
	late    atomic.Int64 // of those, over a second after they were scheduled
}

func (r *run) startCrowd(ctx context.Context) {
	active := r.net.Active()
	for i := range r.Check.Crowd {
		var dids []string
		for j := i % crowdShare; j < len(active) || len(dids) == 0; j += crowdShare {
			dids = append(dids, active[j%len(active)].DID())
		}
		c := &check.Consumer{
			Name: fmt.Sprint("atsim-crowd-", i), Detail: check.Full, Query: url.Values{"from": {"now"}, "dids": {strings.Join(dids, ",")}},
			Client: r.client, Fail: r.verdict.Fail,
		}
		c.Deliver = r.followChains(c.Name)
		r.crowd.members = append(r.crowd.members, c)
		r.background.Go(func() { c.Run(ctx, i) })
	}
}

// followChains checks that each of a repo's changes starts where the last one ended.
func (r *run) followChains(name string) func([]check.Change) {
	held := map[string]string{}
	return func(changes []check.Change) {
		for _, c := range changes {
			if rev, known := held[c.DID]; known && c.Since != rev {
				r.verdict.Failf("feed %s: %s of %s does not follow %q", name, &c, c.DID, rev)
			}
			if held[c.DID] = c.Rev; c.Kind == check.KindPurge || c.Since == "" && c.Kind != check.KindCommit && c.Kind != check.KindSnapshot {
				held[c.DID] = ""
			}
			repo, _ := r.net.Lookup(c.DID)
			if rev, _ := sim.ParseRev(c.Rev); c.Kind == check.KindCommit {
				r.crowd.commits.Add(1)
				if commit, ok := repo.CommitHead(rev); ok && c.At.Sub(commit.At) > time.Second {
					r.crowd.late.Add(1)
				}
			}
		}
	}
}

func (c *crowd) addFigures(figures map[string]float64) {
	if len(c.members) == 0 {
		return
	}
	for _, member := range c.members {
		figures["crowd_connections"] += float64(member.Connections())
	}
	figures["crowd_commits"] = float64(c.commits.Load())
	figures["crowd_late_share"] = float64(c.late.Load()) / max(1, figures["crowd_commits"])
}
