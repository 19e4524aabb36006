package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/clock"
)

// relayDelays has the age in seconds at which each relay's commits arrive, for those that bring enough to tell.
func (n *Node) relayDelays() map[string]float64 {
	seconds, correction := map[string]float64{}, n.env.Wall.Agreed().Sub(clock.Steady(time.Now()).Round(0))
	for relay, delay := range n.env.Sched.StreamDelays() {
		seconds[relay] = max(delay+correction, 0).Round(time.Millisecond).Seconds()
	}
	return seconds
}

// streamDelay is the age in seconds at which commits first arrive, from whatever source.
func (n *Node) streamDelay(relays map[string]float64) float64 {
	if age, covers := n.env.Cover.Delay(time.Now()); covers {
		return min(leastOf(relays), age.Round(time.Millisecond).Seconds())
	}
	return leastOf(relays)
}

func leastOf(delays map[string]float64) float64 {
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(delays)))
}
