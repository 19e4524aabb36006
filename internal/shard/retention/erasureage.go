package retention

import (
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// erasureAges has when this leader first saw the last entry of each account that is being erased.
type erasureAges map[string]logSighting

// of returns how old that entry surely is. Its position is a date, but perhaps by a wrong clock.
func (ages *erasureAges) of(did string, position uint64, witnessed time.Time) time.Duration {
	if *ages == nil {
		*ages = erasureAges{}
	}
	seen, known := (*ages)[did]
	if !known || seen.head != position {
		seen = logSighting{at: time.Now(), head: position}
	}
	// The first reading of the date stands, so that a clock which jumps later ends no wait.
	if seen.date.IsZero() && !witnessed.IsZero() {
		seen.date = witnessed.Add(-time.Since(seen.at))
	}
	(*ages)[did] = seen
	return max(0, seen.date.Sub(changelog.TimeOf(position))) + time.Since(seen.at)
}

func (ages *erasureAges) forget(dids []string) {
	for _, did := range dids {
		delete(*ages, did)
	}
}
