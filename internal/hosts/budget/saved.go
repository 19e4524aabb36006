package budget

import (
	"cmp"
	"math"
	"time"
)

// Saved is what a new owner must know. It is comparable, and coarse enough to
// change seldom. It holds durations, never times, as clocks may be skewed.
type Saved struct {
	Apart  bool                   `cbor:"1,keyasint,omitempty"`
	Limits [numLimits]SavedStated `cbor:"2,keyasint"`
	Down   bool                   `cbor:"5,keyasint,omitempty"`
	Hangs  bool                   `cbor:"6,keyasint,omitempty"`
	Paces  [numPaces]SavedPace    `cbor:"7,keyasint"`
}

// SavedStated is a limit that the host states.
type SavedStated struct {
	Limit     int           `cbor:"1,keyasint,omitempty"`
	Window    time.Duration `cbor:"3,keyasint,omitempty"`
	Pause     time.Duration `cbor:"7,keyasint,omitempty"`
	ByAddress bool          `cbor:"8,keyasint,omitempty"`
	Overruns  int           `cbor:"9,keyasint,omitempty"`
}

// SavedPace is what trial has found.
type SavedPace struct {
	Rate        float64       `cbor:"1,keyasint,omitempty"`
	Limit       float64       `cbor:"2,keyasint,omitempty"`
	Round       time.Duration `cbor:"3,keyasint,omitempty"`
	Hold        time.Duration `cbor:"4,keyasint,omitempty"`
	Pause       time.Duration `cbor:"5,keyasint,omitempty"`
	Trusted503s int           `cbor:"6,keyasint,omitempty"`
}

// Save returns the state to replicate.
func (h *Host) Save(now Time) Saved {
	s := Saved{Apart: h.apart != none, Down: h.Down(), Hangs: h.Health(now) == Hanging}
	for i := range h.limits {
		l := &h.limits[i]
		s.Limits[i] = SavedStated{Limit: l.limit, Window: l.window, Pause: roundPause(l.paused - now), ByAddress: l.byAddress}
		if l.sliding() || now-l.overrunAt < overrunMemory {
			s.Limits[i].Overruns = l.overruns
		}
	}
	for i := range h.paces {
		p, out := &h.paces[i], &s.Paces[i]
		if p.limit > 0 {
			*out = SavedPace{Rate: p.limit * (1 - margin), Limit: p.limit, Round: p.round, Hold: p.hold, Trusted503s: p.trusted503s}
		} else if p.rate >= 256 {
			out.Rate = math.Pow(4, math.Floor(math.Log2(p.rate)/2))
		}
		if out.Pause = roundPause(p.paused - now); p.shut != nil && !p.shut.unsure {
			out.Pause = max(out.Pause, roundPause(p.shut.probe-now))
		}
	}
	return s
}

func roundPause(left time.Duration) time.Duration {
	step := time.Second
	if left <= 0 {
		return 0
	} else if left > 5*time.Second {
		step *= 5
	}
	return left.Truncate(step) + step
}

// Restore carries on from an earlier owner, whose permits are all void by start.
func (h *Host) Restore(start Time, s Saved) {
	if s.Apart {
		h.apart = otherCount
	}
	if h.hangs = s.Hangs; s.Down {
		h.outage.failures = downAfter
	}
	h.company = company{lastTake: start, calm: math.MinInt32} // The count holds the earlier owner's requests.
	for i, saved := range s.Limits {
		l := &h.limits[i]
		*l = stated{
			ledger:    ledger{limit: saved.Limit, window: saved.Window, remaining: saved.Limit},
			byAddress: saved.ByAddress, even: even{next: start}, overruns: saved.Overruns, overrunAt: start, lastTake: start,
		}
		l.paused = start + max(saved.Pause, l.handover())
	}
	for i, saved := range s.Paces {
		p := &h.paces[i]
		p.estimate = estimate{rate: p.rate, limit: saved.Limit, round: saved.Round, hold: saved.Hold, wait: saved.Hold}
		if p.setRate(cmp.Or(saved.Rate, p.rate)); p.limit > 0 {
			p.sample, p.sampleAt = p.limit, start
		}
		p.lastTake, p.paused, p.trusted503s = start, start+saved.Pause, saved.Trusted503s
	}
}

// Paused says whether s holds a pause, and so will change with time alone.
func (s Saved) Paused() (paused bool) {
	for _, l := range s.Limits {
		paused = paused || l.Pause > 0
	}
	for _, p := range s.Paces {
		paused = paused || p.Pause > 0
	}
	return paused
}
