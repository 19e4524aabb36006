// Package budget decides when a request may go to a host. It does no I/O and
// reads no clock: the host's owner passes the time in, and reports each reply.
//
// The obvious design, a token bucket at the advertised rate, has to choose
// between refusals and waste: requests bunch on the way, the window's end is
// stated only to the second, and a pause is never made up. So two separate
// checks must agree instead.
//
// The ledger follows the host's own count. Its credit is the least Remaining
// seen in this window, less the permits not yet reported, which is safe in
// whatever order requests arrive. The window is over one window's length after
// its first request was sent, plus whatever that request took beyond the
// fastest, since it may have arrived that much later. Half of the allowance for the time left is held
// back for repairs, and released as the time runs out.
//
// A request that has no answer may yet arrive, in any later window. So it takes
// from every window's credit: while its sender says that it waits, and, as a
// stray, until the host answers one that left after it.
//
// The pace covers every limit that the headers leave out or get wrong, by one
// procedure. It knows nothing of why the host refuses.
//
// A host's routes are taken to share one stated limit until replies prove otherwise.
// A refusal that is one account's or one node's alone does not slow the host.
package budget

import (
	"cmp"
	"slices"
	"time"
)

// Time is a reading of the owner's monotonic clock. It is above zero.
type Time = time.Duration

// Route is a kind of request that may fail apart from the others.
type Route uint8

// The routes. The first three may each have a stated limit of their own, and Export always has.
const (
	General Route = iota
	Repo          // getRepo
	Export        // the directory's export
	Listing       // listRepos, which counts as General

	NumRoutes = 4
	numLimits = 3
	numPaces  = 2
)

// counted names the route that r is always counted with.
func (r Route) counted() Route {
	if r == Listing {
		return General
	}
	return r
}

func paceOf(r Route) int {
	if r == Export {
		return 1
	}
	return 0
}

// Outcome is what became of a permit.
type Outcome uint8

// The outcomes.
const (
	Unused      Outcome = iota // no request was sent
	Abandoned                  // we gave up before the reply
	Failed                     // the host did not answer
	Unavailable                // 502, 503, 504, or 520 to 530
	Refused                    // 429
	Succeeded                  // 2xx
	Answered                   // any other reply
)

// IsFailure reports whether enough such outcomes have a host taken for down.
func (o Outcome) IsFailure() bool { return o == Failed || o == Unavailable }

// Ticket names the permits that were granted on one route at one time.
type Ticket uint64

// Report says what became of one permit.
type Report struct {
	_ struct{} `cbor:",toarray"`

	Ticket  Ticket
	Route   Route
	Outcome Outcome
	Took    time.Duration // from sending the request to the reply's headers
	Age     time.Duration // from then until this report
	// Subject is a hash of what was asked for, and the same for a retry. Zero is unknown.
	Subject uint32
	Node    uint64 `cbor:"-"` // that sent the request
	Headers
}

const (
	// An unreported permit is charged as spent after this long.
	permitLife = 3 * time.Second
	// A stray counts for no longer than its sender would have waited.
	strayLife = 30 * time.Second
	// How soon to ask again when only a report can change the answer.
	awaitReport = 500 * time.Millisecond
)

// Host is the budget of one host.
type Host struct {
	limits [numLimits]stated
	apart  proof
	last   [numLimits]sighting // the latest success
	paces  [numPaces]pace
	routes [NumRoutes]route
	first  Ticket // those up to this one are another owner's
	ticket Ticket

	company company

	subjects, nodes suspects
	served          Time   // when the latest request to be served was granted
	node            uint64 // that reported last
	manyNodes       bool

	health

	Refusals int64 // 429 replies, and failures that were taken for such
}

type route struct {
	batches     []batch // oldest first
	outstanding int
	strays      strays
	unanswered  int
	timing      timing
	served      Time
	outage      outage
}

type batch struct {
	ticket  Ticket
	granted Time
	n       int
	settled int      // see tick
	other   sighting // the latest by then on the route that may share this one's count
}

// New returns the budget of a host of which nothing is known. Its tickets
// count up from first. An essential host, one that everything waits for, is
// probed every two seconds while it is down.
func New(first Ticket, essential bool) *Host {
	return &Host{first: first, ticket: first, paces: [...]pace{newPace(), newPace()}, health: health{essential: essential}}
}

// SetLimit gives the host just under so many requests a second from the start, and never more.
func (h *Host) SetLimit(rate float64) {
	p := h.pace(General)
	p.fixed = rate * (1 - margin)
	p.rate = p.fixed
}

