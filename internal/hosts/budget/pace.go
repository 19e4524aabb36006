package budget

import (
	"cmp"
	"math"
	"math/bits"
	"time"
)

// Rates are in requests a second.
const (
	firstRate = 20
	minRate   = 0.1
	maxRate   = 100_000
	// Tokens for this long may be spent at once, as permits travel in batches.
	burstTime = 40 * time.Millisecond

	// While no limit is known each success adds a gain, which doubles the rate once or twice
	// a second. Whatever is in flight at the limit is refused, so a distant host gets the smaller gain.
	minGain, maxGain = 0.75, 1.5
	gainPerTrip      = 0.04

	firstBackoff = 50 * time.Millisecond
	maxBackoff   = 30 * time.Second

	// The rate keeps this far under a limit that was measured.
	margin = 0.02
	// A measurement of fewer requests than this needs a second one, within so long.
	solidSample  = 100
	sampleMemory = 15 * time.Minute

	// A measured limit is kept for at least minHold. If it is met again, it is kept
	// for so many requests for each refusal that the try has cost.
	minHold, maxHold   = time.Minute, 2 * time.Hour
	requestsPerRefusal = 500

	// So many 503s are taken for refusals, once most of the latest replies were such.
	doubtful503s = 12
)

// pace is a token bucket for the limits that a host does not state. Its rate is found by trial:
//
//  1. Double it until a request is refused.
//  2. Then send one request at a time, ever more rarely, until one is served.
//  3. Go on just under the rate at which the host has served. On thin evidence, only halve the rate.
//  4. Hold that rate, and then raise it, ever faster. Each time that this meets the same limit, hold for longer.
type pace struct {
	estimate
	// before is the estimate from before the refusals that no retry has borne out yet.
	before *estimate
	fixed  float64 // the operator's limit, or zero

	tokens   float64
	filled   Time
	limited  Time // until when the rate counts as what holds requests back
	lastTake Time

	served history
	paused Time // until
	shut   *shutdown

	unavailable uint32 // a bit for each reply, the latest lowest
	trusted503s int    // how many more shutdowns such replies may begin
}

// estimate is what refusals have taught.
type estimate struct {
	rate   float64
	limit  float64       // as last measured; zero if none is known
	round  time.Duration // how long a raised rate must stand before the next raise
	hold   time.Duration
	wait   time.Duration // of going at full rate, until the next raise
	proven float64       // the latest rate to have stood for a whole hold
	raise  float64       // the latest, as a part of the rate; zero during the hold

	sample   float64 // the latest measurement
	sampleAt Time
}

// shutdown lasts from a refusal to the next success.
type shutdown struct {
	since    Time
	closed   Time // when the host was last seen to be shut
	told     Time // until when it said that it would be
	probe    Time // when the latest pause ends
	refusals int
	route    Route
	unsure   bool // it began with a 503
}

func newPace() pace { return pace{estimate: estimate{rate: firstRate}, tokens: 1} }

func (p *pace) ready(now Time) Time {
	p.tokens = min(p.tokens+p.rate*(now-p.filled).Seconds(), 1+p.rate*burstTime.Seconds())
	if p.filled = now; p.tokens >= 1 {
		return now
	}
	at := now + seconds((1-p.tokens)/p.rate) + 1
	p.limited = at + time.Second
	return at
}

// shutFor reports whether a route must wait for the end of a shutdown. After a 503, only one method may be broken.
func (p *pace) shutFor(r Route) bool { return p.shut != nil && (!p.shut.unsure || p.shut.route == r) }

func (p *pace) gap() time.Duration { return seconds(1 / p.rate) }

func (p *pace) setRate(rate float64) { p.rate = min(max(rate, minRate), cmp.Or(p.fixed, maxRate)) }

func (p *pace) take(now Time) {
	elapsed := min(now-p.lastTake, time.Second+p.gap())
	p.tokens, p.lastTake = p.tokens-1, now
	if p.limit == 0 || now > p.limited || p.shut != nil {
		return
	}
	if p.wait -= elapsed; p.wait <= 0 {
		if p.raise == 0 {
			p.proven = p.rate
		}
		p.raise = min(max(2*p.raise, margin/2, p.gap().Minutes()), 1)
		p.setRate(p.rate * (1 + p.raise))
		if p.wait = max(p.round, time.Second, min(10*p.gap(), 10*time.Second)); p.rate > 2*p.limit {
			p.limit, p.round = 0, 0
		}
	}
}

