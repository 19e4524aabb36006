package query

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// Gaps are the reasons why an answer about many repos may lack something.
type Gaps uint32

const (
	gapUnloaded    Gaps = 1 << iota // repos wait for their first load, or to be listed
	gapCollections                  // a change of collections is under way
	gapParked                       // repos are damaged, or held back by an app's failure
	gapLoss                         // the operator has accepted a loss
	gapUnknown                      // some shard has not said
	gapLabels                       // a labeler has sent labels that cannot be verified
	gapTakedowns                    // a relay does not say which accounts it has taken down
	gapAccounts                     // the apps have yet to follow an account's hiding, return or purge
)

var gapNames = []string{"unloaded", "collections", "parked", "loss", "unknown", "labels", "takedowns", "accounts"}

// Names returns nil for a whole answer.
func (g Gaps) Names() (names []string) {
	for i, name := range gapNames {
		if g&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (g Gaps) String() string { return strings.Join(g.Names(), ", ") }

const (
	// censusLastsPerShard bounds the censuses' reads of shards' headers to 500 a second, however many app reads there are.
	censusLastsPerShard = 2 * time.Millisecond
	censusPatience      = time.Second
)

// A census is one reading of all the shards' gaps.
type census struct {
	began time.Time
	done  chan struct{}

	// gaps are those of the repos. ofApps adds what only an app's rows lack, which a read learns from its own shards.
	gaps, ofApps Gaps

	kept  Kept
	until time.Time
}

func (c *census) ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// censuses lets a node's requests share the latest.
type censuses struct {
	mu     sync.Mutex
	latest *census
}

// censusAfter returns one that is recent, and began after a time. Those who come while one is under way share the next.
func (q *Service) censusAfter(t time.Time) *census {
	all := q.calls.censuses
	all.mu.Lock()
	for c := all.latest; c != nil && (!c.ended() || c.began.After(t) && !time.Now().After(c.until)); c = all.latest {
		all.mu.Unlock()
		if <-c.done; c.began.After(t) {
			return c
		}
		all.mu.Lock()
	}
	c := &census{began: time.Now(), done: make(chan struct{})}
	all.latest = c
	all.mu.Unlock()
	defer close(c.done)
	c.ofApps, c.kept = q.readGaps()
	c.gaps = c.ofApps &^ gapAccounts
	c.until = time.Now().Add(max(time.Since(c.began), time.Duration(q.cluster.Shards())*censusLastsPerShard))
	return c
}

func (q *Service) readGaps() (Gaps, Kept) {
	ctx, cancel := context.WithTimeout(context.Background(), censusPatience) // It is not one client's.
	defer cancel()
	gaps, kept := q.readShardGaps(ctx)
	if gaps&(gapUnloaded|gapUnknown) != 0 || q.cfg.Listing == nil {
		return gaps, kept
	} else if unlisted := q.unlisted(ctx); unlisted != 0 {
		return gaps | unlisted, kept
	}
	return q.readShardGaps(ctx) // A listing that has ended meanwhile has added repos.
}

func (q *Service) readShardGaps(ctx context.Context) (gaps Gaps, kept Kept) {
	for s := range q.allShards {
		if !q.cluster.Led(s) {
			return gapUnknown, kept
		} else if r := q.cluster.Recovered(s); r.Accepted {
			gaps |= gapLoss
		}
	}
	shards, err := q.briefs(ctx)
	if err != nil {
		return gapUnknown, kept
	}
	kept = keptBy(shards)
	var repos Counts
	for _, s := range shards {
		repos.add(s.Header.Repos, 0)
		gaps |= s.gaps(kept.Changes)
	}
	if repos.Known == 0 && shards[0].Header.Scope != store.ChosenRepos {
		gaps |= gapUnloaded
	}
	if kept.Changing {
		gaps |= gapCollections
	}
	return gaps, kept
}

// gaps returns the shard's own, for a reader who knows of so many changes of collections.
func (p *shardProgress) gaps(changes uint64) (gaps Gaps) {
	if repos := &p.Header.Repos; repos[store.Waiting]+repos[store.Failing] > 0 {
		gaps |= gapUnloaded
	}
	if p.Header.Repos[store.Parked] > 0 || p.Header.Owed.Retried > 0 {
		gaps |= gapParked
	}
	if p.Header.Owed.Due > 0 {
		gaps |= gapAccounts
	}
	if p.LacksTracks {
		gaps |= gapLoss
	}
	if f := &p.Header.FilterChange; f.Order != changes || changes > 0 && (f.Scanning || f.Lacking > 0) {
		gaps |= gapCollections
	}
	return gaps
}

func (q *Service) unlisted(ctx context.Context) Gaps {
	if listing, err := q.cfg.Listing(ctx); err != nil {
		return gapUnknown
	} else if listing {
		return gapUnloaded
	}
	return 0
}

// Gaps returns those of the mirror's repos as they are now.
func (q *Service) Gaps() Gaps { return q.censusAfter(time.Now()).gaps | q.gate.unheard.gaps() }

// appGaps is Gaps for the apps' rows.
func (q *Service) appGaps() Gaps { return q.censusAfter(time.Now()).ofApps | q.gate.unheard.gaps() }

// Partial returns those of any read that begins now, also of labels or of a kept ranking.
func (q *Service) Partial(ctx context.Context) Gaps {
	gaps := q.appGaps() | q.rankings.gaps()
	if gaps&gapUnknown != 0 {
		return gaps
	}
	ctx, cancel := context.WithTimeout(ctx, censusPatience)
	defer cancel()
	if labelers, err := q.LabelerStatuses(ctx); err != nil {
		gaps |= gapUnknown
	} else if slices.ContainsFunc(labelers, func(l LabelerStatus) bool { return l.Unverified }) {
		gaps |= gapLabels
	}
	return gaps
}
