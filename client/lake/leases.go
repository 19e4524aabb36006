package lake

import (
	"fmt"
	"time"
)

// longestLease bounds how long one reader holds deleted rows and room back.
const longestLease = 24 * time.Hour

// leaseOf reads the name of a file with which a reader keeps replaced files for a long query.
// It has the Unix time at which the query began, and the hours that it may take.
func leaseOf(name string) (from, until time.Time, ok bool) {
	var seconds int64
	var hours uint32
	_, err := fmt.Sscanf(name, manifestsDir+"/lease-%d-%d", &seconds, &hours)
	from = time.Unix(seconds, 0)
	return from, from.Add(time.Duration(min(hours, uint32(longestLease/time.Hour))) * time.Hour), err == nil
}

// horizon returns the time before which a file must have been replaced, if no query is to need it. The names were listed after now.
func (w *writer) horizon(names []string, now time.Time) time.Time {
	oldest := now
	for _, name := range names {
		if from, until, ok := leaseOf(name); ok && until.After(now) && from.Before(oldest) {
			oldest = from
		}
	}
	return oldest.Add(-w.Keep)
}
