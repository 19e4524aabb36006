package staleness

import "github.com/larkfeed/atmirror/internal/actor"

// Cause is why a repo is behind.
type Cause string

// The causes.
const (
	Gap        Cause = "gap"
	Unstreamed Cause = "unstreamed"
	Failing    Cause = "failing"
	Backoff    Cause = "backoff"
	Key        Cause = "key"
	Parked     Cause = "parked"
	Busy       Cause = "busy"
)

// Explanations has each cause in words.
var Explanations = map[Cause]string{
	Gap:        "commits were missing from the stream, and the repos wait for their turn to be fetched",
	Unstreamed: "the host lists commits that no stream has brought",
	Failing:    "fetches from the host fail",
	Backoff:    "the repos need one fetch after another, so those are spaced out",
	Key:        "commits wait for keys from the directory",
	Parked:     "an app fails on the repos, or their copies are damaged",
	Busy:       "commits wait for a large change or a backlog to finish",
}

// DependsOnHost reports whether only a fetch can end it.
func (c Cause) DependsOnHost() bool { return c != Key && c != Parked && c != Busy }

// CauseOf returns "" unless readers are shown the repo, and it is known to lack a commit.
func CauseOf(s *actor.State) Cause {
	switch {
	case !s.Served() || !s.Behind && !s.Claimed && s.Inbox == 0 && s.Seen <= s.Rev:
		return ""
	case s.Parked() || s.Damaged:
		return Parked
	case s.WaitsForKey() || s.LookupFailures > 0:
		return Key
	case s.Behind && s.FailingSince != 0:
		return Failing
	case s.Claimed && s.Seen <= s.Rev && s.Inbox == 0:
		return Unstreamed
	case s.Behind && s.FetchAt != 0 && s.Strikes > 0:
		return Backoff
	case s.Seen <= s.Rev && s.Inbox > 0 && !s.Review: // No signature of theirs has held yet.
		return Key
	case s.Behind:
		return Gap
	}
	return Busy
}
