package backup

// Which copy of a shard has the most of it. See journal/the-fullest-copy.md.

import (
	"cmp"
	"errors"
	"slices"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

// grade is how late a copy is, and what it lacks.
type grade struct {
	empty   bool
	applied uint64
	harm
}

type harm struct {
	losesExclusions, losesApps, losesLabels, losesLog, partial bool
	forgotten, holes, damagedRepos                             int
}

func (s survivor) grade() grade {
	return grade{s.Headless, s.applied, harm{s.LosesExclusions() || s.recovered.Closed, s.LosesApps(), s.LosesLabels(), s.LosesLog(), s.recovered.Partial(), s.Forgotten, len(s.Holes), len(s.Copies)}}
}

var oneIf = map[bool]int{true: 1}

func (h harm) weights() []int {
	return []int{oneIf[h.losesExclusions], oneIf[h.partial], oneIf[h.losesApps], h.forgotten, h.holes, h.damagedRepos, oneIf[h.losesLabels], oneIf[h.losesLog]}
}

func (g grade) lacksLessThan(other grade) bool {
	return !g.empty && slices.Compare(g.weights(), other.weights()) < 0
}

// compare puts any before an empty one, then the later, then the one that lacks less.
func (g grade) compare(other grade) int {
	return cmp.Or(oneIf[g.empty]-oneIf[other.empty], cmp.Compare(other.applied, g.applied), slices.Compare(g.weights(), other.weights()))
}

// mayBeat reports whether [fullest] could prefer it to another.
func (g grade) mayBeat(other grade) bool { return g.compare(other) < 0 || g.lacksLessThan(other) }

// fullest returns the latest copy, unless that is damaged and no repo has changed since a sounder one, or it has lost many of
// another's repos. It reads headers only then. losesOrders says that a later copy was passed over, whose orders may differ.
func fullest[T any](copies []T, gradeOf func(T) grade, headerOf func(T) (store.Header, error)) (best T, losesOrders bool, _ error) {
	copies = slices.SortedStableFunc(slices.Values(copies), func(a, b T) int { return gradeOf(a).compare(gradeOf(b)) })
	best = copies[0]
	for _, earlier := range copies[1:] {
		sounder, holes := gradeOf(earlier).lacksLessThan(gradeOf(best)), gradeOf(best).mayHaveHoles() && !gradeOf(earlier).empty
		if !sounder && !holes {
			continue
		}
		then, err := headerOf(earlier)
		now, nowErr := headerOf(best)
		if err = errors.Join(err, nowErr); err != nil {
			return best, false, err
		}
		if sounder && sameRepos(&then, &now) {
			best = earlier
		} else if holes && lacksMany(&then, &now) {
			best, losesOrders = earlier, true
		}
	}
	return best, losesOrders, nil
}

// lacksMany reports whether a copy names a tenth fewer repos than an earlier one has loaded. No fill can bring those back.
func lacksMany(then, now *store.Header) bool {
	var named int64
	for _, count := range now.Repos[store.Waiting:] {
		named += count
	}
	return 10*named < 9*(then.Repos[store.InSync]+then.Repos[store.Behind]+then.Repos[store.Parked])
}

// sameRepos reports whether no repo has changed or been added between two copies, and no setting or order.
func sameRepos(then, now *store.Header) bool {
	var added int64
	for tally := range now.Repos {
		added += now.Repos[tally] - then.Repos[tally]
	}
	return added <= 0 && then.Changes.Era == now.Changes.Era && then.Changes.Bytes == now.Changes.Bytes &&
		then.Erasures == now.Erasures && then.Excluded == now.Excluded && then.Scope == now.Scope && then.FilterChange.Order == now.FilterChange.Order
}

var errFound = errors.New("found")

// headerAmong reads no further than it must. It adds the orders, which come before the header, to its digest of exclusions.
func headerAmong(rows replica.Rows, shard int) (h store.Header, err error) {
	var orders uint64
	err = rows(func(batch []byte) error {
		sum, err := shardbackup.SumOrders(batch)
		var found bool
		if h, found = store.Shard(shard).HeaderIn(batch); found {
			h.Excluded += orders + sum
			return cmp.Or(err, errFound)
		}
		orders += sum
		return err
	})
	if errors.Is(err, errFound) {
		return h, nil
	}
	return h, err
}

// Supersedes reports whether it may replace a copy of a shard that ends at some entry. What a salvage could not read, that copy may have.
func (s *Stored) Supersedes(shard int, last uint64) bool {
	info, err := infoOf(s.Manifest)
	return err == nil && info.Loss.grade(shard, 0) == grade{} && s.Manifest.Shards[shard].Last().Applied > last
}

// MayLackRepos reports whether a shard is from a salvage that could not read all its states.
func (s *Stored) MayLackRepos(shard int) bool {
	info, err := infoOf(s.Manifest)
	g := info.Loss.grade(shard, 0)
	return err != nil || g.empty || g.mayHaveHoles()
}
