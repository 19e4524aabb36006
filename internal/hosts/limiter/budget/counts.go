package budget

import "time"

// proof is why Repo is thought to have a limit of its own.
type proof uint8

const (
	none       proof = iota
	otherLimit       // void once the limits are alike: one limit may have changed
	otherCount       // void at a 429 that the separate counts did not foresee
)

// sighting is the host's count as one success showed it.
type sighting struct {
	Headers
	node        uint64
	granted, at Time
}

// stillOpen says that the window which s showed cannot have ended.
func (s sighting) stillOpen(now Time) bool { return now-s.granted < s.ResetIn-2*time.Second }

func (s sighting) alike(other sighting) bool {
	return s.Limit == other.Limit && s.Window == other.Window
}

// contradicts says that s and an earlier sighting of a like limit cannot be of one count.
// Windows that end a second apart are taken to be open at once, if they are longer than overlapping.
func (s sighting) contradicts(previous sighting, overlapping time.Duration) bool {
	ordered := s.granted >= previous.at
	sameWindow := s.Reset == previous.Reset || s.Window > overlapping && max(s.Reset-previous.Reset, previous.Reset-s.Reset) == 1
	return s.Limit > 0 && sameWindow && (s.Remaining == previous.Remaining || ordered && s.Remaining > previous.Remaining) ||
		previous.stillOpen(s.at) && (s.Reset > previous.Reset+1 || ordered && s.Reset < previous.Reset-1)
}

// disproves says that s and an earlier sighting on another route are of two counts with like limits.
func (s sighting) disproves(previous sighting) bool {
	return previous.at > 0 && s.node == previous.node && s.alike(previous) && s.contradicts(previous, 3*time.Second)
}

// lastOfOther is the latest sighting on the route that may share a count with r.
func (h *Host) lastOfOther(r Route) sighting {
	if r == Export {
		return sighting{}
	}
	return h.routes[Repo-r.counted()].last
}

// preceding has the latest sightings when a request was granted: on its route, and on the one that may share its count.
// On a busy route the very latest always overlaps the request, and their order is unknown.
type preceding struct{ own, other sighting }

// isCountedApart says that s and an earlier sighting by another node are of two counts.
// Less proof will do than for routes: a mistake here only spaces the requests evenly.
func (s sighting) isCountedApart(previous sighting) bool {
	return previous.node != s.node && s.alike(previous) && s.contradicts(previous, time.Second)
}

// compareCounts looks in a reply for proof that the host counts two nodes, or two routes, apart.
func (h *Host) compareCounts(s sighting, before preceding, r Report, open bool) {
	if r.Outcome == Refused && r.Route != Export && r.Limit > 0 && h.routes[General].last.Limit == h.routes[Repo].last.Limit {
		h.apart = none
	}
	if r.Outcome != Succeeded || r.StandIn && r.Limit == 0 {
		return
	}
	this := &h.routes[r.Route.counted()]
	if open && (s.isCountedApart(this.last) || s.isCountedApart(before.own)) {
		h.buckets[h.Bucket(r.Route)].byAddress = true
	}
	if this.last = s; r.Route == Export {
		return
	}
	switch previous := h.lastOfOther(r.Route); {
	case previous.at == 0:
	case !s.alike(previous):
		if s.at-previous.at < permitLife || previous.stillOpen(s.at) {
			h.setApart(otherLimit)
		}
	case s.disproves(previous) || s.disproves(before.other):
		h.setApart(otherCount)
	case h.apart == otherLimit:
		h.apart = none
	}
}

func (h *Host) setApart(why proof) {
	if h.apart == none {
		// The one ledger has followed both counts, so both start afresh.
		general, repo := &h.buckets[General], &h.buckets[Repo]
		general.ledger, general.heard = ledger{}, false
		*repo = *general
		repo.shut, repo.clients, repo.tally = nil, nil, tally{}
	}
	h.apart = why
}
