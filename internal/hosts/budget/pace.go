package budget

import (
	"cmp"
	"math"
	"time"
)

// Rates are in requests a second.
const (
	firstRate = 20
	minRate   = 0.1
	maxRate   = 100_000
	// Until the first refusal each success adds a gain, which doubles the rate
	// once or twice a second. Whatever is in flight at the limit is refused, so
	// a distant host gets the smaller gain.
	minGain, maxGain = 0.75, 1.5
	gainPerTrip      = 0.04
	// Tokens for this long may be spent at once, as permits travel in batches.
	burstTime = 40 * time.Millisecond

	// After a refusal the rate climbs to just under the one that was refused,
	// and stays there for a plateau that is at least this long by each of three
	// measures. Then it rises ever faster.
	plateauMargin   = 0.025
	plateauTime     = time.Minute
	plateauRequests = 600
	plateauRounds   = 8

	firstGrowth   = 0.025 // in the first round, and four times that in the second
	maxGrowth     = 0.25
	minRound      = time.Second
	roundRequests = 5
)

// pace is a token bucket whose rate is found by trial. It is all we have for a
// limit that headers do not explain.
type pace struct {
	rate    float64
	tokens  float64
	filled  Time
	limited Time // until when the rate counts as what holds requests back

	ceiling float64       // the rate that was last refused; zero if none was
	proven  float64       // the last rate to stand for a whole round since then
	round   time.Duration // how long a rate must stand before it is raised
	rounds  int           // since the last refusal
	stood   time.Duration // of the present round

	// The cycle runs from one reopening to the next. The host's bucket is in
	// the same state at both, so the cycle's mean rate is one that it can bear.
	cycleTime time.Duration // idle time left out
	cycleOK   int

	firstTake, lastTake Time
}

func (p *pace) ready(now Time) Time {
	p.tokens = min(p.tokens+p.rate*(now-p.filled).Seconds(), 1+p.rate*burstTime.Seconds())
	p.filled = now
	if p.tokens >= 1 {
		return now
	}
	at := now + seconds((1-p.tokens)/p.rate) + 1
	p.limited = at + time.Second
	return at
}

func (p *pace) take(now Time) {
	p.tokens--
	gap := min(now-p.lastTake, time.Second+seconds(1/p.rate))
	if p.lastTake > 0 {
		p.cycleTime += gap
	}
	p.firstTake, p.lastTake = cmp.Or(p.firstTake, now), now
	if p.ceiling == 0 || now > p.limited {
		return
	}
	if p.stood += gap; p.stood >= max(p.round, minRound, seconds(roundRequests/p.rate)) {
		p.stood = 0
		p.rounds++
		age := min(float64(p.cycleTime)/float64(plateauTime), float64(p.cycleOK)/plateauRequests, float64(p.rounds)/plateauRounds)
		target := p.ceiling * (1 - plateauMargin + plateauMargin*math.Pow(age, 6))
		growth := min(math.Ldexp(firstGrowth, 2*min(p.rounds-1, 2)), maxGrowth)
		p.proven, p.rate = p.rate, min(max(p.rate+(target-p.rate)/2, minRate), p.rate*(1+growth), maxRate)
	}
}

func (p *pace) succeeded(now Time, trip time.Duration) {
	p.cycleOK++
	if p.ceiling == 0 && now <= p.limited {
		p.rate = min(p.rate+min(max(gainPerTrip/trip.Seconds(), minGain), maxGain), maxRate)
	}
}

// reopened slows down after the host was shut for so long.
func (p *pace) reopened(before pace, shut time.Duration) {
	p.round = max(p.round*7/8, shut)
	if p.ceiling == 0 {
		p.round = shut + min(before.cycleTime, shut)
	}
	p.ceiling, p.proven = before.rate, 0
	borne := float64(p.cycleOK) / (before.cycleTime + shut).Seconds()
	p.rate = max(min(max(borne, before.proven), p.ceiling*(1-plateauMargin)), minRate)
	p.rounds, p.stood, p.cycleTime, p.cycleOK = 0, 0, 0, 0
}

// known says whether the rate still stands for a limit that was met.
func (p *pace) known() bool { return p.rate < 2*p.ceiling }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
