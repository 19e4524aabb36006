package budget

import "time"

// Health says how likely a request is to hang.
type Health uint8

// The healths, best first.
const (
	Answering Health = iota // the host has replied within answeringTime
	Unproven                // it has not been asked lately, or fails at once
	Hanging                 // its latest request got no reply in HangTime or more
)

const (
	answeringTime = 10 * time.Second
	// HangTime is how long a request must have waited in vain for its host to count as hanging.
	HangTime = 750 * time.Millisecond

	// A host is down after so many failures running, and is then probed ever
	// more rarely, but often enough to leave half of the ten minutes for repair.
	downAfter      = 4
	firstDownPause = 250 * time.Millisecond
	maxDownPause   = time.Minute
	// After so many failures, which take half an hour, it is probed at the longer interval.
	goneAfter = 40
	gonePause = 5 * time.Minute

	// Pauses grow by four times their length for every fewDown hosts that are down, so that
	// all probes together cost no more. A host that has replied within recentTime is exempt.
	fewDown    = 1000
	recentTime = 10 * time.Minute
)

// Health reports on the host.
func (h *Host) Health(now Time) Health {
	switch {
	case h.replied > 0 && now-h.replied < answeringTime:
		return Answering
	case h.hangs:
		return Hanging
	}
	return Unproven
}

// noteHealth takes in any report.
func (h *Host) noteHealth(now Time, r Report) {
	if r.Outcome > Failed {
		h.replied, h.hangs = now, false
	} else if r.Outcome == Failed {
		h.hangs = r.Took >= HangTime
	}
}

func (h *Host) failed(now, granted Time) {
	if h.Down() && granted < h.downSince {
		return
	}
	if h.failures++; h.replied == 0 && h.OthersDown > fewDown && !h.essential {
		h.failures = max(h.failures, downAfter)
	}
	if !h.Down() {
		return
	}
	pause := min(firstDownPause<<min(h.failures-downAfter, 16), maxDownPause)
	switch {
	case h.essential:
		pause = min(pause, 2*time.Second)
	case h.failures >= goneAfter:
		pause = gonePause
	case h.replied == 0 || now-h.replied > recentTime:
		pause = min(pause*time.Duration(1+4*h.OthersDown/fewDown), gonePause)
	}
	h.downSince, h.downUntil = now, now+pause
}

// Down says whether the host has stopped answering.
func (h *Host) Down() bool { return h.failures >= downAfter }

// Failure is how the host last failed.
func (h *Host) Failure() Outcome { return h.failure }

// DownFor is how long requests should stay away, or zero if they may wait for a permit.
func (h *Host) DownFor(now Time, _ Route) time.Duration {
	switch {
	case !h.Down():
		return 0
	case h.downUntil > now:
		return h.downUntil - now
	case h.routes[General].unanswered+h.routes[Repo].unanswered > 0 && !h.essential:
		return strayLife / 2 // The probe hangs.
	}
	return 0
}
