package cluster

import (
	"slices"
	"time"
)

// trend is a node's workload over the last seconds, as the controller has seen it.
type trend struct {
	readings []reading // oldest first; only the first may be older than fullFor
	movedAt  time.Time // when it last gave or took leads for relief
	givenAt  time.Time // when it last got one for balance
}

type reading struct {
	at time.Time
	workload
}

func (t *trend) note(w workload, now time.Time) {
	t.readings = append(t.readings, reading{now, w})
	for len(t.readings) > 1 && now.Sub(t.readings[1].at) >= fullFor {
		t.readings = t.readings[1:]
	}
}

func (t *trend) last() workload { return t.readings[len(t.readings)-1].workload }

// always reports whether a condition has held for so long, and with the leads that the node has now.
func (t *trend) always(d time.Duration, now time.Time, holds func(workload) bool) bool {
	for _, r := range slices.Backward(t.readings) {
		if !holds(r.workload) || r.at.Before(t.movedAt) {
			break
		}
		if now.Sub(r.at) >= d {
			return true
		}
	}
	return false
}

// calm reports whether no event has waited so long in the last second.
func (t *trend) calm(wait time.Duration, now time.Time) bool {
	return !slices.ContainsFunc(t.readings, func(r reading) bool { return now.Sub(r.at) <= steadyAfter && max(r.Backlog, r.Worst) >= wait })
}

func (t *trend) mostUsed() (most float64) {
	for _, r := range t.readings {
		most = max(most, r.used())
	}
	return most
}

// speed is how many seconds of the stream the node has worked off in a second, since it fell behind or its leads changed.
func (t *trend) speed(now time.Time) (speed float64, known bool) {
	first := len(t.readings) - 1
	for ; first > 0 && t.readings[first].Backlog > LateAge/2 && now.Sub(t.readings[first].at) < lateFor; first-- {
		before, r := t.readings[first-1], t.readings[first]
		// A backlog that grows faster than time passes has come with a lead.
		if !before.at.After(t.movedAt) || r.Backlog-before.Backlog > r.at.Sub(before.at)+LateAge {
			break
		}
	}
	from := t.readings[first]
	took := now.Sub(from.at)
	if took < time.Second {
		return 0, false
	}
	return 1 - float64(t.last().Backlog-from.Backlog)/float64(took), true
}
