package budget

import (
	"math"
	"math/bits"
	"time"
)

// How many requests may be open at a host, and how long each is waited for, follow from the one estimate in this file.
//
// A request that took T with n open has cost the host T/n, whether it has one worker or many. So a window of
// target/cost keeps replies coming within the target. The target is twice what a request takes alone: a host
// that works in parallel stays under it, and has its window doubled in each round, while one that queues is held to a few.

const (
	// The window starts at firstWindow, and each reply adds at most two.
	firstWindow = 4
	mostOpen    = 4096
	// Any host may take prompt to reply. On that ground alone it gets no more than usualExports at
	// once, which bring about ampleRate a second, or up to mostAmple times as many if it allows more.
	prompt                             = 2 * time.Second
	usualExports, ampleRate, mostAmple = 96, 2000, 16

	// standstill is the least that OverflowAfter gives.
	standstill = 5 * time.Second

	// LeastPatience is how long any request is waited for, or patienceFactor times as long as its host has lately kept silent.
	LeastPatience  = 30 * time.Second
	patienceFactor = 4
	// Some hosts build a whole export before they answer, and the others tell little of a large one.
	exportPatience = 2 * time.Minute
	// MaxPatience bounds a wait that no reply has justified. It leaves time for a repair within the ten minutes.
	MaxPatience = 8 * time.Minute
)

// Terms come with a permit.
type Terms struct {
	_ struct{} `cbor:",toarray"`

	// First is how long to wait for the reply to begin, and Stall how long it may then pause.
	First, Stall time.Duration
	// Open is how many requests are open on the route, with this one.
	Open int
	// Timeouts is how many the route has had running. See Stretch.
	Timeouts int
	// Alive says that the host has replied lately, so that silence is likely to be work.
	Alive bool
}

// Stretch is the wait that follows so many timeouts running. Only a longer one tells
// a slow host from one that hangs, but it delays the return of the latter. So it comes after 1, 4, 16... of them.
func Stretch(wait time.Duration, timeouts int) time.Duration {
	if n := uint(timeouts); bits.OnesCount(n) != 1 || bits.TrailingZeros(n)%2 == 1 {
		return wait
	}
	return max(wait, min(max(2*wait, exportPatience)*time.Duration(min(timeouts, 2)), MaxPatience))
}

// Finish is how a whole request went, to the end of its reply.
type Finish struct {
	_ struct{} `cbor:",toarray"`

	// Outcome is Succeeded for any answer, Failed if we stopped waiting, Unavailable if the host or its proxy did, and otherwise Unused.
	Outcome Outcome
	// Took leaves out the time in which we were not reading. Silence is the longest wait in it.
	Took, Silence time.Duration
	Open          int // from its Terms
}

// speed is what one route of a host has shown.
type speed struct {
	took, open float64       // recent means, of seconds and of Finish.Open
	alone      float64       // the recent mean of seconds with at most one other open
	slowest    time.Duration // of recent silences that ended in an answer
	givesUp    time.Duration // after so long the host has failed a request that queued, and has answered none later since
	earned     int           // room beyond firstWindow

	timeouts   int // running; those that overlap count as one
	timedOutAt Time
}

// Finished takes in the end of a request.
func (h *Host) Finished(now Time, r Route, f Finish) {
	s := &h.routes[r].speed
	switch {
	case f.Outcome == Succeeded:
		h.replied = now
		s.answered(f)
	case f.Outcome == Unavailable && f.Took > prompt && f.Open > 1:
		s.givesUp = f.Took
	case f.Outcome == Failed && now-f.Took >= s.timedOutAt:
		s.timeouts, s.timedOutAt, s.earned = s.timeouts+1, now, min(s.earned, f.Open/2)
	}
}

func (s *speed) answered(f Finish) {
	took, open := max(f.Took, time.Microsecond).Seconds(), float64(max(f.Open, 1))
	if f.Open <= 2 {
		s.alone = blend(s.alone, took, 3)
	}
	if s.alone > 0 {
		took = min(took, 4*max(2*s.alone, prompt.Seconds())) // One huge export says little of the next.
	}
	samples := min(max(open/4, 2), 32)
	s.took, s.open = blend(s.took, took, samples), blend(s.open, open, samples)
	s.slowest = max(s.slowest-s.slowest/256, f.Silence)
	if s.givesUp += s.givesUp / 256; f.Took > s.givesUp {
		s.givesUp = 0
	}
	s.earned, s.timeouts = min(s.earned+2, mostOpen), 0
}

// blend moves a mean of about so many samples. A mean of zero has none yet.
func blend(mean, sample, samples float64) float64 {
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/samples
}

// Window is how many requests may be open on r. Urgent ones are counted apart, so that no others keep them waiting.
func (h *Host) Window(now Time, r Route) int {
	s := &h.routes[r].speed
	if h.essential && h.Health(now) != Answering {
		return mostOpen // Requests that hang must not keep us from finding it back.
	} else if s.took == 0 {
		return firstWindow
	}
	perSecond := s.open / s.took
	window := prompt.Seconds() * perSecond
	if r == Repo {
		window = min(window, usualExports*min(max(h.Rate(r)/ampleRate, 1), mostAmple))
	}
	if window = max(window, 2*s.alone*perSecond); s.givesUp > 0 {
		window = min(window, s.givesUp.Seconds()*2/3*perSecond)
	}
	return int(max(1, min(math.Round(window), float64(firstWindow+s.earned))))
}

// OverflowAfter is how long a lane with so many open, which fill its window, must have stood still before a request that
// somebody waits for may join them. They may be huge or hang by their own fault, and only one that ends revises the window.
func (h *Host) OverflowAfter(now Time, r Route, open int) time.Duration {
	rt, window, wait := &h.routes[r], h.Window(now, r), standstill
	if rt.unanswered >= window { // They may only be queueing.
		wait = max(wait, 2*rt.speed.slowest)
	}
	return wait * time.Duration(1+open-window)
}

// Terms are those of a request that will be one of so many on r. If a loaded repo waits for it, it is not given longer on a mere chance.
func (h *Host) Terms(now Time, r Route, open int, awaited bool) Terms {
	s := &h.routes[r].speed
	stall := max(LeastPatience, min(patienceFactor*s.slowest, patienceFactor*MaxPatience))
	first, alive := stall, h.recent(now) && !h.hangs
	if r == Repo && !h.hangs && (!awaited || s.slowest == 0) {
		first = max(first, exportPatience)
	}
	if s.took > 0 { // Those ahead of it take their time too.
		first += min(time.Duration(float64(open-1)*s.took/s.open*float64(time.Second)), first*(firstWindow-1))
	} else if r == Repo && !awaited && alive {
		first *= time.Duration(min(open, firstWindow))
	}
	return Terms{First: first, Stall: stall, Open: open, Timeouts: s.timeouts, Alive: alive}
}

// slowest is the longest that the host has lately taken to answer anything.
func (h *Host) slowest() (longest time.Duration) {
	for r := range h.routes {
		longest = max(longest, h.routes[r].speed.slowest)
	}
	return longest
}

// savedSlowest is coarse, so that it changes seldom. It is zero for the many hosts that LeastPatience covers.
func (s *speed) savedSlowest() time.Duration {
	if s.slowest*patienceFactor <= LeastPatience {
		return 0
	}
	return time.Second << bits.Len64(uint64((s.slowest-1)/time.Second))
}
