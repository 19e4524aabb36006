package shard

import (
	"context"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
)

// While the export is down, only an #identity event tells of a retired key, and a hostile host sends none.
// No directory would allow a lookup for each busy repo of the network. So a few a second are checked
// before their commits, which is all of them in a small mirror, and the rest once their keys are old.

const (
	// spotAge is the age from which a key is checked first, for up to spotRate repos a second in the whole cluster.
	spotAge, spotRate = 30 * time.Second, 30
	// spotTimeout is how long a commit waits for that.
	spotTimeout = time.Second
)

// spotChecks are those that a shard has made in the present spotAge.
type spotChecks struct {
	mu      sync.Mutex
	since   time.Time
	checked map[string]bool
	failed  bool
}

// begin reports whether a DID is to be checked. The first second of a period has the checks of four.
func (c *spotChecks) begin(did string, shards int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) >= spotAge {
		c.since, c.checked, c.failed = time.Now(), map[string]bool{}, false
	}
	if c.failed || c.checked[did] || float64(len(c.checked)*shards) > spotRate*(4+time.Since(c.since).Seconds()) {
		return false
	}
	c.checked[did] = true
	return true
}

func (c *spotChecks) fail() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failed = true
}

// checkOldKey runs before a live commit is judged.
func (r *repo) checkOldKey(w actor.World) {
	l := r.l
	mayBeStalled := l.Directory.MayBeStalled()
	if w.Now < w.PolledAt.Add(spotAge) && !mayBeStalled || !r.Loaded() || !r.HasKey(w) || !isPLC(r.DID) {
		return
	}
	readAt := max(r.KeyReadAt(w), w.PolledAt, l.clock.start)
	if mayBeStalled {
		readAt = r.ResolvedAt
	}
	if w.Now < readAt.Add(spotAge) || !l.spot.begin(r.DID, l.env.Shards) || !l.env.lookups.limiter.Allow() {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, spotTimeout)
	defer cancel()
	l.env.Stats.Lookups.Add(1)
	r.worker.StepAside()
	if doc, err := l.env.Resolver.Resolve(ctx, r.DID, true); err != nil {
		l.spot.fail()
	} else if doc.Key != r.Key {
		r.Announced(l.world())
	}
}
