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
// The pace covers limits that nobody states. It doubles until a refusal, falls
// to the rate that the host bore, climbs to just under the rate refused, and
// stays there for a minute before it tries for more.
//
// A host's routes are taken to share one limit until replies prove otherwise.
//
// Two kinds of count have windows that no reply shows, and are kept by spacing
// requests evenly: a hidden one in front of two stated ones, and the cluster's
// total at a host that counts each of our addresses apart.
//
// Not every refusal is a limit. It may be one account's, one address's, or an
// accident, and then the host keeps its pace.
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

// The routes. The first three may each have a limit of their own, and Export always has.
const (
	General Route = iota
	Repo          // getRepo
	Export        // the directory's export
	Listing       // listRepos, which counts as General

	NumRoutes  = 4
	numBuckets = 3
)

// counted names the route that r is always counted with.
func (r Route) counted() Route {
	if r == Listing {
		return General
	}
	return r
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
	// The fastest of fewer replies than this may have been held up too.
	enoughTimed = 8
	// Only so many replies in a round trip raise the fastest, or thousands that
	// met one stall would pass for a longer path.
	maxCreeps = 128
	// How soon to ask again when only a report can change the answer.
	awaitReport = 500 * time.Millisecond
)

// Host is the budget of one host.
type Host struct {
	buckets [numBuckets]bucket
	routes  [NumRoutes]route
	apart   proof
	first   Ticket // those up to this one are another owner's
	ticket  Ticket

	front   front
	sharing sharing
	blame   blame
	// A shutdown that begins between these follows one that was taken for an accident.
	forgivenAt, waryUntil Time
	forgavePause          bool // that one was a long pause that the host named

	health
	fixed fixed

	Refusals int64 // 429 replies, and failures that were taken for such
}

type route struct {
	batches     []batch // oldest first
	outstanding int
	strays      strays
	unanswered  int
	awaited     bool
	timing      timing
	speed       speed
	served      Time // when the latest request to be served was granted
	outage      outage

	last sighting // the latest success
}

// timing is how fast one kind of request can be.
type timing struct {
	fastest   time.Duration
	successes int  // one after another: those that overlap may all have met one stall
	last      Time // when the latest of them came

	overlapping int // successes since then
}

// lateness takes in a reply, and bounds how long its request was held up on the way.
func (t *timing) lateness(now Time, r Report) time.Duration {
	if r.Outcome == Succeeded {
		if replied := now - r.Age; replied-r.Took >= t.last {
			t.successes, t.last, t.overlapping = t.successes+1, replied, 0
		}
		// The floor creeps up so that it follows a path that has got longer.
		if t.overlapping++; t.overlapping <= maxCreeps {
			t.fastest += t.fastest / 4096
		}
		t.fastest = min(r.Took, cmp.Or(t.fastest, r.Took))
	}
	if t.successes < enoughTimed {
		return r.Took
	}
	return max(0, r.Took-t.fastest)
}

type batch struct {
	ticket            Ticket
	granted           Time
	n                 int
	settled, readings int // see tick
	before            preceding
}

// New returns the budget of a host of which nothing is known. Its tickets
// count up from first. An essential host, one that everything waits for, is
// probed every two seconds while it is down.
func New(first Ticket, essential bool) *Host {
	h := &Host{first: first, ticket: first, health: health{essential: essential}}
	for r := range h.buckets {
		h.buckets[r] = newBucket()
	}
	return h
}

// Bucket names the route whose limit r counts against.
func (h *Host) Bucket(r Route) Route {
	if r == Repo && h.apart == none {
		return General
	}
	return r.counted()
}

// Queue names the route with whose requests those of r must take turns.
func (h *Host) Queue(r Route) Route {
	if h.fronted(r) || h.fixed.covers(r) {
		return General
	}
	return h.Bucket(r)
}

// Ready is the earliest time at which a request may go; now, if one may go at
// once. A report can bring it forward. Urgent requests may use the reserve.
func (h *Host) Ready(now Time, r Route, urgent bool) Time {
	h.expire(now)
	b, outstanding, overdue, all := &h.buckets[h.Bucket(r)], 0, 0, 0
	for other := range Route(NumRoutes) {
		rt := &h.routes[other]
		all += rt.outstanding
		if h.Bucket(other) == h.Bucket(r) {
			outstanding += rt.outstanding
			overdue += rt.strays.count + rt.unanswered
		}
	}
	switch {
	case h.DownFor(now, r) > 0:
		return now + h.DownFor(now, r)
	case h.sharesOutage(now, r) && all > 0, b.probing() && outstanding > 0,
		(h.routes[r].outage.down() || !urgent && h.Health(now) != Answering) && h.routes[r].outstanding > 0:
		return max(now+awaitReport, b.paused) // One request goes alone to find out how things stand.
	case h.fixed.covers(r) && h.fixed.next > now:
		return h.fixed.next
	case h.fronted(r) && h.front.even.next > now:
		return h.front.even.next
	}
	overdue += h.sharing.reserved(b.ledger.limit-b.ledger.hidden) * (1 + outstanding)
	return b.ready(now, outstanding, overdue, urgent, !h.CountIsShared())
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

// SetAwaited says on which routes a request waits that is for a single repo, which somebody needs now.
func (h *Host) SetAwaited(awaited [NumRoutes]bool) {
	for r, is := range awaited {
		h.routes[r].awaited = is
	}
}

// Take grants a permit. Ready must just have allowed it.
func (h *Host) Take(now Time, r Route) Ticket {
	h.buckets[h.Bucket(r)].take(now)
	if h.fronted(r) {
		h.takeFront(now)
	}
	h.fixed.take(now, r)
	rt, settled := &h.routes[r], h.countPermit(now)
	if n := len(rt.batches); n == 0 || rt.batches[n-1].granted != now {
		h.ticket++
		rt.batches = append(rt.batches, batch{ticket: h.ticket, granted: now, settled: settled, readings: h.sharing.readings[r.counted()], before: preceding{h.routes[r.counted()].last, h.lastOfOther(r)}})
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
			h.buckets[h.Bucket(r)].ledger.uncounted(rt.batches[0].n, rt.batches[0].granted)
			rt.outstanding -= rt.batches[0].n
			rt.strays.add(now, rt.batches[0].ticket, rt.batches[0].n)
			rt.batches = rt.batches[1:]
		}
		rt.strays.forget(now - LeastPatience)
	}
}

