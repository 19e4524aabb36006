package check

import (
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// queuePause is a time without lookups that shows that the mirror had none waiting for the directory's rate limit.
const queuePause = 2 * time.Second

// lookupRaces finds the lookups that may have been on their way when the export brought the key and the repo was loaded.
type lookupRaces struct {
	asked           map[int]bool
	busySince, last time.Time
}

// isLate takes each lookup in order. It excuses only a repo's first, and only if lookups have had no pause since the load.
func (q *lookupRaces) isLate(r sim.Request, loaded time.Time) bool {
	if r.At.Sub(q.last) > queuePause {
		q.busySince = r.At
	}
	raced := !q.asked[r.Repo] && q.busySince.Sub(loaded) <= queuePause
	q.asked[r.Repo], q.last = true, r.At
	return loaded.Before(r.At) && !raced
}
