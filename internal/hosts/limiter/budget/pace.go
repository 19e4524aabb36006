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
	// For this long a pause in demand takes some of the gain back, since the
	// host's window may have renewed meanwhile and hidden its limit.
	youngTime = 30 * time.Second
	// Tokens for this long may be spent at once, as permits travel in batches.
	burstTime = 40 * time.Millisecond

	// After a refusal the rate climbs to just under the one that was refused,
	// and stays there for a plateau that is at least this long by each of three
	// measures. Then it rises ever faster.
	plateauMargin   = 0.025
	plateauTime     = time.Minute
	plateauRequests = 600
	plateauRounds   = 8

	minRound      = time.Second
	roundRequests = 5
)

// growths cap the rise in each round after a refusal. The last holds from then on.
var growths = [...]float64{0.025, 0.1, 0.25, 0.25, 1}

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
	plateau time.Duration
	rounds  int           // since the last refusal
	stood   time.Duration // of the present round

	// The cycle runs from one reopening to the next. The host's bucket is in
	// the same state at both, so the cycle's mean rate is one that it can bear.
	cycleStart Time
	firstReply Time
	cycleTime  time.Duration // long gaps left out
	cycleOK    int
	slack      time.Duration // of cycleTime, in which the rate would have allowed more
	measuring  bool          // no cycle has shown the limit yet
	lastTake   Time
}

func newPace(rate float64) pace {
	return pace{rate: rate, tokens: 1, plateau: plateauTime, measuring: true}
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
		p.slack += max(0, gap-seconds(1/p.rate)-burstTime)
	}
	p.cycleStart, p.lastTake = cmp.Or(p.cycleStart, now), now
	if p.ceiling == 0 && gap >= time.Second && p.cycleOK > 0 && now-p.cycleStart < youngTime {
		p.rate = max(firstRate, p.rate*3/4)
	}
	if p.ceiling == 0 || now > p.limited {
		return
	}
	if p.stood += gap; p.stood >= max(p.round, minRound, seconds(roundRequests/p.rate)) {
		p.stood = 0
		p.rounds++
		age := min(float64(p.cycleTime)/float64(p.plateau), float64(p.cycleOK)/plateauRequests, float64(p.rounds)/plateauRounds)
		target := p.ceiling * (1 - plateauMargin + plateauMargin*math.Pow(age, 6))
		growth := growths[min(p.rounds, len(growths))-1]
		p.proven, p.rate = p.rate, min(max(p.rate+(target-p.rate)/2, minRate), p.rate*(1+growth), maxRate)
	}
}

func (p *pace) succeeded(now Time, trip time.Duration) {
	if p.cycleOK++; p.cycleOK == 1 {
		p.firstReply = now
	}
	if p.ceiling == 0 && now <= p.limited {
		p.rate = min(p.rate+min(max(gainPerTrip/trip.Seconds(), minGain), maxGain), maxRate)
	}
}

// reopened slows down after the host was shut for so long.
func (p *pace) reopened(before pace, shut time.Duration) {
	first := p.ceiling == 0
	p.ceiling, p.round = before.rate, max(p.round*7/8, shut)
	borne := float64(p.cycleOK) / (before.cycleTime + shut).Seconds()
	switch {
	case first && before.slack > before.cycleTime/4:
		// We asked too little for the mean to say much. The next cycle will, as
		// it starts with a window and is run too fast on purpose.
		borne *= 2
		p.measuring, p.round = true, 0
	case p.measuring:
		p.measuring, p.round = false, min(shut+before.cycleTime, max(4*shut, 10*time.Second))
	default:
		// The mean understates a cycle spent climbing. But a round may be shorter
		// than the host's window, so what it proved is held to the time open.
		open := float64(before.cycleTime) / float64(before.cycleTime+shut+1)
		borne = max(borne, min(before.proven, before.rate*open))
	}
	p.rate = max(min(borne, p.ceiling*(1-plateauMargin)), minRate)
	// The next refusal should cost no more than 1% of the time until then.
	p.plateau = min(max(100*shut, plateauTime), 3*plateauTime)
	p.proven, p.rounds, p.stood = 0, 0, 0
	p.beginCycle()
}

// forgiven carries on after a shutdown that taught nothing. If it was a limit
// after all, the next cycle starts with a window, and so measures it.
func (p *pace) forgiven(before pace) {
	if p.ceiling == 0 {
		p.rate = max(firstRate, before.rate/2)
		p.beginCycle()
	}
}

func (p *pace) beginCycle() { p.cycleStart, p.cycleTime, p.cycleOK, p.slack = p.lastTake, 0, 0, 0 }

// known says whether the rate still stands for a limit that was met.
func (p *pace) known() bool { return p.rate < 2*p.ceiling }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
