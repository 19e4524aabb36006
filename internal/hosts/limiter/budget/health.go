package budget

import (
	"cmp"
	"slices"
	"time"
)

// Health says how likely a request is to hang.
type Health uint8

// The healths, best first.
const (
	Answering Health = iota // the host has replied within answeringTime, and twice what it may take
	Unproven                // it has not been asked lately, or fails at once
	Hanging                 // it has answered nothing while a request waited for HangTime or more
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
	// A dead domain's exports wait for as long as it has been failing, up to this. A reply to its listing ends that.
	deadExportPause = time.Hour

	// A route may seem down through a few accounts of its own. So while the host works otherwise, an awaited request waits no longer than this.
	awaitedPause = time.Second

	// After a probe, the other routes may go this much sooner than the one that made it.
	routeLead = 3 * time.Second

	// Pauses grow by four times their length for every fewDown hosts that are down, so that
	// all probes together cost no more. A host that has replied within recentTime is exempt.
	fewDown    = 1000
	recentTime = 10 * time.Minute
)

// Health reports on the host.
func (h *Host) Health(now Time) Health {
	switch {
	case h.replied > 0 && now-h.replied < answeringTime+2*h.slowest():
		return Answering
	case h.hangs:
		return Hanging
	}
	return Unproven
}

// health is what failures have shown of a host.
type health struct {
	// OthersDown is about how many hosts of the whole network are down. The owner keeps it up to date.
	OthersDown int

	essential bool
	replied   Time // when the latest reply of any kind came
	hangs     bool
	failure   Outcome // the latest
	outage    outage  // of all routes together
}

// outage is a run of failures.
type outage struct {
	failures     int
	began        Time
	since, until Time // of the latest pause
}

func (o *outage) down() bool { return o.failures >= downAfter }

// noteHealth takes in any report.
func (h *health) noteHealth(now Time, r Report) {
	if r.Outcome > Failed {
		h.replied, h.hangs = now, false
	} else if r.Outcome == Failed {
		h.hangs = r.Took >= HangTime && h.replied <= max(0, now-r.Age-r.Took)
	}
}

func (h *health) recent(now Time) bool { return h.replied > 0 && now-h.replied < recentTime }

// IsLikelyDead reports whether the host has never replied, and is one of very many that are down.
func (h *health) IsLikelyDead() bool { return h.replied == 0 && h.OthersDown > fewDown && !h.essential }

func (h *Host) failed(now Time, r Report, granted Time) {
	h.failure = r.Outcome
	own := &h.routes[r.Route].outage
	h.prolong(own, now, granted)
	if h.prolong(&h.outage, now, granted); h.Down() && own.failures != h.outage.failures {
		own.until = max(own.until, h.outage.until+min((h.outage.until-now)/8, routeLead)) // Another route gets the next probe.
	}
	if r.Route == Repo && h.IsLikelyDead() {
		own.until = max(own.until, now+min(now-own.began, deadExportPause))
	}
}

// failsAlone reports whether r is down, and another route has been served since its outage began.
func (h *Host) failsAlone(r Route) bool {
	own := &h.routes[r].outage
	return own.down() && slices.ContainsFunc(h.routes[:], func(other route) bool { return other.served > own.began })
}

// worksOtherwise reports whether r fails alone, by the word of a route that has been served lately and has not failed since.
func (h *Host) worksOtherwise(now Time, r Route) bool {
	own := &h.routes[r].outage
	return own.down() && slices.ContainsFunc(h.routes[:], func(other route) bool {
		return other.served > own.began && now-other.served < recentTime && other.outage.failures == 0
	})
}

func (h *health) prolong(o *outage, now, granted Time) {
	if o.down() && granted < o.since {
		return
	}
	o.began = cmp.Or(o.began, now)
	if o.failures++; h.IsLikelyDead() {
		o.failures = max(o.failures+1, downAfter) // Each failure counts twice.
	}
	if !o.down() {
		return
	}
	pause := min(firstDownPause<<min(o.failures-downAfter, 16), maxDownPause)
	switch {
	case h.essential:
		pause = min(pause, 2*time.Second)
	case o.failures >= goneAfter:
		pause = gonePause
	case !h.recent(now):
		pause = min(pause*time.Duration(1+4*h.OthersDown/fewDown), gonePause)
	}
	o.since, o.until = now, now+pause
}

// recovered takes in a reply. If the whole host was down, its other routes may be back too.
func (h *Host) recovered(r Route) {
	if h.Down() {
		for i := range h.routes {
			h.routes[i].outage.until = 0
		}
	}
	h.outage, h.routes[r].outage = outage{}, outage{}
}

// Down says whether the host has stopped answering.
func (h *health) Down() bool { return h.outage.down() }

// Failure is how the host last failed.
func (h *health) Failure() Outcome { return h.failure }

// sharesOutage says whether the host's outage holds for r. Only one method may be broken, so
// at a host that has lately replied, a route goes on until it has failed itself.
func (h *Host) sharesOutage(now Time, r Route) bool {
	return h.Down() && (h.routes[r].outage.failures > 0 || !h.recent(now))
}

// DownFor is how long requests on r should stay away, or zero if they may wait for a permit.
func (h *Host) DownFor(now Time, r Route) time.Duration {
	if rt := &h.routes[r]; rt.awaited && h.worksOtherwise(now, r) {
		return max(min(rt.outage.until, rt.outage.since+awaitedPause)-now, 0)
	}
	var until Time
	var unanswered int
	if rt := &h.routes[r]; rt.outage.down() {
		until, unanswered = rt.outage.until, rt.unanswered
	}
	if h.sharesOutage(now, r) {
		until = max(h.routes[r].outage.until, h.outage.until)
		for i := range h.routes {
			unanswered += h.routes[i].unanswered
		}
	}
	if until <= now && unanswered > 0 && !h.essential {
		return min(max(now-until, permitLife), LeastPatience/2) // The probe is slow, or hangs.
	}
	return min(max(until-now, 0), gonePause+routeLead) // Another route may show sooner that the host is back.
}