func (h *Host) pace(r Route) *pace    { return &h.paces[paceOf(r)] }
func (h *Host) limit(r Route) *stated { return &h.limits[h.Bucket(r)] }

// Bucket names the route whose stated limit r counts against.
func (h *Host) Bucket(r Route) Route {
	if r == Repo && h.apart == none {
		return General
	}
	return r.counted()
}

// Queue names the route with whose requests those of r must take turns.
func (h *Host) Queue(r Route) Route {
	if r == Repo && h.pace(r).known() > 0 {
		return General
	}
	return h.Bucket(r)
}

// Ready is the earliest time at which a request may go; now, if one may go at
// once. A report can bring it forward. Urgent requests may use the reserve.
func (h *Host) Ready(now Time, r Route, urgent bool) Time {
	h.expire(now)
	l, p := h.limit(r), h.pace(r)
	var outstanding, overdue, paced int
	for other := range Route(NumRoutes) {
		rt := &h.routes[other]
		if h.pace(other) == p {
			paced += rt.outstanding
		}
		if h.limit(other) == l {
			outstanding += rt.outstanding
			overdue += rt.strays.count + rt.unanswered
		}
	}
	if pause := h.Paused(now, r); pause > 0 {
		return now + pause
	}
	// One request goes alone to find out how things stand.
	if !l.heard && outstanding > 0 || (p.shutFor(r) || h.sharesOutage(now, r)) && paced > 0 ||
		(h.routes[r].outage.down() || !urgent && h.Health(now) != Answering) && h.routes[r].outstanding > 0 {
		return now + awaitReport
	}
	at := l.ready(now, outstanding, overdue, urgent, !h.HasCompany())
	if outstanding == 0 {
		at = min(at, l.lastTake+MaxPause) // A host may overstate its window, so it is asked now and then.
	}
	if at > now {
		return at
	}
	return p.ready(now)
}

// Busy says whether any request may be under way.
func (h *Host) Busy() bool {
	for r := range h.routes {
		if rt := &h.routes[r]; rt.outstanding+rt.strays.count+rt.unanswered > 0 {
			return true
		}
	}
	return false
}

// SetUnanswered says how many requests on each route have been waiting for long,
// or since an earlier owner's time.
func (h *Host) SetUnanswered(counts [NumRoutes]int) {
	for r, n := range counts {
		h.routes[r].unanswered = n
	}
}

// Take grants a permit to a node. Ready must just have allowed it.
func (h *Host) Take(now Time, r Route, node uint64) Ticket {
	if h.nodes[node].atFault {
		h.nodes.note(node, now, 0) // One request is enough to show whether it still is.
	}
	h.limit(r).take(now)
	h.pace(r).take(now)
	rt, settled := &h.routes[r], h.takeInCompany(now)
	if n := len(rt.batches); n == 0 || rt.batches[n-1].granted != now {
		h.ticket++
		rt.batches = append(rt.batches, batch{ticket: h.ticket, granted: now, settled: settled, other: h.lastOfOther(r)})
	}
	last := &rt.batches[len(rt.batches)-1]
	last.n++
	rt.outstanding++
	return last.ticket
}

func (h *Host) expire(now Time) {
	for r := range Route(NumRoutes) {
		rt := &h.routes[r]
		for len(rt.batches) > 0 && (rt.batches[0].n == 0 || now-rt.batches[0].granted > permitLife) {
			h.limit(r).uncounted(rt.batches[0].n, rt.batches[0].granted)
			rt.outstanding -= rt.batches[0].n
			rt.strays.add(now, rt.batches[0].ticket, rt.batches[0].n)
			rt.batches = rt.batches[1:]
		}
		rt.strays.forget(now - strayLife)
	}
}

