// Package stages times each stage of a live commit, so that an operator can see where lag comes from.
package stages

import (
	"slices"
	"sync/atomic"
	"time"
)

// Stage is a part of a commit's way. Up to Apply, each begins where the last ends.
type Stage uint8

// The stages, each by the moment at which it ends.
const (
	Read     Stage = iota // its frame has been read. It begins at the revision's date, by the host's clock
	Dispatch              // a core has turned to it
	Verify                // it is parsed, and its signature and proof are checked
	Queue                 // its repo has turned to it
	Apps                  // the apps have run, and its writes are in the open entry
	Entry                 // the entry has closed
	Raft                  // a majority has the entry on disk
	Apply                 // the leader's store shows it
	Feed                  // it is ready for a consumer's connection. It begins where Entry does, and is timed by the consumer's node
	count
)

var names = [count]string{"read", "dispatch", "verify", "queue", "apps", "entry", "raft", "apply", "feed"}

func (s Stage) String() string { return names[s] }

// Bounds are the upper bounds of a histogram's buckets but the last.
var Bounds = [...]time.Duration{
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 5 * time.Second, time.Minute,
}

// Histogram counts commits by their time in one stage. Its buckets are not cumulative.
type Histogram struct {
	Buckets [len(Bounds) + 1]atomic.Int64
	Micros  atomic.Int64
}

// Times has a node's histograms. A nil one counts nothing.
type Times [count]Histogram

// Observe counts some commits that spent so long in a stage.
func (t *Times) Observe(s Stage, took time.Duration, commits int) {
	if t == nil {
		return
	}
	took = min(max(took, 0), time.Hour) // Two of the stages compare different machines' clocks.
	i, _ := slices.BinarySearch(Bounds[:], took)
	t[s].Buckets[i].Add(int64(commits))
	t[s].Micros.Add(int64(commits) * took.Microseconds())
}
