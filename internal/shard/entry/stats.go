package entry

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/stages"
)

// LagBounds are the upper bounds of the lag histogram's buckets.
var LagBounds = [...]time.Duration{
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond,
	5 * time.Second, 15 * time.Second, time.Minute,
}

// Stats counts the commits of a node's leaders.
type Stats struct {
	Commits atomic.Int64
	// Lag runs from a commit's arrival to its apply here. The last bucket has no bound.
	Lag      [len(LagBounds) + 1]atomic.Int64
	LagNanos atomic.Int64
	// Late counts the commits that were still waiting after the promised lag.
	Late   atomic.Int64
	Stages stages.Times
}

// Observe counts some commits that took so long.
func (s *Stats) Observe(lag time.Duration, commits int64) {
	i, _ := slices.BinarySearch(LagBounds[:], lag)
	s.Lag[i].Add(commits)
	s.LagNanos.Add(commits * int64(lag))
}

// ObserveLate adds to Late.
func (s *Stats) ObserveLate(commits int64) { s.Late.Add(commits) }