// Observe takes in a report, also on a permit that expired or that an earlier
// owner granted.
func (h *Host) Observe(now Time, r Report) {
	rt := &h.routes[r.Route]
	granted := now - max(r.Age+r.Took, permitLife) // unless it is open; the report itself may have been held up
	var before sighting
	i, open := slices.BinarySearchFunc(rt.batches, r.Ticket, func(b batch, t Ticket) int { return cmp.Compare(b.ticket, t) })
	if open = open && rt.batches[i].n > 0; open {
		granted, before = rt.batches[i].granted, rt.batches[i].other
		rt.batches[i].n--
		rt.outstanding--
		h.company.observe(r.Route.counted(), tick{sighting{r.Headers, r.Node, granted, now}, rt.batches[i].settled})
	}
	h.noteStrays(now, r, open, granted)
	h.noteHealth(now, r)
	h.manyNodes, h.node = h.manyNodes || h.node != 0 && h.node != r.Node, r.Node

	switch r.Outcome {
	case Unused:
		if open {
			h.limit(r.Route).giveBack()
			h.pace(r.Route).tokens++
			h.company.taken--
		}
	case Abandoned, Failed:
		if open {
			h.limit(r.Route).uncounted(1, granted)
		}
		if r.Outcome == Failed {
			if excused, _ := h.blame(now, r); !excused {
				h.failed(now, r, granted)
			}
		}
	case Refused, Unavailable:
		h.turnedAway(now, r, granted)
	default:
		h.compareCounts(sighting{r.Headers, r.Node, granted, now}, before, r, open)
		h.answered(now, r, granted)
	}
}

// count gives a reply to the stated limit.
func (h *Host) count(now Time, r Report, granted Time) *stated {
	l := h.limit(r.Route)
	l.heard = l.heard || h.first < r.Ticket && r.Ticket <= h.ticket
	if p := h.pace(r.Route); l.limit > 0 && r.Limit > 0 && r.Limit != l.limit && granted >= l.start {
		p.estimate = estimate{rate: p.rate} // The host has been set up anew.
	}
	h.company.giveWay(now, l, r, granted)
	l.answered(now, r, granted, h.routes[r.Route].timing.lateness(now, r))
	return l
}

func (h *Host) answered(now Time, r Report, granted Time) {
	h.acquit(r, granted)
	h.recovered(r.Route)
	l, p := h.count(now, r, granted), h.pace(r.Route)
	if p.refusesWith503(false); l.limit == 0 {
		p.answered(now, granted, r.Route, r.Took, maxRate)
		return
	}
	// The pace must not hold back what the headers allow.
	var least, top float64
	for other := range Route(numLimits) {
		if l := &h.limits[other]; h.Bucket(other) == other && h.pace(other) == p && l.limit > 0 {
			least, top = least+l.rate(), top+l.topRate()
		}
	}
	if p.answered(now, granted, r.Route, 0, top); p.limit == 0 {
		p.setRate(max(p.rate, least))
	}
}

func (h *Host) turnedAway(now Time, r Report, granted Time) {
	if r.Outcome == Refused {
		h.Refusals++
	}
	l, p := h.limit(r.Route), h.pace(r.Route)
	spent := r.Outcome == Refused && r.Limit > 0 && r.Remaining == 0
	var excused, retry bool
	if !spent || r.Limit != l.limit {
		if excused, retry = h.blame(now, r); excused {
			l.uncounted(1, granted)
			return
		}
		// Some hosts limit each account apart. So a long wait holds for the host only once it has met a second
		// subject, if it is for a limit that no success has stated, is longer than any window, or has been tried.
		long := r.Outcome == Refused && max(r.RetryAfter, r.ResetIn) > maxBackoff
		if long && r.Subject != 0 && (retry || p.shut == nil && (spent || r.RetryAfter >= MaxPause)) {
			r.Headers, spent = Headers{}, false
		}
	}
	if spent && r.Route != Export && h.last[General].Limit == h.last[Repo].Limit {
		h.apart = none
	}
	l = h.count(now, r, granted)
	var told Time
	if r.RetryAfter > 0 {
		told = now - r.Age + r.RetryAfter
	}
	switch {
	case spent:
		l.overrun(now, told)
		p.shut = nil
	case r.Outcome == Refused:
		p.refused(now, granted, told, r.Route, false)
	case l.limit == 0 && p.refusesWith503(true):
		h.Refusals++
		p.refused(now, granted, told, r.Route, true)
	default:
		p.paused = max(p.paused, told)
	}
	if r.Outcome == Unavailable {
		h.failed(now, r, granted)
	} else {
		h.recovered(r.Route)
	}
}

// Paused is how much longer r is shut by a refusal or by failures.
func (h *Host) Paused(now Time, r Route) time.Duration {
	p := h.pace(r)
	until := max(h.limit(r).paused, p.paused)
	if p.shutFor(r) {
		until = max(until, p.shut.probe)
	}
	return max(until-now, h.DownFor(now, r))
}

// Rate is r's allowance in requests a second, or zero if no limit is known.
func (h *Host) Rate(r Route) float64 {
	rate := h.pace(r).known()
	if l := h.limit(r); l.limit > 0 && (rate == 0 || l.rate() < rate) {
		return l.rate()
	}
	return rate
}
