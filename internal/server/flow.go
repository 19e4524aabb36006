package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/staleness"
)

const (
	// A relay has a usual flow once so many samples have found new events. The usual gap is the mean of about flowMemory.
	leastFlow  = 10
	flowMemory = 600
	// A silence of so many usual gaps comes by chance once in three million.
	silentGaps = 15

	reconnectTakes = 5 * time.Second
)

// flow tells a relay that has fallen silent from one that is often quiet.
type flow struct {
	seq       atp.Seq
	newest    atp.Seq   // of the last new event, up to which a node that has restarted reads again
	heard     time.Time // when it last had a new event
	connected time.Time
	samples   int // that found new events, up to flowMemory
	usualGap  time.Duration
}

// after returns the flow with one more sample.
func (f flow) after(s firehose.Status, now time.Time) flow {
	if s.Works() {
		f.connected = now
	}
	switch {
	case s.Seq == 0:
		return f
	case f.seq == 0: // A start finds the relay's last event, however old.
	case s.Seq <= f.seq, s.Seq == f.newest: // Each new connection repeats the frame at its cursor, so frames prove nothing.
		f.seq = s.Seq
		return f
	default:
		gap := now.Sub(f.heard)
		if f.samples >= leastFlow { // One outage must not hide the next.
			gap = min(gap, 4*silentGaps*f.usualGap)
		}
		f.samples = min(f.samples+1, flowMemory)
		f.usualGap += (gap - f.usualGap) / time.Duration(f.samples)
	}
	f.seq, f.newest, f.heard = s.Seq, s.Seq, now
	return f
}

// silence returns how long the relay has sent nothing new, or 0 if that is not unusual or it is down.
func (f flow) silence(now time.Time) time.Duration {
	if quiet := now.Sub(f.heard); f.samples >= leastFlow && quiet > silentGaps*f.usualGap && now.Sub(f.connected) < reconnectTakes {
		return quiet
	}
	return 0
}

// flowing reports whether some relay has lately had a new event. One that a node reads after another has is not new.
func (h *history) flowing() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	first := map[string]flow{} // by relay, that of the node which had its newest event first
	for _, n := range h.nodes {
		for relay, f := range n.flows {
			if n.answered && f.samples > 0 && cmp.Or(cmp.Compare(f.newest, first[relay].newest), first[relay].heard.Compare(f.heard)) > 0 {
				first[relay] = f
			}
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(first)), func(f flow) bool { return time.Since(f.heard) < staleness.FlowLasts })
}

// eachRelay raises one alert for a relay, with the highest figure that any node has for it.
func eachRelay(figures func(NodeStats) map[string]float64, check func(relay string, seconds float64, raise raiser)) func(*Status, raiser) {
	return func(s *Status, raise raiser) {
		highest := map[string]float64{}
		for _, n := range s.Nodes {
			for relay, seconds := range figures(n) {
				highest[relay] = max(highest[relay], seconds)
			}
		}
		for _, relay := range slices.Sorted(maps.Keys(highest)) {
			check(relay, highest[relay], raise)
		}
	}
}

var checkRelaySilent = eachRelay(func(n NodeStats) map[string]float64 { return n.SilentSeconds }, func(relay string, seconds float64, raise raiser) {
	raise(true, "%s is connected, but its usual flow of events stopped %v ago", relay, wholeSeconds(seconds))
})

var checkRelayLate = eachRelay(func(n NodeStats) map[string]float64 {
	if n.StreamLateSeconds > promisedLag {
		return nil // All are late, which is another alert.
	}
	return n.RelayLateSeconds
}, func(relay string, seconds float64, raise raiser) {
	raise(seconds > promisedLag, "commits from %s are about %v old when they arrive; another source is on time", relay, wholeSeconds(seconds))
})