// refusesWith503 takes in a reply of a host that states no limit, and reports whether it is a refusal in the
// form of a failure, as nginx's are. A host that fails only now and then would not be helped by going slower.
func (p *pace) refusesWith503(unavailable bool) bool {
	if p.unavailable <<= 1; !unavailable {
		return false
	}
	if p.unavailable |= 1; bits.OnesCount16(uint16(p.unavailable)) >= 13 || bits.OnesCount32(p.unavailable) >= 21 {
		p.trusted503s = doubtful503s
	}
	return p.trusted503s > 0
}

// refused takes in a refusal. told is until when the host asks to be left alone, or zero.
func (p *pace) refused(now, granted, told Time, route Route, unsure bool) {
	first := max(firstBackoff, p.gap(), p.round/32)
	if p.shut == nil {
		p.shut = &shutdown{since: now, route: route, unsure: unsure}
	}
	s := p.shut
	s.refusals, s.told = s.refusals+1, max(s.told, told)
	if granted >= s.probe { // Otherwise it left before we knew.
		wait := now - s.since
		if p.limit == 0 {
			wait *= 3
		}
		if len(p.served.marks) > 0 {
			wait = min(wait, max((now-p.served.marks[0].at)/8, (now-s.since)/4))
		}
		s.closed, s.probe = granted+first, now+min(max(wait, first), maxBackoff)
	}
	p.paused = max(p.paused, told)
}

// answered takes in any other reply. While no limit is known, the rate rises to at most top.
func (p *pace) answered(now, granted Time, route Route, trip time.Duration, top float64) {
	// Another route may never have been shut. It ends the shutdown only if nothing else will.
	if s := p.shut; s != nil && granted >= s.since && (route == s.route || granted > max(s.probe, p.paused)+time.Second) {
		p.reopened(now, s)
	}
	p.served.add(granted)
	if p.limit == 0 && p.shut == nil && now <= p.limited && p.rate < top {
		p.setRate(p.rate + min(max(gainPerTrip/trip.Seconds(), minGain), maxGain))
	}
}

// measure returns the rate at which the host has served up to a shutdown, and the limit that follows. That is zero on thin evidence.
func (p *pace) measure(now Time, s *shutdown) (sample, limit float64) {
	end, enough := s.closed, solidSample
	if p.limit > 0 && p.raise == 0 && p.rate > p.proven { // The last measurement was too high, so this one errs less on that side.
		end, enough = (s.closed+min(s.probe, now))/2, solidSample/10
	} else if s.unsure {
		enough = math.MaxInt // It may be an outage.
	}
	sample, n := p.served.peak(max(end, s.told-time.Second)) // Retry-After is rounded up.
	sample = min(sample, p.rate)
	if n >= enough && s.told < s.closed+2*time.Second {
		limit = sample
	} else if p.sampleAt > 0 && now-p.sampleAt < sampleMemory+p.hold {
		limit = max(sample, min(p.sample, p.rate))
	}
	if p.limit > 0 && s.refusals == 1 && s.told == 0 {
		limit = max(limit, min(p.proven/(1-margin), p.rate), p.rate*0.9) // A few requests can understate a limit by far.
	}
	return sample, limit
}

func (p *pace) reopened(now Time, s *shutdown) {
	if p.before == nil {
		p.before = new(p.estimate)
	}
	sample, limit := p.measure(now, s)
	if s.unsure {
		p.trusted503s--
	}
	switch {
	case p.raise > 0 && p.served.total >= solidSample/5 && sample > max(p.sample/2, 2*minRate) && sample < 2*p.sample:
		cost := max(seconds(float64(s.refusals*requestsPerRefusal)/sample), 100*(now-s.since))
		if p.hold = min(8*p.hold, max(cost, p.hold), maxHold); s.unsure {
			p.trusted503s = doubtful503s
		}
	case p.raise > 0 || limit < p.proven*3/4 || limit < 2*minRate:
		p.hold, p.proven = 0, 0
	}
	p.setRate(cmp.Or(limit*(1-margin), max(p.rate/2, min(p.rate, firstRate))))
	p.limit, p.sample, p.sampleAt = limit, sample, now
	if p.round = max(p.round*7/8, s.closed-s.since); s.unsure {
		p.round = min(p.round, 10*time.Second) // A host that was only unwell must soon get its pace back.
	}
	p.hold = max(p.hold, minHold)
	p.wait, p.raise = max(p.hold, p.round), 0
	p.shut, p.served, p.unavailable = nil, history{}, 0
}

// unlearn takes back what refusals have taught since a retry last bore one out.
func (p *pace) unlearn() {
	if p.before != nil {
		p.estimate, p.before = *p.before, nil
	}
}

// known is the rate if it stands for a limit, and otherwise zero.
func (p *pace) known() float64 {
	if p.limit == 0 {
		return p.fixed
	}
	return p.rate
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
