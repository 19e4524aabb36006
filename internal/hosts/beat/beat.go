// Package beat names the moments at which routine requests begin. Those that begin together
// share their messages, leases and syncs, which cost far more than the requests themselves.
package beat

import "time"

// Length is the time between two beats.
const Length = 2 * time.Second

// Until is how long after t the next beat comes. It goes by the date, so nodes whose clocks agree keep the same beat.
func Until(t time.Time) time.Duration { return t.Truncate(Length).Add(Length).Sub(t) }
