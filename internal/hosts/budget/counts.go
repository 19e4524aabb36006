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
func (s sighting) contradicts(previous sighting) bool {
	ordered := s.granted >= previous.at
	// Over three seconds, windows that end a second apart are open at once.
	sameWindow := s.Reset == previous.Reset || s.Window > 3*time.Second && max(s.Reset-previous.Reset, previous.Reset-s.Reset) == 1
	return s.Limit > 0 && sameWindow && (s.Remaining == previous.Remaining || ordered && s.Remaining > previous.Remaining) ||
		previous.stillOpen(s.at) && (s.Reset > previous.Reset+1 || ordered && s.Reset < previous.Reset-1)
}

// compareCounts looks in a reply for proof that the host counts two nodes, or two routes, apart.
func (h *Host) compareCounts(s sighting, r Report, open bool) {
	if r.Outcome == Refused && r.Route != Export && r.Limit > 0 && h.routes[General].last.Limit == h.routes[Repo].last.Limit {
		h.apart = none
	}
	if r.Outcome != Succeeded {
		return
	}
	this := &h.routes[r.Route]
	if open && this.last.node != s.node && s.alike(this.last) && s.contradicts(this.last) {
		h.buckets[h.Bucket(r.Route)].byAddress = true
	}
	if this.last = s; r.Route == Export {
		return
	}
	switch previous := h.routes[Repo-r.Route].last; {
	case previous.at == 0:
	case !s.alike(previous):
		if s.at-previous.at < permitLife || previous.stillOpen(s.at) {
			h.setApart(otherLimit)
		}
	case s.node == previous.node && s.contradicts(previous):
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
