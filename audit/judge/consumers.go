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

// checkDelays times each change of a repo that the consumer already had, from when any client first saw it. The consumer
// of heads has little to read and moves only when its node fails, so it alone is held to the window's lag.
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
			if feed.Detail == "heads" && change.At > j.deadline(seen) {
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
