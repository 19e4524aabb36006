package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// MaxRanked bounds the size of a ranking.
	MaxRanked = 1000
	// A node keeps so many rankings up to date, each until nobody has asked for it for rankedFor.
	// A new one takes the place of one that has not been asked for in displacedAfter.
	maxRankings    = 32
	rankedFor      = 24 * time.Hour
	displacedAfter = time.Minute
	// A ranking is made again after leastRest, or as much later as keeps all of them to one part in restFactor of a core.
	leastRest  = 2 * time.Second
	restFactor = 10
	// A ranking is not served once its successor is late by its own period and rankingGrace.
	rankingGrace = time.Minute
	// Callers wait until a new ranking is firstWait old.
	firstWait = time.Second
)

// ErrNotRanked means that a ranking is being made, and there is no recent one.
var ErrNotRanked = errors.New("the ranking is still being made")

// Ranking selects the highest of the counters, or of the expiring counters, whose keys have a prefix.
type Ranking struct {
	Prefix   []byte
	Expiring bool
	Size     int
}

// Top is the highest counters above zero, highest first. It has every change that was visible before AsOf.
type Top struct {
	Counters []Counter
	AsOf     time.Time
	// Gaps are those that the mirror had then.
	Gaps Gaps
}

// rankings are those that a node keeps up to date, for its own callers.
type rankings struct {
	sums sizedMethod[appRequest[sumsRequest], shareSums]
	held *heldViews
	// erasures counts each shard's.
	erasures func(context.Context) ([]uint32, error)
	turn     syncx.LongMutex // held for each read, so that all rankings together use one core at most
	afresh   bool            // see RankAfresh

	ctx     context.Context
	stop    context.CancelFunc
	keepers syncx.Gate

	mu   sync.Mutex
	kept map[rankingKey]*keptRanking
}

type rankingKey struct {
	app      AppRef
	prefix   string
	expiring bool
	size     int
}

type keptRanking struct {
	rankingKey
	stop  context.CancelFunc
	first context.Context // ends with the first attempt, or after firstWait
	due   syncx.Signal    // ends its rest

	// Guarded by the rankings' lock.
	asked, overdue time.Time
	top            Top
	err            error // of the last attempt
	// These are the counts of erasures that top has, and that the attempt in hand will have.
	erased, erasing []uint32
}

func (q *Service) registerRankings() *rankings {
	all := newRankings()
	// Only a node of the last release that has yet to hear of its cluster's version asks for this.
	onApp(q, "app.shares", func(r layers.ShareRange) int { return r.Bytes }, readShares)
	all.sums = onGroups(q, "app.sharesums", usualSumsBytes, readGroupSums)
	all.held = q.registerHeldViews()
	return all
}

func newRankings() *rankings {
	all := &rankings{kept: map[rankingKey]*keptRanking{}, erasures: func(context.Context) ([]uint32, error) { return nil, nil }}
	all.ctx, all.stop = context.WithCancel(context.Background())
	return all
}

// KeepRankings returns once ctx has ended, and the work on rankings with it, those of Best too.
func (q *Service) KeepRankings(ctx context.Context) {
	<-ctx.Done()
	q.rankings.stop()
	q.rankings.keepers.Close()
	q.leases.close()
}

// RankingsHeed tells rankings how to count each shard's erasures, and returns their erasure.Cache. Call it before any read.
func (q *Service) RankingsHeed(erasures func(context.Context) ([]uint32, error)) func(shard int, count uint32) string {
	q.rankings.erasures = erasures
	return q.rankings.holdErased
}

// holdErased has the rankings from before an erasure made again at once.
func (all *rankings) holdErased(shard int, count uint32) (waitingFor string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	lacks := func(counts []uint32) bool { return counts != nil && counts[shard] < count }
	for _, kept := range all.kept {
		if lacks(kept.erased) && !time.Now().After(kept.overdue) || lacks(kept.erasing) {
			if waitingFor = "its rankings to be made again"; kept.erasing == nil {
				kept.due.Raise()
			}
		}
	}
	return waitingFor
}

// RankAfresh has each call of Top make its ranking anew, so that a test need not wait. Call it before any read.
func (q *Service) RankAfresh(afresh bool) { q.rankings.afresh = afresh }

// Top returns a ranking from memory. The first call has it made, and kept up to date from then on.
func (r *Reader) Top(ctx context.Context, ranking Ranking) (Top, error) {
	if ranking.Size < 1 || ranking.Size > MaxRanked {
		return Top{}, fmt.Errorf("%w ranking: its size must be from 1 to %d, not %d", ErrInvalid, MaxRanked, ranking.Size)
	}
	if notes := notesOf(ctx); notes != nil { // The ranking adds those of its making.
		notes.note(r.q.censusAfter(time.Time{}).gaps | r.q.gate.unheard.gaps())
	}
	ref, err := r.app(ctx)
	if err != nil {
		return Top{}, err
	} else if r.q.rankings.afresh {
		top, _, err := r.rank(ctx, ref, ranking)
		notesOf(ctx).note(top.Gaps)
		return top, err
	}
	ranking.Prefix = bytes.Clone(ranking.Prefix)
	key := rankingKey{ref, string(ranking.Prefix), ranking.Expiring, ranking.Size}
	return r.q.rankings.top(ctx, key, func(ctx context.Context) (Top, time.Duration, error) {
		if chosen, known := r.q.versions.Load(r.name); known && chosen.(chosenVersion).ref != ref {
			return Top{}, 0, errSuperseded
		}
		return r.rank(ctx, ref, ranking)
	})
}

