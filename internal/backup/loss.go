package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/store"
)

// Loss is what a salvage could not read. Each list of DIDs or ranges has only the first [store.NamedLosses].
type Loss struct {
	// Repos counts those that lack some records.
	Repos int      `json:"repos"`
	First []string `json:"first"`
	// Holes counts the ranges of DIDs whose repos are left out. Forgotten counts the repos there that other rows name.
	Holes          int      `json:"holes,omitempty"`
	FirstHoles     []Hole   `json:"firstHoles,omitempty"`
	Forgotten      int      `json:"forgotten,omitempty"`
	FirstForgotten []string `json:"firstForgotten,omitempty"`
	// Apps and Logs are the shards that lack the apps' rows, and the change log.
	Apps []int `json:"apps,omitempty"`
	Logs []int `json:"logs,omitempty"`
	// Exclusions is set if an order to erase, untrack or hide may be missing.
	Exclusions bool `json:"exclusions,omitempty"`
}

// Hole is a range of DIDs in one shard.
type Hole struct {
	Shard int `json:"shard"`
	store.Hole
}

func (l *Loss) add(shard int, s *store.Survey) {
	l.Repos, l.First = l.Repos+len(s.Copies), named(l.First, slices.Sorted(maps.Values(s.Copies))...)
	l.Forgotten, l.FirstForgotten = l.Forgotten+s.Forgotten, named(l.FirstForgotten, s.First...)
	for _, hole := range s.Holes {
		l.Holes, l.FirstHoles = l.Holes+1, named(l.FirstHoles, Hole{shard, hole})
	}
	if s.LosesApps() {
		l.Apps = append(l.Apps, shard)
	}
	if s.LosesLog() {
		l.Logs = append(l.Logs, shard)
	}
	l.Exclusions = l.Exclusions || s.LosesExclusions()
}

func named[T any](list []T, more ...T) []T {
	return append(list, more[:min(len(more), store.NamedLosses-len(list))]...)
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
	say(l.Repos > 0, "some records of %d repos could not be read, and are missing: %s. After a restore those repos are damaged until their hosts repair them.",
		l.Repos, strings.Join(l.First, ", "))
	say(l.Holes > 0, "the repos in %d ranges of DIDs are left out: %s. After a restore the hosts' listings bring them back; a mirror of chosen repos needs its DIDs tracked again.",
		l.Holes, strings.Join(ranges, "; "))
	say(l.Forgotten > 0, "%d of those repos are known by name, and will be fetched again unless they are excluded: %s.", l.Forgotten, strings.Join(l.FirstForgotten, ", "))
	say(len(l.Apps) > 0, "the apps' rows and logs in shards %v are left out. After a restore they are built anew, so whatever does not follow from the present records is lost.", l.Apps)
	say(len(l.Logs) > 0, "the log of changes in shards %v is left out, so no consumer can be resumed. Each must have its repos replaced, or start again.", l.Logs)
	say(l.Exclusions, "some orders to erase, untrack or hide may be lost, so this backup can be restored only with --exclusions.")
	return lines
}
