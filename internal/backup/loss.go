package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

// Loss is what a salvage could not read. Each list of DIDs or ranges has only the first [shardbackup.NamedLosses].
type Loss struct {
	// Repos counts those that lack some records.
	Repos int      `json:"repos"`
	First []string `json:"first"`
	// Damaged has that count by shard.
	Damaged map[int]int `json:"damaged,omitempty"`
	// Holes counts the ranges of DIDs whose repos are left out. Forgotten counts the repos there that other rows name.
	Holes          int      `json:"holes,omitempty"`
	FirstHoles     []Hole   `json:"firstHoles,omitempty"`
	Forgotten      int      `json:"forgotten,omitempty"`
	FirstForgotten []string `json:"firstForgotten,omitempty"`
	// Labels, Apps and Logs are the shards that lack the labels, the apps' rows, and the change log.
	Labels []int `json:"labels,omitempty"`
	Apps   []int `json:"apps,omitempty"`
	Logs   []int `json:"logs,omitempty"`
	// Empty are the shards that lack all their repos, and Behind those whose last writes are in a Raft log that could not be applied.
	Empty  []int `json:"empty,omitempty"`
	Behind []int `json:"behind,omitempty"`
	// Partial are the shards that had been recovered, and were not whole yet.
	Partial []int `json:"partial,omitempty"`
	// Passed are the shards of which a later, damaged copy has given way. Latest is the address of the backup that has those copies.
	Passed []int  `json:"passed,omitempty"`
	Latest string `json:"latest,omitempty"`
	// Unlisted are the shards for which Exclusions is set. If there are none, it holds for all.
	Unlisted []int `json:"unlisted,omitempty"`
	// Exclusions is set if an order to erase, untrack or hide may be missing.
	Exclusions bool `json:"exclusions,omitempty"`
}

// Hole is a range of DIDs in one shard.
type Hole struct {
	Shard int `json:"shard"`
	shardbackup.Hole
}

func (l *Loss) add(shard int, s survivor) {
	l.Repos, l.First = l.Repos+len(s.Copies), named(l.First, slices.Sorted(maps.Values(s.Copies))...)
	l.Forgotten, l.FirstForgotten = l.Forgotten+s.Forgotten, named(l.FirstForgotten, s.First...)
	for _, hole := range s.Holes {
		if !s.Headless {
			l.Holes, l.FirstHoles = l.Holes+1, named(l.FirstHoles, Hole{shard, hole})
		}
	}
	l.addShard(shard, s.grade())
}

func (l *Loss) addShard(shard int, g grade) {
	for list, applies := range map[*[]int]bool{
		&l.Apps: g.losesApps, &l.Logs: g.losesLog, &l.Labels: g.losesLabels && !g.empty,
		&l.Empty: g.empty, &l.Behind: g.behind && !g.empty, &l.Unlisted: g.losesExclusions || g.behind, &l.Partial: g.partial,
	} {
		if applies {
			*list = append(*list, shard)
		}
	}
	if g.damagedRepos > 0 {
		l.Damaged = maps.Collect(maps.All(l.Damaged))
		l.Damaged[shard] = g.damagedRepos
	}
	l.Exclusions = len(l.Unlisted) > 0
}

func (l *Loss) grade(shard int, applied uint64) grade {
	in := func(list []int) bool { return slices.Contains(list, shard) }
	return grade{empty: in(l.Empty), behind: in(l.Behind), applied: applied, harm: harm{
		losesExclusions: in(l.Unlisted) || l.Exclusions && l.Unlisted == nil,
		losesApps:       in(l.Apps), losesLabels: in(l.Labels), losesLog: in(l.Logs), damagedRepos: l.Damaged[shard], partial: in(l.Partial),
	}}
}

// takeRepos copies what another says of repos.
func (l *Loss) takeRepos(from *Loss) {
	l.Repos, l.First, l.Holes, l.FirstHoles = from.Repos, from.First, from.Holes, from.FirstHoles
	l.Forgotten, l.FirstForgotten = from.Forgotten, from.FirstForgotten
}

func named[T any](list []T, more ...T) []T {
	return append(list, more[:min(len(more), shardbackup.NamedLosses-len(list))]...)
}

// Warnings tells an operator of each kind of loss, and of what follows from it.
func (l *Loss) Warnings() (lines []string) {
	say := func(applies bool, format string, args ...any) {
		if applies {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	var ranges []string
	for _, h := range l.FirstHoles {
		ranges = append(ranges, fmt.Sprintf("in shard %d between %s and %s", h.Shard, cmp.Or(h.After, "the start"), cmp.Or(h.Before, "the end")))
	}
	say(len(l.Passed) > 0, "shards %v come from an earlier copy, since the latest is damaged. They keep its readable orders, but lose what apps have stored since, "+
		"and the later changes of repos whose hosts have gone. To take the damaged copy instead, restore %s.", l.Passed, cmp.Or(l.Latest, "with --latest"))
	say(l.Repos > 0, "some records of %d repos could not be read, and are missing: %s. After a restore those repos are damaged until their hosts repair them.",
		l.Repos, strings.Join(l.First, ", "))
	say(len(l.Empty) > 0, "shards %v are empty, since no copy of them was found that could be read. Give `restore --with` a backup or another salvage that has them, "+
		"or else their repos are fetched from the hosts again; a mirror of chosen repos needs its DIDs tracked again.", l.Empty)
	say(len(l.Behind) > 0, "shards %v may lack the writes of their last minutes, since their Raft log could not be applied, or their latest copy is damaged; to keep such a copy too, salvage its directory by itself.", l.Behind)
	say(len(l.Partial) > 0, "shards %v were recovered, and have yet to get back what they lost. After a restore they fetch that from the hosts.", l.Partial)
	say(l.Holes > 0, "the repos in %d ranges of DIDs are left out: %s. After a restore the hosts' listings bring them back; a mirror of chosen repos needs its DIDs tracked again.",
		l.Holes, strings.Join(ranges, "; "))
	say(l.Forgotten > 0, "%d of those repos are known by name, and will be fetched again unless they are excluded: %s.", l.Forgotten, strings.Join(l.FirstForgotten, ", "))
	say(len(l.Apps) > 0, "the apps' rows and logs in shards %v are left out. After a restore they are built anew, so whatever does not follow from the present records is lost.", l.Apps)
	say(len(l.Labels) > 0, "any labels in shards %v are left out. After a restore they come back only if their labelers send them again.", l.Labels)
	say(len(l.Logs) > 0, "the log of changes in shards %v is left out, so no consumer can be resumed. Each must have its repos replaced, or start again.", l.Logs)
	say(l.Exclusions, "some orders to erase, untrack or hide may be lost, so this backup can be restored only with --exclusions.")
	return lines
}