// Observe takes in a report, also on a permit that expired or that an earlier
// owner granted.
func (h *Host) Observe(now Time, r Report) {
	rt := &h.routes[r.Route]
	granted := now - max(r.Age+r.Took, permitLife) // unless it is open; the report itself may have been held up
	var before preceding
	i, open := slices.BinarySearchFunc(rt.batches, r.Ticket, func(b batch, t Ticket) int { return cmp.Compare(b.ticket, t) })
	if open = open && rt.batches[i].n > 0; open {
		granted, before = rt.batches[i].granted, rt.batches[i].before
		rt.batches[i].n--
		rt.outstanding--
		h.sharing.observe(r.Route.counted(), tick{sighting{r.Headers, r.Node, granted, now}, rt.batches[i].settled, rt.batches[i].readings})
	}
	h.noteStrays(now, r, open, granted)
	h.noteHealth(now, r)
	_, retry := h.blame.marks[r.Subject]
	if (r.Outcome != Unavailable || !h.failsAlone(r.Route)) && h.sheds(now, &h.buckets[h.Bucket(r.Route)], r.Outcome, retry) {
		r.Outcome, r.Subject = Refused, 0 // Most subjects have failed twice by now, through no fault of their own.
	}
	if r.Outcome == Refused {
		h.Refusals++
	}
	if b := &h.buckets[h.Bucket(r.Route)]; r.Outcome == Succeeded || r.Outcome == Answered {
		h.noteServed(now, b, r, granted)
	} else if r.Outcome >= Failed && h.excuse(now, b, r, granted) {
		b.ledger.notStated(granted)
		return
	}
	h.compareCounts(sighting{r.Headers, r.Node, granted, now}, before, r, open)
	b := &h.buckets[h.Bucket(r.Route)]
	switch r.Outcome {
	case Unused:
		if open {
			h.giveBack(r.Route)
		}
		return
	case Abandoned, Failed:
		if open {
			b.ledger.notStated(granted)
		}
	default:
		if h.first < r.Ticket && r.Ticket <= h.ticket {
			if b.heard = true; r.Limit > 0 {
				b.heir = heir{}
			}
		}
		h.sharing.giveWay(now, b, r, granted)
		if ended := b.answered(now, r, granted, rt.timing.lateness(now, r)); ended != nil {
			h.reopened(now, b, ended, r, granted)
		} else if r.Outcome == Refused {
			h.noteShut(now, b, granted)
		}
	}
	switch r.Outcome {
	case Abandoned:
	case Failed, Unavailable:
		h.failed(now, r, granted)
	default:
		h.recovered(r.Route)
	}
}

func (h *Host) giveBack(r Route) {
	h.buckets[h.Bucket(r)].giveBack()
	h.sharing.taken--
	h.fixed.giveBack(r)
	if f := &h.front; h.fronted(r) {
		f.even.giveBack(f.limit, f.window)
		f.taken--
	}
}

// Paused is how much longer r's bucket is shut by a refusal or by failures.
func (h *Host) Paused(now Time, r Route) time.Duration {
	return max(h.buckets[h.Bucket(r)].paused-now, h.DownFor(now, r))
}

// Rate is r's allowance in requests a second, or zero if no limit is known.
func (h *Host) Rate(r Route) float64 {
	rate := h.buckets[h.Bucket(r)].rate()
	if h.fronted(r) {
		shared := evenRate(h.front.limit, h.front.window)
		rate = min(cmp.Or(rate, shared), shared)
	}
	if h.fixed.covers(r) {
		rate = min(cmp.Or(rate, h.fixed.rate), h.fixed.rate)
	}
	return rate
}

// Pause shuts r's bucket until a time.
func (h *Host) Pause(r Route, until Time) {
	b := &h.buckets[h.Bucket(r)]
	b.paused = max(b.paused, until)
}

// AskedToWait returns until when the host's Retry-After shuts r's bucket.
func (h *Host) AskedToWait(r Route) Time {
	b := &h.buckets[h.Bucket(r)]
	return min(b.paused, b.askedToWait)
}
