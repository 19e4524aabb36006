// Package staleness says how many repos are behind the network, since when, and why.
//
// Each shard's leader keeps a [Tracker] in memory, and a node's [Report] is the sum of its leaders'.
// Both have a fixed size: past it they hold a sample, and their counts are estimates.
package staleness

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// Promised is the lag that a healthy mirror keeps to.
	Promised = 5 * time.Second
	// OverdueAfter is how long a repo may be behind before it counts against the mirror.
	OverdueAfter = time.Minute
	// ActiveFor is how long a repo counts as active after a commit.
	ActiveFor = 24 * time.Hour

	maxGroups = 10
)

// Report describes some shards' repos.
type Report struct {
	// Active counts the repos that have committed in about the last day.
	Active int64 `json:"active"`
	// Behind counts the shown repos that are known to lack a commit, and WaitingCommits the commits that are kept for them.
	Behind         int64 `json:"behind"`
	WaitingCommits int64 `json:"waiting_commits"`
	// Overdue counts the active repos that are over a minute behind. OldestSeconds is how far the furthest active one is.
	Overdue       int64   `json:"overdue"`
	OldestSeconds float64 `json:"oldest_s"`
	// Causes divides up Overdue, and Groups has its largest parts.
	Causes map[Cause]int64 `json:"causes,omitempty"`
	Groups []Group         `json:"groups,omitempty"`
	// Finds has the hosts whose listings have lately shown the most commits that no stream brought.
	Finds HostSample `json:"-" cbor:"finds,omitempty"`
}

// Group is the overdue repos of one host that have one cause.
type Group struct {
	Host          string  `json:"host"`
	Cause         Cause   `json:"cause"`
	Repos         int64   `json:"repos"`
	OldestSeconds float64 `json:"oldest_s"`
}

// Stale reports whether over 1% of the active repos are overdue.
func (r *Report) Stale() bool { return 100*r.Overdue > r.Active }

// Sum adds up reports of different shards.
func Sum(reports []Report) (sum Report) {
	sum.Causes, sum.Finds = map[Cause]int64{}, HostSample{}
	for _, r := range reports {
		sum.Active, sum.Behind, sum.Overdue = sum.Active+r.Active, sum.Behind+r.Behind, sum.Overdue+r.Overdue
		sum.WaitingCommits, sum.OldestSeconds = sum.WaitingCommits+r.WaitingCommits, max(sum.OldestSeconds, r.OldestSeconds)
		sum.Groups = append(sum.Groups, r.Groups...)
		sum.Finds.Add(r.Finds)
		for cause, n := range r.Causes {
			sum.Causes[cause] += n
		}
	}
	sum.Groups, sum.Finds = largest(sum.Groups), sum.Finds.largest(hostsWithFinds)
	return sum
}

// largest joins the groups of one host and cause, and returns the largest, in order.
func largest(groups []Group) []Group {
	joined := map[Group]Group{}
	for _, g := range groups {
		key := Group{Host: g.Host, Cause: g.Cause}
		joined[key] = Group{g.Host, g.Cause, joined[key].Repos + g.Repos, max(joined[key].OldestSeconds, g.OldestSeconds)}
	}
	groups = slices.SortedFunc(maps.Values(joined), func(a, b Group) int {
		return cmp.Or(cmp.Compare(b.Repos, a.Repos), cmp.Compare(a.Host, b.Host), cmp.Compare(a.Cause, b.Cause))
	})
	return groups[:min(len(groups), maxGroups)]
}

// HostSample counts repos by host. Once it has been cut, a small host also stands for those that were left out.
type HostSample map[string]float64

// Cut returns at most n hosts, such that the sum over any set of hosts stays right on average. It is priority sampling, which
// keeps a large host's count exact. Samples that will be added up and cut again need another salt than that cut's.
func (s HostSample) Cut(n int, salt string) HostSample {
	if len(s) <= n {
		return s
	}
	priority := make(map[string]float64, len(s))
	for host, repos := range s {
		priority[host] = repos * math.MaxUint64 / float64(xxhash.Sum64String(salt+host)|1)
	}
	hosts := slices.SortedFunc(maps.Keys(s), func(a, b string) int { return cmp.Compare(priority[b], priority[a]) })
	kept := make(HostSample, n)
	for _, host := range hosts[:n] {
		kept[host] = max(s[host], priority[hosts[n]])
	}
	return kept
}

// largest returns a copy with only the n highest counts.
func (s HostSample) largest(n int) HostSample {
	hosts := slices.SortedFunc(maps.Keys(s), func(a, b string) int { return cmp.Or(cmp.Compare(s[b], s[a]), cmp.Compare(a, b)) })
	kept := HostSample{}
	for _, host := range hosts[:min(n, len(hosts))] {
		kept[host] = s[host]
	}
	return kept
}

// Add adds another's counts.
func (s HostSample) Add(other HostSample) {
	for host, repos := range other {
		s[host] += repos
	}
}

// Share returns the part of the repos, from 0 to 1, that are on the hosts which match.
func (s HostSample) Share(match func(host string) bool) float64 {
	var part, all float64
	for host, repos := range s {
		if all += repos; match(host) {
			part += repos
		}
	}
	return part / max(all, 1)
}
