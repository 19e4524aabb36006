package budget

// A host remembers this many subjects or nodes, and then starts afresh.
const maxSuspects = 4096

// suspects tell a host that turns everything away from one that does so only for some subjects, or for one
// of our nodes. They hold those that have not been served since they were turned away.
//
// The first refusal is always believed. Whoever is turned away again, after others were served in between, is at fault.
type suspects map[uint64]suspect

type suspect struct {
	first, last Time
	atFault     bool
}

// note records that key was turned away, and reports whether that has happened before. served is when the latest request to be served was granted.
func (all *suspects) note(key uint64, now, served Time) (s suspect, again bool) {
	if key == 0 {
		return s, false
	}
	if s, again = (*all)[key]; !again {
		if s.first = now; *all == nil || len(*all) >= maxSuspects {
			*all = suspects{}
		}
	}
	s.atFault, s.last = s.atFault || again && served > s.last, now
	(*all)[key] = s
	return s, again
}

// Barred is until when a node must leave the host to the others, because it alone is refused, or may be.
func (h *Host) Barred(r Route, node uint64) Time {
	switch s, p := h.nodes[node], h.pace(r); {
	case s.atFault:
		return s.last + min(s.last-s.first, maxBackoff)
	case p.shut != nil && s.last >= p.shut.since && h.manyNodes:
		return p.shut.probe + 2*firstBackoff // Only another's probe can show that.
	}
	return 0
}

// acquit takes in a reply that was neither a refusal nor a failure.
func (h *Host) acquit(r Report, granted Time) {
	rt := &h.routes[r.Route]
	h.served, rt.served = max(h.served, granted), max(rt.served, granted)
	if s, was := h.subjects[uint64(r.Subject)]; was && !s.atFault {
		h.pace(r.Route).before = nil
	}
	delete(h.subjects, uint64(r.Subject))
	if granted >= h.nodes[r.Node].last {
		delete(h.nodes, r.Node)
	}
}

// blame takes in a refusal or a failure. It reports whether that says nothing of the host as a whole, and whether it met a retry.
func (h *Host) blame(now Time, r Report) (excused, retry bool) {
	served := h.served
	if rt := &h.routes[r.Route]; rt.outage.down() || r.Outcome == Refused && h.apart != none {
		served = rt.served
	}
	s, retry := h.subjects.note(uint64(r.Subject), now, served)
	if r.Outcome != Refused {
		return s.atFault, retry
	}
	if !s.atFault && r.Headers == (Headers{}) && h.manyNodes {
		s, _ = h.nodes.note(r.Node, now, served)
	}
	if s.atFault {
		h.pace(r.Route).unlearn()
	}
	return s.atFault, retry
}
