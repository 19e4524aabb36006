package store

import "time"

// In a burst, merges would take most of the share that is left for loading. So they are put off, and reads pay for that
// with more layers. The debt is bounded in layers, and in time so that a node which is always short does not keep it for good.
const (
	mostOwedLayers = 512
	mostOwedTime   = 2 * time.Minute
	// Each second that merges were put off takes so many to earn again, once they have caught up.
	earnSlower = 4
)

// mergeDebt decides when merges are put off.
type mergeDebt struct {
	owed  time.Duration
	spent bool // a bound was reached, and half of the time has yet to be earned again
}

// step is called once in planEvery. It reports whether merges are put off until the next call.
func (d *mergeDebt) step(scarce bool, shards []*candidate) bool {
	var behind bool
	for _, c := range shards {
		behind = behind || c.strained()
		if len(c.layers) >= mostOwedLayers || c.largeLayers() >= strainedLargeLayers {
			d.owed = mostOwedTime
		}
		scarce = scarce && !c.pressed // An erasure waits.
	}
	d.spent = d.owed >= mostOwedTime || d.spent && d.owed > mostOwedTime/2
	if scarce && !d.spent {
		d.owed += planEvery
		return true
	} else if !behind {
		d.owed = max(d.owed-planEvery/earnSlower, 0)
	}
	return false
}
