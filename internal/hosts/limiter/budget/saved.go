package budget

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Saved is what a new owner must know. It is comparable, and coarse enough to
// change seldom. It holds durations, never times, as clocks may be skewed.
type Saved struct {
	Apart   bool                    `cbor:"1,keyasint,omitempty"`
	Buckets [numBuckets]SavedBucket `cbor:"2,keyasint"`

	FrontLimit  int           `cbor:"3,keyasint,omitempty"`
	FrontWindow time.Duration `cbor:"4,keyasint,omitempty"`

	Down  bool `cbor:"5,keyasint,omitempty"`
	Hangs bool `cbor:"6,keyasint,omitempty"`

	// Slowest, from version.Seventh, is about how long each route has lately kept silent.
	Slowest [NumRoutes]time.Duration `cbor:"7,keyasint,omitzero"`
}

// SavedBucket is one bucket of Saved.
type SavedBucket struct {
	Limit   int           `cbor:"1,keyasint,omitempty"`
	Hidden  int           `cbor:"2,keyasint,omitempty"`
	Window  time.Duration `cbor:"3,keyasint,omitempty"`
	Rate    float64       `cbor:"4,keyasint,omitempty"`
	Ceiling float64       `cbor:"5,keyasint,omitempty"`
	Round   time.Duration `cbor:"6,keyasint,omitempty"`
	Pause   time.Duration `cbor:"7,keyasint,omitempty"`

	ByAddress bool `cbor:"8,keyasint,omitempty"`
	Overruns  int  `cbor:"9,keyasint,omitempty"`
	Sheds     bool `cbor:"10,keyasint,omitempty"` // failures have set Rate
}

// Save returns the state to replicate.
func (h *Host) Save(now Time) Saved {
	s := Saved{Apart: h.apart != none, FrontLimit: h.front.limit, FrontWindow: h.front.window, Down: h.Down(), Hangs: h.Health(now) == Hanging}
	for r := range h.routes {
		s.Slowest[r] = h.routes[r].speed.savedSlowest()
	}
	for r := range h.buckets {
		b, out := &h.buckets[r], &s.Buckets[r]
		*out = SavedBucket{Limit: b.ledger.limit, Hidden: b.ledger.hidden, Window: b.ledger.window, Ceiling: b.pace.ceiling, Round: b.pace.round, ByAddress: b.byAddress}
		out.Sheds = b.shedding.trial.owed
		if b.sliding || now-b.overrunAt < overrunMemory {
			out.Overruns = min(b.overruns, slidingOverruns)
		}
		switch {
		case b.pace.ceiling > 0:
			out.Rate = roundDown(b.pace.rate, 1.05)
		case b.ledger.limit == 0 && b.pace.rate >= 256:
			out.Rate = roundDown(b.pace.rate, 4)
		}
		if left := b.paused - now; left > 0 {
			step := time.Second
			if left > 5*time.Second {
				step *= 5
			}
			out.Pause = left.Truncate(step) + step
		}
	}
	return s
}

func roundDown(x, base float64) float64 {
	return math.Pow(base, math.Floor(math.Log(x)/math.Log(base)))
}

// Restore carries on from an earlier owner, whose permits are all void by start.
func (h *Host) Restore(start Time, s Saved) {
	if s.Apart {
		h.apart = otherCount
	}
	if h.hangs = s.Hangs; s.Down {
		h.outage.failures = downAfter
	}
	h.sharing = sharing{lastTake: start, calm: math.MinInt32} // The count holds the earlier owner's requests.
	h.fixed.take(start, General)                              // The earlier owner may just have granted one.
	h.front = front{limit: s.FrontLimit, window: s.FrontWindow, even: even{next: start}, since: start}
	for r, slowest := range s.Slowest {
		h.routes[r].speed.slowest = max(h.routes[r].speed.slowest, slowest)
	}
	for r, saved := range s.Buckets {
		b := &h.buckets[r]
		b.heard, b.heir = false, heir{until: start + saved.Window}
		b.overruns, b.overrunAt, b.sliding = saved.Overruns, start, saved.Overruns >= slidingOverruns
		b.byAddress, b.even = saved.ByAddress, even{next: start}
		b.ledger = ledger{limit: saved.Limit, hidden: saved.Hidden, window: saved.Window, remaining: saved.Limit}
		b.pace.rate, b.pace.ceiling, b.pace.round = cmp.Or(saved.Rate, firstRate), saved.Ceiling, saved.Round
		b.pace.lastTake, b.pace.measuring = start, saved.Ceiling == 0
		if saved.Sheds {
			b.shedding.begin(start, trial{})
		}
		b.paused = start + max(saved.Pause, b.ledger.handover())
	}
}

// Paused says whether s holds a pause, and so will change with time alone.
func (s Saved) Paused() bool {
	return slices.ContainsFunc(s.Buckets[:], func(b SavedBucket) bool { return b.Pause > 0 })
}
