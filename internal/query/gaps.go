package query

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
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
)

var gapNames = []string{"unloaded", "collections", "parked", "loss", "unknown"}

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
	// censusLastsPerShard bounds the reads of shards' headers to 500 a second, however many requests there are.
	// A whole mirror of chosen repos has only the bound that its requests share each reading.
	censusLastsPerShard = 2 * time.Millisecond
	censusPatience      = time.Second
)

// A census is one reading of all the shards' gaps.
type census struct {
	began time.Time
	done  chan struct{}

	gaps   Gaps
	kept   Kept
	chosen bool
	until  time.Time
}

func (c *census) expired() bool {
	select {
	case <-c.done:
		return time.Now().After(c.until)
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

// censusAfter returns one that is recent, and began after a time.
func (q *Service) censusAfter(t time.Time) *census {
	all := q.calls.censuses
	all.mu.Lock()
	if c := all.latest; c != nil && c.began.After(t) && !c.expired() {
		all.mu.Unlock()
		<-c.done
		return c
	}
	c := &census{began: time.Now(), done: make(chan struct{})}
	all.latest = c
	all.mu.Unlock()
	defer close(c.done)
	c.gaps, c.kept, c.chosen = q.readGaps()
	c.until = time.Now().Add(max(time.Since(c.began), time.Duration(q.cluster.Shards())*censusLastsPerShard))
	return c
}

func (q *Service) readGaps() (gaps Gaps, kept Kept, chosen bool) {
	for s := range q.allShards {
		if !q.cluster.Led(s) {
			return gapUnknown, kept, false
		} else if r := q.cluster.Recovered(s); r.Accepted {
			gaps |= gapLoss
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), censusPatience) // It is not one client's.
	defer cancel()
	shards, err := q.calls.progress.CallAll(ctx, nil)
	if err != nil {
		return gapUnknown, kept, false
	}
	var repos Counts
	for _, s := range shards {
		repos.add(s.Header.Repos, 0)
	}
	if repos.Pending+repos.Failing > 0 || repos.Known == 0 && shards[0].Header.Scope != store.ChosenRepos {
		gaps |= gapUnloaded
	} else {
		gaps |= q.unlisted(ctx)
	}
	if repos.Parked > 0 {
		gaps |= gapParked
	}
	if kept = keptBy(shards); kept.Changing {
		gaps |= gapCollections
	}
	return gaps, kept, shards[0].Header.Scope == store.ChosenRepos
}

// listingsRest keeps the question about listings, which visits every host, to a hundredth of the time.
const listingsRest, longestListingsRest = 100, 10 * time.Second

func (q *Service) unlisted(ctx context.Context) Gaps {
	all, began := q.calls.censuses, time.Now()
	if until := all.listedUntil.Load(); q.cfg.Listing == nil || until != nil && began.Before(*until) {
		return 0
	} else if listing, err := q.cfg.Listing(ctx); err != nil {
		return gapUnknown
	} else if listing {
		return gapUnloaded
	}
	all.listedUntil.Store(new(time.Now().Add(min(listingsRest*time.Since(began), longestListingsRest))))
	return 0
}

// Gaps returns those of the mirror as it is now.
func (q *Service) Gaps() Gaps { return q.censusAfter(time.Now()).gaps }

// noteGaps comes before each read of many repos. It does its work once for a request.
func (q *Service) noteGaps(ctx context.Context) {
	r := notesOf(ctx)
	if r == nil || r.noted.Swap(true) {
		return
	}
	began := time.Now()
	c := q.censusAfter(time.Time{})
	if c.chosen && c.gaps == 0 && c.began.Before(began) { // A track may have returned since.
		c = q.censusAfter(began.Add(-time.Nanosecond))
	}
	gaps := c.gaps
	if len(c.kept.Collections) > 0 && !c.kept.Changing { // An order for more may have returned since. It reaches the first shard first.
		if first, err := readShard(ctx, q.gate, q.calls.progress, 0, nil); err != nil {
			gaps |= gapUnknown
		} else if first.Header.FilterChange.Order != c.kept.Changes {
			gaps |= gapCollections
		}
	}
	r.note(gaps)
}

// gapNotes has the gaps of one request's reads.
type gapNotes struct {
	noted atomic.Bool
	gaps  atomic.Uint32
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
