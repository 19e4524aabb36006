package budget

import "time"

// A limiter with a long window that refuses with 503 looks like a host that goes down again and again, as it serves
// nothing between its failures. What gives it away is that it serves the same number of requests each time.
//
// So when a host that was down has served that many again, one more goes alone. If that fails, the number is kept to.
// The trial is repeated ever more rarely, at one refusal each. Any reply that does not fit ends all this, and the pace is never touched.

const (
	leastQuota = 8 // Fewer are often equal by chance.
	// In a shorter window, the wait for each first reply would waste too much.
	shortestQuotaWindow, longestQuotaWindow = 5 * time.Second, 6 * time.Minute
	// A trial is put off by four times as many windows as the one before, up to this many.
	rarestQuotaTrial = 64
)

type quota struct {
	// Of the present run of successes, which began when an outage or a window ended:
	start, lastServed, lastFailed Time
	served                        int

	// What the one before suggests, if limit is above zero:
	limit  int
	window time.Duration
	// spacing is the windows between trials, and zero until one has borne that out. skips is how many are left.
	spacing, skips int
}

// observe takes in a reply. down says that the host had stopped answering.
func (s *quota) observe(now Time, outcome Outcome, down bool) {
	switch {
	case outcome == Unavailable:
		if s.lastFailed = now; s.limit == 0 || s.served != s.limit || s.over(now) {
			s.limit, s.spacing = 0, 0
		} else {
			s.spacing = min(max(4*s.spacing, 1), rarestQuotaTrial)
			s.skips = s.spacing
		}
		return
	case outcome < Succeeded:
		return
	case s.spacing > 0 && s.over(now):
		s.start, s.served, s.skips = now, 0, max(s.skips-1, 0)
	case s.served == 0, down && now-s.lastServed > time.Second: // A reply that is sooner has only been overtaken.
		*s = s.next(now)
	}
	if s.served, s.lastServed = s.served+1, now; s.served > s.limit {
		s.limit, s.spacing = 0, 0
	}
}

// next follows an outage.
func (s *quota) next(now Time) quota {
	period := now - s.start
	if s.served < leastQuota || s.lastFailed < s.lastServed || period < shortestQuotaWindow || period > longestQuotaWindow {
		return quota{start: now}
	}
	for _, w := range usualWindows {
		if w *= time.Second; w > s.lastFailed-s.start {
			period = min(period, w)
			break
		}
	}
	return quota{start: now, limit: s.served, window: period}
}

func (s *quota) end() Time { return s.start + s.window + min(s.window/150, maxMargin) }

func (s *quota) over(now Time) bool { return now >= s.end() }

func (s *quota) ready(now Time, outstanding int) Time {
	served := s.served
	if s.over(now) {
		served = 0
	}
	switch {
	case s.limit == 0, s.spacing == 0 && (s.over(now) || served+outstanding < s.limit):
		return now
	case served+outstanding < s.limit: // A window that slides has room only as fast as the last one was spent, so all are spent alike.
		return max(now, s.start+min(s.window/2/time.Duration(s.limit), time.Second/firstRate)*time.Duration(served+outstanding))
	case outstanding > 0:
		return now + awaitReport
	case s.spacing > 0 && s.skips > 0:
		return s.end()
	}
	return now
}

// rate is zero unless a trial has borne the limit out.
func (s *quota) rate() float64 {
	if s.spacing == 0 {
		return 0
	}
	return float64(s.limit) / s.window.Seconds()
}
