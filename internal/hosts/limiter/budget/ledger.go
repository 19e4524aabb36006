package budget

import (
	"math"
	"time"
)

const (
	// The part of the allowance for the rest of the window that is kept back,
	// so that a repair never finds the window spent. What repairs themselves
	// keep back pays for a new owner's first request.
	reserveShare       = 0.5
	urgentReserveShare = 0.1
	// The reserve is spent this long before the window is thought to end.
	reserveLead = 150 * time.Millisecond

	// A host that names no limit in this many successes running has none.
	forgetAfter = 16
	// A page that stands in for the host counts as so many requests. With no count to go by, parts of several
	// windows that are assumed, by this owner or the last, can fall into one of the host's.
	standInCost = 4
	// An overstated limit is tested again after this many requests or windows.
	retestRequests = 1000
	retestWindows  = 60
)

// ledger follows the window that a host describes in its headers.
type ledger struct {
	limit  int // zero while the host names none
	window time.Duration

	reset     int64  // names the latest window seen
	seen      bool   // that window is the current one; otherwise we assume a fresh one
	remaining int    // the least that any reply has reported, less uncounted requests
	start     Time   // permits granted before this may belong to an earlier window
	end       Time   // zero until the window's first request
	unstated  []Time // when the latest requests were granted whose replies stated no count
	bare      int    // successes running that had no headers

	honoured int // the most that a window has been seen to hold
	hidden   int // how much of limit the host was found not to honour
	step     int // how much of that the next test reclaims
	untested int // requests, or their worth in windows, since the last test
}

func (l *ledger) rate() float64 {
	return float64(l.limit-l.hidden) / l.window.Seconds()
}

// used is the host's count in the present window, if a reply has shown it.
func (l *ledger) used(now Time) int {
	if !l.seen || l.end <= now {
		return 0
	}
	return l.limit - l.remaining
}

// topRate is how fast to spend a window. Until the host has honoured most of
// one it may be overstating, and all that is in flight at the true limit is refused.
// So a fast host's window is spread over most of its length, less the time for the last replies.
func (l *ledger) topRate() float64 {
	if l.limit-l.honoured <= l.limit/8 {
		return maxRate
	}
	spread := max(l.window/3, l.window-max(l.window/5, 2*time.Second))
	rate := float64(l.limit-l.hidden) / spread.Seconds()
	return min(max(rate, min(3*l.rate(), 2.5*firstRate), 2*firstRate), maxRate)
}

func (l *ledger) roll(now Time) {
	if l.end == 0 || now < l.end {
		return
	}
	l.retest()
	l.seen, l.remaining, l.start, l.end = false, l.limit, now, 0
}

// retest, at the end of a window, tries for more of an overstated limit: one
// request at first, and twice as many each time that it works.
func (l *ledger) retest() {
	if l.hidden == 0 || l.remaining > l.hidden+l.limit/16 {
		return
	}
	l.untested += max(l.limit-l.hidden, retestRequests/retestWindows)
	if l.untested >= retestRequests {
		l.step = max(1, 2*l.step)
		l.hidden = max(0, l.hidden-l.step)
	}
}

// retreat undoes the last two tests, as the later may have begun before the
// earlier was known to have failed.
func (l *ledger) retreat() {
	l.hidden, l.step, l.untested = min(l.hidden+l.step+l.step/2, l.limit-1), 0, 0
}

// ready is when a request may go, if no reply arrives meanwhile. Overdue
// requests do not add to the reserve, or the request that shows them to be over might never go.
func (l *ledger) ready(now Time, outstanding, overdue int, urgent bool) Time {
	if l.limit == 0 {
		return now
	}
	l.roll(now)
	end := l.end
	if end == 0 {
		end = now + l.window
	}
	credit := l.remaining - l.hidden - outstanding
	if credit <= overdue {
		return end
	}
	share := reserveShare
	if urgent {
		share = l.urgentShare()
	}
	lasts := min(float64(credit)/(share*l.rate()), 2*maxWindow.Seconds())
	return max(now, end-reserveLead-seconds(lasts))
}

// urgentShare is larger for a slow host, so that its repairs wait about a second for a new owner.
func (l *ledger) urgentShare() float64 {
	return min(max(urgentReserveShare, 1/l.rate()), reserveShare-urgentReserveShare)
}

// handover is how long after its predecessor's last request a new owner is
// sure to find room for one.
func (l *ledger) handover() time.Duration {
	if l.limit == 0 {
		return 0
	}
	return min(seconds(1/(l.urgentShare()*l.rate()))+reserveLead, l.window+time.Second, MaxPause)
}

func (l *ledger) take(now Time) {
	if l.limit > 0 && l.end == 0 {
		l.end = now + l.window
	}
}

// uncounted charges requests whose replies told us nothing.
func (l *ledger) uncounted(n int, granted Time) {
	if granted >= l.start {
		l.remaining = max(0, l.remaining-n)
	}
}

// notStated charges a request that got no reply, or one without a count, as a WebSocket may. A slower reply from before it must not undo that.
func (l *ledger) notStated(granted Time) {
	const most = 16
	l.uncounted(1, granted)
	l.unstated = append(l.unstated[max(0, len(l.unstated)-most+1):], granted)
}

func (l *ledger) bareSuccess(granted Time) {
	l.uncounted(1, granted)
	if l.bare++; l.bare >= forgetAfter {
		*l = ledger{}
	}
}

// observe takes in a reply's headers. Requests sent from counted onwards reach
// the host no earlier than this one did.
func (l *ledger) observe(now Time, h Headers, granted, counted, replied Time) {
	l.bare = 0
	l.roll(now)
	sameLimit := h.Limit == l.limit && (h.Window == 0 || h.Window == l.window)
	sameWindow := sameLimit && l.names(h.Reset)
	switch {
	case sameWindow && l.seen:
		l.remaining = min(l.remaining, h.Remaining)
	case l.limit > 0 && granted < l.start && (sameWindow || h.Reset <= l.reset):
		return
	default:
		if !sameLimit {
			*l = ledger{limit: h.Limit, window: h.Window}
		} else if l.seen {
			l.retest()
		}
		if l.seen || l.start == 0 {
			l.start = now
		}
		l.seen, l.reset, l.remaining, l.end = true, h.Reset, h.Remaining, math.MaxInt64
	}
	l.honoured = max(l.honoured, h.Limit-h.Remaining)
	for _, later := range l.unstated {
		if later >= granted {
			h.Remaining--
		}
	}
	l.remaining = min(l.remaining, max(0, h.Remaining))
	if h.Window > 0 {
		l.end = min(l.end, counted+h.Window)
	} else {
		l.window = max(l.window, h.ResetIn)
	}
	if h.ResetIn > 0 {
		l.end = min(l.end, replied+h.ResetIn)
	}
}

// names says whether reset is the latest window's. Hosts compute it anew for
// each reply, so it can wobble by a second.
func (l *ledger) names(reset int64) bool {
	return reset == l.reset || l.window > 3*time.Second && reset >= l.reset-1 && reset <= l.reset+1
}

// overstated records that the host stops at honoured requests a window. It
// reports false if so few are better explained by another limiter.
func (l *ledger) overstated(honoured int) bool {
	if honoured < max(1, l.limit/10) {
		return false
	}
	l.hidden, l.step, l.untested = max(0, l.limit-honoured), 0, 0
	if honoured < l.honoured*3/4 { // It has done better before, so this is tested at once.
		l.honoured, l.untested = honoured, retestRequests
	}
	return true
}
