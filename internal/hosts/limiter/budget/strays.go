package budget

import "slices"

// strays are requests that may be waiting at a stalled host with nobody left to
// report on them: their permits expired, or their senders gave up.
type strays struct {
	list  []stray // oldest first
	count int
}

type stray struct {
	ticket Ticket
	since  Time // by when they had all been sent
	n      int
}

func (s *strays) add(now Time, ticket Ticket, n int) {
	if n > 0 {
		s.list, s.count = append(s.list, stray{ticket, now, n}), s.count+n
	}
}

// found takes off one that was heard of after all.
func (s *strays) found(ticket Ticket) {
	if i := slices.IndexFunc(s.list, func(x stray) bool { return x.ticket == ticket && x.n > 0 }); i >= 0 {
		s.list[i].n--
		s.count--
	}
}

// forget drops those from before a time.
func (s *strays) forget(before Time) {
	for len(s.list) > 0 && (s.list[0].since <= before || s.list[0].n == 0) {
		s.list, s.count = s.list[1:], s.count-s.list[0].n
	}
}

// noteStrays takes in a report. open says that its permit had not expired.
func (h *Host) noteStrays(now Time, r Report, open bool, granted Time) {
	own := &h.routes[r.Route].strays
	switch {
	case r.Outcome == Abandoned && open:
		own.add(now, r.Ticket, 1)
	case r.Outcome == Abandoned || r.Outcome == Failed:
	case !open:
		own.found(r.Ticket)
	case r.Limit > 0 || r.Outcome == Succeeded:
		// The host has worked off what came before, and its count shows that.
		for route := range Route(NumRoutes) {
			if h.Bucket(route) == h.Bucket(r.Route) {
				h.routes[route].strays.forget(granted)
			}
		}
	}
}
