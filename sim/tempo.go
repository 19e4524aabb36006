package sim

import (
	"slices"
	"sort"
	"time"
)

// A tempo is how fast the schedule of the traffic is played from some moment on.
type tempo struct {
	from    time.Time
	reached time.Duration // of the schedule, by then
	speed   float64
}

// Steer plays the rest of the traffic faster or slower, so that its first phase would have this rate.
// The commits stay the same, and faults keep their times. It does nothing before Play, and must not be called twice at once.
func (n *Network) Steer(rate float64) {
	all := n.tempos.Load()
	if all == nil {
		return
	}
	last, now := (*all)[len(*all)-1], n.clock.now()
	reached := last.reached + time.Duration(float64(now.Sub(last.from))*last.speed)
	n.tempos.Store(new(append(slices.Clip(*all), tempo{now, reached, rate / n.cfg.Traffic[0].Rate})))
}

// dueAt returns the time of a place in the schedule.
func (n *Network) dueAt(after time.Duration) time.Time {
	all := *n.tempos.Load()
	t := all[sort.Search(len(all), func(i int) bool { return all[i].reached > after })-1]
	return t.from.Add(time.Duration(float64(after-t.reached) / t.speed))
}
