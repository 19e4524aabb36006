package backup

// Which copy of a shard is taken. See journal/the-fullest-copy.md.

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
)

// grade is how late a copy is, and what it lacks.
type grade struct {
	empty   bool
	behind  bool // see [replica.Stopped]
	applied uint64
	harm
}

type harm struct {
	losesExclusions, losesApps, losesLabels, losesLog, partial bool
	forgotten, holes, damagedRepos                             int
}

func (s survivor) grade() grade {
	return grade{s.Headless, s.behind, s.applied, harm{s.LosesExclusions() || s.recovered.Closed, s.LosesApps(), s.LosesLabels(), s.LosesLog(), s.recovered.Partial(), s.Forgotten, len(s.Holes), len(s.Copies)}}
}

var oneIf = map[bool]int{true: 1}

// lacks weighs what is missing of the data. Orders do not count, since they are merged, nor the change log, which no consumer could go on in anyway.
func (h harm) lacks() []int {
	return []int{oneIf[h.partial], oneIf[h.losesApps], h.forgotten, h.holes, h.damagedRepos, oneIf[h.losesLabels]}
}

// mayHaveHoles reports whether some repos' states may be lost, but not all.
func (g grade) mayHaveHoles() bool { return !g.empty && g.losesApps && g.losesLog }

// soundestFirst puts any copy before an empty one, then the one that lacks less, then the later.
func soundestFirst(a, b grade) int {
	return cmp.Or(oneIf[a.empty]-oneIf[b.empty], slices.Compare(a.lacks(), b.lacks()), latestFirst(a, b))
}

// latestFirst is the operator's other choice.
func latestFirst(a, b grade) int {
	return cmp.Or(oneIf[a.empty]-oneIf[b.empty], cmp.Compare(b.applied, a.applied), slices.Compare(a.lacks(), b.lacks()),
		oneIf[a.losesExclusions]-oneIf[b.losesExclusions], oneIf[a.losesLog]-oneIf[b.losesLog])
}

// choose returns the index of the first copy by a rule. It notes in loss what that one lacks, and what goes with the later ones.
func choose(shard int, copies []grade, rule func(a, b grade) int, loss *Loss) int {
	taken := slices.MinFunc(copies, rule)
	best := slices.Index(copies, taken)
	for _, g := range copies {
		if g.applied > taken.applied {
			taken.losesExclusions = taken.losesExclusions || g.losesExclusions
			if !g.empty && !slices.Contains(loss.Passed, shard) {
				loss.Passed = append(loss.Passed, shard)
			}
		}
	}
	loss.addShard(shard, taken)
	return best
}

// ordersAmong reads a dump's small rows. An undated exclusion may have been lifted without a trace, so it is left out
// if the copy is earlier than the one taken, or if the first shard decides it.
func ordersAmong(rows replica.Rows, shard int, earlier bool) ([]orders.Order, error) {
	all, ended := orders.Set{}, errors.New("the small rows end")
	err := rows(func(batch []byte) error {
		if len(batch) <= batchrepr.HeaderLen {
			return ended
		}
		list, err := store.Shard(shard).OrdersIn(batch)
		all.Add(list)
		return err
	})
	if err != nil && !errors.Is(err, ended) {
		return nil, err
	}
	return slices.DeleteFunc(all.Sorted(), func(o orders.Order) bool {
		return (earlier || shard != 0 && o.Key().Topic.Shared()) && o.Undated() && o.Status.Excludes()
	}), nil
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
