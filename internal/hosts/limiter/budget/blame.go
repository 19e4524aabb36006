package budget

import (
	"cmp"
	"maps"
	"time"
)

const (
	// A host remembers this many subjects, and then starts afresh.
	maxMarks = 4096
	// A host that refuses single subjects is shut only by so many refusals running.
	selectiveRefusals = 3
	// So many refusals running show that a wait which may be one account's is the host's.
	commonRefusals = 8
	// A node that has not been heard of for this long is forgotten.
	clientLife = 15 * time.Minute
)

// blame tells a host that refuses or fails everything from one that does so
// only for some subjects, or only for one of our addresses.
//
// The first refusal is always believed. A subject that is refused again, after
// others were served in between, is at fault by itself. From then on its
// refusals are passed over, and what was learnt from them is taken back.
type blame struct {
	marks     map[uint32]mark // the subjects that have not been served since they were refused or failed
	selective bool            // the latest refusal to be explained was its subject's own
	// before is what was known before the refusals that no retry has borne out yet.
	before *lessons
}

type mark struct {
	at      Time
	refused bool
	own     bool
}

// lessons are what refusals teach.
type lessons struct {
	paces  [numBuckets]pace
	hidden [numBuckets]int
	front  front
}

// client is how one node fares in one bucket.
type client struct {
	served  Time // when the latest request to be served was granted
	refused Time // when the latest refusal was heard
	backoff time.Duration
}

func (b *bucket) client(now Time, node uint64) *client {
	if b.clients[node] == nil {
		if b.clients == nil {
			b.clients = map[uint64]*client{}
		}
		maps.DeleteFunc(b.clients, func(_ uint64, c *client) bool { return now-max(c.served, c.refused) > clientLife })
		b.clients[node] = &client{}
	}
	return b.clients[node]
}

// Barred is until when a node must leave r to the others, because the host refuses it alone, or may do.
func (h *Host) Barred(r Route, node uint64) Time {
	b := &h.buckets[h.Bucket(r)]
	if c := b.clients[node]; c != nil && c.backoff > 0 {
		return c.refused + c.backoff
	} else if s := b.shut; s != nil && s.node == node && len(b.clients) > 1 {
		return b.paused + firstBackoff // Only another's probe can show that.
	}
	return 0
}

// noteServed takes in a reply that was neither a refusal nor a failure.
func (h *Host) noteServed(now Time, b *bucket, r Report, granted Time) {
	c := b.client(now, r.Node)
	c.served, b.served, b.refusals = max(c.served, granted), max(b.served, granted), 0
	h.routes[r.Route].served = max(h.routes[r.Route].served, granted)
	if granted > c.refused {
		c.backoff = 0
	}
	if m := h.blame.marks[r.Subject]; m.refused && !m.own {
		h.blame.selective, h.blame.before = false, nil
	}
	delete(h.blame.marks, r.Subject)
}

// excuse takes in a refusal or a failure, and reports whether it says nothing of the host as a whole.
func (h *Host) excuse(now Time, b *bucket, r Report, granted Time) bool {
	c, refused := b.client(now, r.Node), r.Outcome == Refused
	m, again := h.blame.marks[r.Subject]
	if again && !m.own && c.served > m.at && !h.failsAlone(r.Route) {
		if m.own = true; refused {
			h.blame.selective = true
			h.unlearn(b)
		}
	}
	if r.Subject != 0 {
		if h.blame.marks == nil || len(h.blame.marks) >= maxMarks {
			h.blame.marks = map[uint32]mark{}
		}
		h.blame.marks[r.Subject] = mark{at: now, refused: refused, own: m.own}
	}
	if m.own || !refused {
		return m.own
	} else if b.ownLimit(now, r, again) {
		return true
	}

	bare := r.Headers == Headers{}
	if bare && h.blame.selective && b.shut == nil {
		if !again {
			b.refusals++
		}
		if b.refusals < selectiveRefusals {
			return true
		}
	}
	if bare && (c.backoff > 0 || c.served < c.refused && c.refused < b.served) {
		if c.backoff == 0 {
			h.unlearn(b) // Its first refusals were taken for the host's.
		}
		if granted > c.refused {
			c.refused, c.backoff = now, min(max(2*c.backoff, firstBackoff), maxBackoff)
		}
		return true
	}
	if c.refused = now; h.blame.before == nil {
		h.blame.before = &lessons{front: h.front}
		for i := range h.buckets {
			h.blame.before.paces[i], h.blame.before.hidden[i] = h.buckets[i].pace, h.buckets[i].ledger.hidden
		}
	}
	return false
}

// ownLimit takes in a refusal, and reports whether it may come from a limit on its subject alone. Its sender waits in any case.
//
// A long wait is taken so if no success has stated its limit, if it is longer than any window,
// or if the subject has waited once already. It pauses the host only once many subjects running have met it.
func (b *bucket) ownLimit(now Time, r Report, retry bool) bool {
	wait, stated := cmp.Or(r.RetryAfter, r.ResetIn), r.Limit > 0 && r.Limit == b.ledger.limit
	if r.Subject == 0 || stated || wait <= maxBackoff && r.Limit != 1 || r.Limit == 0 && wait < MaxPause && !retry {
		return false
	}
	if !retry {
		if b.refusals++; b.refusals >= commonRefusals {
			b.paused = max(b.paused, now+min(wait, MaxPause))
		}
	}
	return true
}

// unlearn takes back what refusals that no retry has borne out have taught, and opens b.
func (h *Host) unlearn(b *bucket) {
	if d := h.blame.before; d != nil {
		for i := range h.buckets {
			h.buckets[i].pace, h.buckets[i].ledger.hidden = d.paces[i], d.hidden[i]
		}
		h.front, h.blame.before, b.shut = d.front, nil, nil
	}
}
