package query

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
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
)

var gapNames = []string{"unloaded", "collections", "parked", "loss", "unknown", "labels", "takedowns"}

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
	// censusLastsPerShard bounds the reads of shards' headers to 500 a second while there are gaps, however many requests there are.
	// A whole mirror has only the bound that one reading runs at a time.
	censusLastsPerShard = 2 * time.Millisecond
	censusPatience      = time.Second
	// A request's reads share their marks for notedFor.
	notedFor = 100 * time.Millisecond
)

// A census is one reading of all the shards' gaps.
type census struct {
	began time.Time
	done  chan struct{}

	gaps  Gaps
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
	listedUntil atomic.Pointer[time.Time]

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
	c.gaps, c.kept = q.readGaps()
	c.until = time.Now().Add(max(time.Since(c.began), time.Duration(q.cluster.Shards())*censusLastsPerShard))
	return c
}

func (q *Service) readGaps() (Gaps, Kept) {
	ctx, cancel := context.WithTimeout(context.Background(), censusPatience) // It is not one client's.
	defer cancel()
	gaps, kept := q.readShardGaps(ctx)
	if gaps&(gapUnloaded|gapUnknown) != 0 {
		return gaps, kept
	} else if unlisted, asked := q.unlisted(ctx); !asked || unlisted != 0 {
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
	var repos Counts
	for _, s := range shards {
		repos.add(s.Header.Repos, 0)
	}
	if repos.Pending+repos.Failing > 0 || repos.Known == 0 && shards[0].Header.Scope != store.ChosenRepos {
		gaps |= gapUnloaded
	}
	if shards[0].LacksTracks {
		gaps |= gapLoss
	}
	if repos.Parked > 0 {
		gaps |= gapParked
	}
	if kept = keptBy(shards); kept.Changing {
		gaps |= gapCollections
	}
	return gaps, kept
}

// listingsRest keeps the question about listings, which visits every host, to a hundredth of the time.
const listingsRest, longestListingsRest = 100, 10 * time.Second

func (q *Service) unlisted(ctx context.Context) (_ Gaps, asked bool) {
	all, began := q.calls.censuses, time.Now()
	if until := all.listedUntil.Load(); q.cfg.Listing == nil || until != nil && began.Before(*until) {
		return 0, false
	} else if listing, err := q.cfg.Listing(ctx); err != nil {
		return gapUnknown, true
	} else if listing {
		return gapUnloaded, true
	}
	all.listedUntil.Store(new(time.Now().Add(min(listingsRest*time.Since(began), longestListingsRest))))
	return 0, true
}

// Gaps returns those of the mirror's repos as they are now.
func (q *Service) Gaps() Gaps { return q.censusAfter(time.Now()).gaps | q.gate.unheard.gaps() }

// Partial returns those of any read that begins now, also of labels or of a kept ranking.
func (q *Service) Partial(ctx context.Context) Gaps {
	gaps := q.Gaps() | q.rankings.gaps()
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

// noteGaps comes before each read of many repos, so that a gap which closes meanwhile is noted.
func (q *Service) noteGaps(ctx context.Context) {
	r := notesOf(ctx)
	if r == nil {
		return
	}
	r.noting.Lock()
	defer r.noting.Unlock()
	if time.Since(r.notedAt) >= notedFor {
		r.note(q.recentGaps(ctx) | q.gate.unheard.gaps())
		r.notedAt = time.Now()
	}
}

// recentGaps may take gaps from an earlier census. That there are none, only a new one can show.
func (q *Service) recentGaps(ctx context.Context) Gaps {
	began := time.Now().Add(-time.Nanosecond)
	c := q.censusAfter(time.Time{})
	if c.began.After(began) {
		return c.gaps
	} else if c.gaps == 0 {
		return q.censusAfter(began).gaps
	} else if len(c.kept.Collections) > 0 && !c.kept.Changing { // An order for more may have returned since. It reaches the first shard first.
		if first, err := readShard(ctx, q.gate, q.calls.progress, 0, nil); err != nil {
			return c.gaps | gapUnknown
		} else if first.Header.FilterChange.Order != c.kept.Changes {
			return c.gaps | gapCollections
		}
	}
	return c.gaps
}

// noteLosses also follows a read, which may have waited for a recovery.
func (q *Service) noteLosses(ctx context.Context, shards iter.Seq[int]) {
	for s := range shards {
		if q.cluster.Recovered(s).Accepted {
			notesOf(ctx).note(gapLoss)
		}
	}
}

// gapNotes has the gaps of one request's reads.
type gapNotes struct {
	noting  syncx.LongMutex
	notedAt time.Time
	gaps    atomic.Uint32
}

type gapNotesKey struct{}

// NotingGaps is for the reads of a request that may not come to ForRequest.
func NotingGaps(ctx context.Context) context.Context {
	return context.WithValue(ctx, gapNotesKey{}, new(gapNotes))
}

func notesOf(ctx context.Context) *gapNotes {
	if r := requestOf(ctx); r != nil {
		return &r.gapNotes
	}
	notes, _ := ctx.Value(gapNotesKey{}).(*gapNotes)
	return notes
}

func (r *gapNotes) note(gaps Gaps) {
	if r != nil {
		r.gaps.Or(uint32(gaps))
	}
}

// GapsOf returns those of the reads that were made with a context from ForRequest or NotingGaps.
func GapsOf(ctx context.Context) Gaps {
	if r := notesOf(ctx); r != nil {
		return Gaps(r.gaps.Load())
	}
	return 0
}
