package budget

import (
	"math/bits"
	"time"
)

// Some limiters refuse with 503, as nginx's does unless it is told otherwise. A host that is down fails everything, and
// a flaky one a part. One that states no limit, fails most requests, and serves others in between
// is taken to be shedding load, and its failures count as refusals. If going slower turns out not to help, that is taken back.
//
// A host that is unwell for a while looks just the same, and going slower then seems to have cured it. So the limit is put
// to trials. First the pace is doubled for some requests, and two failures bear the limit out. If they do not come, it is
// forgotten, and only a limiter brings it back at once, and at the same rate. That costs about ten refusals.

const (
	// Of the last 32 replies so many have failed, in at least so many runs.
	shedFailures, shedRuns = 24, 3
	// At a limit, a request that follows a pause is served. So many failures running, for longer than a window is likely to last, show an outage.
	outageFailures, outageTime = 12, 75 * time.Second
	// A host that was wrongly taken to shed is not taken so again for this long.
	notSheddingFor = time.Hour

	// A trial comes this long after a limit was learnt, and four times as long after each that bears it out.
	firstTrial, rarestTrial = time.Minute, 24 * time.Hour
	// At so fast a pace and so long a window, a trial would cost a hundred refusals and shut the host for minutes.
	dearTrialRate, dearTrialRound = 5, 2 * time.Minute
	// A trial begins after so many successes running, since a host that is still unwell would bear anything out.
	trialSuccesses = 4
	// Its first part takes a quarter as many replies as were served running, so that chance seldom brings these failures.
	maxHurried, hurriedFailures = 64, 2
	// While its second part lasts, so many failures among the last 8 replies are enough.
	trialTime, trialFailures = 10 * time.Second, 4
)

type shedding struct {
	failed uint32 // a bit for each reply, the latest lowest
	on     bool
	since  Time
	served int // since then
	// refused counts the failures that have come after a success, and so have each cost a pause.
	refused  int
	notUntil Time

	trial trial
}

type trial struct {
	owed      bool          // failures have set the pace
	wait      time.Duration // from shedding.since to the next
	successes int           // running
	rate      float64       // that the latest has tested
	ends      Time

	hurried, failed int // replies at twice the pace, and the failures among them
}

// sheds takes in a reply, and reports whether it is a refusal in the form of a failure.
// A retry is no evidence of shedding, since its account may be one that always fails.
func (h *Host) sheds(now Time, b *bucket, outcome Outcome, retry bool) bool {
	s := &b.shedding
	if s.trial.hurried > 0 || s.trialIsDue(now, outcome, &b.pace) {
		if s.hurry(now, outcome, &b.pace) {
			return false
		}
		s.beginTrial(now, b.pace.rate)
		h.forgetPace(b, b.pace.rate)
	}
	if b.quota.observe(now, outcome, h.Down()); s.on || b.ledger.limit > 0 {
		b.quota = quota{} // There is a better way to know the limit.
	}
	onTrial := now < s.trial.ends
	if outcome != Unavailable && outcome != Succeeded || b.ledger.limit > 0 || retry && !s.on && !onTrial {
		return false
	}
	if s.failed <<= 1; outcome == Unavailable {
		s.failed |= 1
	}
	switch {
	case !s.on:
		if s.failed&1 == 0 || now < s.notUntil {
			break
		}
		if onTrial && bits.OnesCount8(uint8(s.failed)) >= trialFailures {
			s.begin(now, s.trial)
		} else if runs := bits.OnesCount32(s.failed &^ (s.failed >> 1)); bits.OnesCount32(s.failed) >= shedFailures && runs >= shedRuns {
			s.begin(now, trial{})
		}
	case outcome == Succeeded:
		if s.served++; s.served == 4*fewServed {
			s.served, s.refused = 0, 0
		}
	case now-s.since < permitLife: // It may have left at the old pace.
		s.failed = 0
	case bits.TrailingZeros32(^s.failed) >= outageFailures && b.shut != nil && now-b.shut.since > outageTime:
		s.on, b.shut = false, nil
	case s.failed&2 == 0:
		if s.refused++; s.refused >= 8 && s.refused > s.served/10 {
			h.forgetPace(b, firstRate)
			*s = shedding{notUntil: now + notSheddingFor}
		}
	}
	return s.on && outcome == Unavailable
}

// begin takes failures for refusals from now on. t is the trial that has led to that, if one has.
func (s *shedding) begin(now Time, t trial) {
	*s = shedding{on: true, since: now, trial: trial{owed: true, wait: max(t.wait, firstTrial), rate: t.rate}}
}

// trialIsDue takes in a reply. A trial shows nothing unless the pace is what holds requests back.
func (s *shedding) trialIsDue(now Time, outcome Outcome, p *pace) bool {
	t := &s.trial
	if outcome >= Succeeded {
		t.successes++
	} else if outcome >= Failed {
		t.successes = 0
	}
	wait := t.wait
	if !t.found(p.rate) {
		wait = firstTrial
	} else if p.rate < 2*minRate { // Every illness ends there, so two that agree show little.
		wait = min(wait, 4*firstTrial)
	}
	worthIt := p.ceiling > 0 && (p.rate < dearTrialRate || p.round < dearTrialRound)
	return t.owed && worthIt && now-s.since >= wait && outcome >= Succeeded && t.successes >= trialSuccesses && now <= p.limited
}

// hurry takes in a reply of a trial's first part, and reports whether the limit may still stand.
func (s *shedding) hurry(now Time, outcome Outcome, p *pace) bool {
	t := &s.trial
	if outcome < Failed {
		return true
	} else if outcome == Unavailable {
		t.failed++
	}
	if t.failed >= hurriedFailures {
		p.tokens -= max(0, float64(t.hurried)/2-hurriedFailures) // What was served early is paid back.
		s.beginTrial(now, p.rate)
		s.begin(now, s.trial)
		return true
	}
	t.hurried, p.tokens = t.hurried+1, p.tokens+0.5
	return t.hurried <= min(t.successes/4, maxHurried)
}

// found reports whether the latest trial was of about this rate.
func (t *trial) found(rate float64) bool { return t.rate/2 <= rate && rate <= 2*t.rate }

func (s *shedding) beginTrial(now Time, rate float64) {
	wait := firstTrial
	if s.trial.found(rate) {
		wait = min(4*s.trial.wait, rarestTrial)
	}
	*s = shedding{trial: trial{wait: wait, rate: rate, ends: now + trialTime}}
}

// forgetPace looks for b's limit anew, from rate upward.
func (h *Host) forgetPace(b *bucket, rate float64) {
	b.pace, b.shut, h.blame.before = newPace(rate), nil, nil
}
