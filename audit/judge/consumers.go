package judge

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

// Delay says how long after the first client one consumer got the changes of a window.
type Delay struct {
	P99, Max time.Duration
}

// checkDelays times each change of a repo that the consumer already had, from when any client first saw it. Each is held
// to the window's lag. The consumer of heads moves only when its node fails. The others move of their own accord, also to
// nodes that are down, so their time between connections is not counted.
func (j *judge) checkDelays(feed *record.Feed, epochs []*epoch) {
	delays := make([][]time.Duration, len(j.Windows))
	loaded, newest := make([]record.Time, len(j.rec.Repos)), make([]sim.Rev, len(j.rec.Repos))
	for conn, changes := range feed.ByConn() {
		if conn.Fresh {
			clear(newest)
		}
		for _, change := range changes {
			i, ok := j.find(change.Repo, change.Rev)
			if !ok || change.Notice || change.Rev <= newest[change.Repo] {
				continue
			}
			first := newest[change.Repo] == 0
			newest[change.Repo] = change.Rev
			if first {
				loaded[change.Repo] = change.At
				continue
			}
			e := epochs[slices.IndexFunc(epochs, func(e *epoch) bool { return e.holds(change.At) })]
			seen := e.seen[change.Repo][i]
			if seen < loaded[change.Repo] {
				continue
			}
			w := j.windowIndex(seen)
			delays[w] = append(delays[w], change.At.Sub(seen))
			if due := j.deadline(seen); change.At > due && (feed.Detail == "heads" || change.At.Sub(due) > away(feed, seen, change.At)) {
				j.violate(FeedLate, seen, "%s got %s at %s after %v", feed.Name, j.rec.Repos[change.Repo].DID, change.Rev, change.At.Sub(seen))
			}
		}
	}
	for w, all := range delays {
		var delay Delay
		if slices.Sort(all); len(all) > 0 {
			delay = Delay{all[len(all)*99/100], all[len(all)-1]}
		}
		j.Windows[w].Delays = append(j.Windows[w].Delays, delay)
	}
}

// away returns for how much of the time from one moment to another a consumer was between connections.
func away(feed *record.Feed, from, to record.Time) (total time.Duration) {
	for i := 1; i < len(feed.Conns); i++ {
		total += max(min(feed.Conns[i].At, to).Sub(max(feed.Conns[i-1].Ended, from)), 0)
	}
	return total
}
