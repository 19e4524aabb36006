package engine

import "time"

// The stream is not live after so much silence, or with so much delay.
const (
	liveSilence = 15 * time.Second
	liveDelay   = 5 * time.Second
)

// Live reports whether a relay's events are coming in, and on time.
func (n *Node) Live() bool {
	for _, src := range n.streams {
		if time.Since(src.Status().LastFrame) < liveSilence {
			return n.env.Pacer.StreamDelay() <= liveDelay
		}
	}
	return false
}