// rankFunc makes a ranking, and says how much work that was.
type rankFunc func(context.Context) (Top, time.Duration, error)

// errSuperseded ends the ranking of a version that reads no longer go to.
var errSuperseded = fmt.Errorf("%w for another version of the app", ErrNotRanked)

func (all *rankings) top(ctx context.Context, key rankingKey, rank rankFunc) (Top, error) {
	kept, err := all.ask(key, rank)
	if err != nil {
		return Top{}, err
	}
	select {
	case <-kept.first.Done():
	case <-ctx.Done():
		return Top{}, ctx.Err()
	}
	top, err := all.latest(kept)
	if err != nil {
		return Top{}, err
	}
	notesOf(ctx).note(top.Gaps)
	return top.copyFor(ctx)
}

// gaps returns those of all the rankings that may be served.
func (all *rankings) gaps() (gaps Gaps) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, kept := range all.kept {
		gaps |= kept.top.Gaps
	}
	return gaps
}

// copyFor charges the copy to the caller's client, if it has one.
func (t Top) copyFor(ctx context.Context) (Top, error) {
	claim, size := memory.ClaimOf(ctx), int64(0)
	for _, c := range t.Counters {
		size += int64(len(c.Key) + entryBytes)
	}
	if err := claim.Take(ctx, size); err != nil {
		return Top{}, err
	}
	claim.Keep(size)
	claim.Add(-size)
	t.Counters = slices.Clone(t.Counters)
	for i, c := range t.Counters {
		t.Counters[i].Key = bytes.Clone(c.Key)
	}
	return t, nil
}

func (all *rankings) latest(kept *keptRanking) (Top, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if time.Now().After(kept.overdue) {
		return Top{}, cmp.Or(kept.err, ErrNotRanked)
	}
	return kept.top, nil
}

// ask finds a ranking, or begins to keep it.
func (all *rankings) ask(key rankingKey, rank rankFunc) (*keptRanking, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if kept := all.kept[key]; kept != nil {
		kept.asked = time.Now()
		return kept, nil
	}
	if len(all.kept) == maxRankings {
		idlest := slices.MinFunc(slices.Collect(maps.Values(all.kept)), func(a, b *keptRanking) int { return a.asked.Compare(b.asked) })
		if time.Since(idlest.asked) < displacedAfter {
			return nil, fmt.Errorf("this node already keeps %d rankings that were asked for in the last minute", maxRankings)
		}
		all.forgetLocked(idlest)
	}
	ctx, stop := context.WithCancel(all.ctx)
	first, tried := context.WithTimeout(ctx, firstWait)
	kept := &keptRanking{rankingKey: key, stop: stop, first: first, due: syncx.NewSignal(), asked: time.Now()}
	all.kept[key] = kept
	all.keepers.Go(func() {
		for ctx.Err() == nil {
			rest := all.renew(ctx, kept, rank)
			tried()
			select {
			case <-time.After(rest):
			case <-kept.due:
			case <-ctx.Done():
			}
		}
	})
	return kept, nil
}

func (all *rankings) forgetLocked(kept *keptRanking) {
	if kept.stop(); all.kept[kept.rankingKey] == kept {
		delete(all.kept, kept.rankingKey)
	}
}

// renew makes a ranking once, and returns the wait until the next time.
func (all *rankings) renew(ctx context.Context, kept *keptRanking, rank rankFunc) (rest time.Duration) {
	began := time.Now()
	var top Top
	var work time.Duration
	err := all.noteErasures(ctx, kept)
	if err == nil {
		top, work, err = rank(ctx)
	}

	all.mu.Lock()
	defer all.mu.Unlock()
	rest = max(leastRest, work*restFactor*time.Duration(len(all.kept)))
	if kept.err = err; err == nil {
		kept.top, kept.overdue = top, time.Now().Add(2*(rest+time.Since(began))+rankingGrace)
		kept.erased = kept.erasing
	}
	kept.erasing = nil
	if time.Since(kept.asked) > rankedFor || errors.Is(err, errSuperseded) {
		all.forgetLocked(kept)
	}
	return rest
}

func (all *rankings) noteErasures(ctx context.Context, kept *keptRanking) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	counts, err := all.erasures(ctx)
	if err == nil {
		all.mu.Lock()
		defer all.mu.Unlock()
		kept.erasing = counts
	}
	return err
}
