package staleness

import (
	"maps"
	"math"
	"time"
)

// A find is a commit that a host's listing shows, and that no stream brought in its time. The repo is then repaired at once, so
// a slow listing never has many behind. But the rate of its finds says how many it has yet to come to.

const (
	// findsFade is the time in which a find loses all but 1/e of its weight.
	findsFade = 30 * time.Second
	// Fewer than leastFinds may be single frames that were lost.
	leastFinds     = 2.5
	forgottenFinds = 0.02
	hostsWithFinds = 16
)

// faded returns the finds as they count after some more time.
func faded(finds HostSample, passed time.Duration) HostSample {
	left := math.Exp(-passed.Seconds() / findsFade.Seconds())
	for host := range finds {
		finds[host] *= left
	}
	maps.DeleteFunc(finds, func(_ string, n float64) bool { return n < forgottenFinds })
	return finds.largest(hostsWithFinds)
}

// EstimateUnstreamed returns how many of a host's repos lack commits, by its recent finds and the time that its listing takes.
func EstimateUnstreamed(finds float64, listing time.Duration) int64 {
	if finds < leastFinds {
		return 0
	}
	return int64(math.Round(finds * max(1, listing.Seconds()/findsFade.Seconds())))
}
