package tap

import (
	"cmp"
	"slices"
)

// keptReadings bounds the readings that a [handled] remembers.
const keptReadings = 4

// point is a place among a shard's events. An erasure gives them all higher slots, and leaves their positions as they are.
type point struct {
	slot uint64
	at   uint64 // the position in the log, which many changes can share; 0 in a backlog of format 1
}

func (r *run) point() point { return cmp.Or(r.replaces, point{r.first, r.at}) }

// earlier takes the zero point for none.
func (p point) earlier(other point) point {
	if p.slot == 0 || other.slot < p.slot {
		return other
	}
	return p
}

// reading is what one queue's clients have acked of a shard: the events before a point, and for some repos only those before an earlier one.
type reading struct {
	before   point
	repos    map[string]point
	deferred *deferredRepos // of which nothing counts as acked
}

func (r *reading) limit(of *run) point {
	if r.deferred.has(of.did) {
		return point{}
	}
	return cmp.Or(r.repos[of.did], r.before)
}

// handled is what a shard's next queue need not send. The first reading has gone furthest, and the later ones ended before they got there.
type handled struct{ readings []reading }

func (q *queue) handled(shard int) *handled {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.windows[shard].repeats.replays {
		return nil
	}
	r := reading{before: q.windows[shard].beyond, repos: map[string]point{}, deferred: q.windows[shard].deferred}
	for did, l := range q.repoQueues {
		if l.shedFrom.slot != 0 && l.shard == shard {
			r.repos[did] = l.shedFrom
		}
	}
	for _, run := range q.windows[shard].runs {
		if run.state != done {
			r.repos[run.did] = r.repos[run.did].earlier(run.point())
		}
	}
	for did, kept := range q.windows[shard].repeats.repos {
		r.repos[did] = r.repos[did].earlier(kept.runs[0].point())
	}
	return &handled{[]reading{r}}
}

// after adds what its queue had been handed, and did not get past.
func (h *handled) after(former *handled) *handled {
	if h == nil || former == nil {
		return h
	} else if h.readings[0].before.slot == 0 {
		return former
	}
	further := slices.DeleteFunc(slices.Clone(former.readings), func(r reading) bool { return !r.exceeds(h.readings[0].before) })
	return &handled{append(further[:min(len(further), keptReadings-1)], h.readings...)}
}

func (r *reading) exceeds(p point) bool { return r.before.slot > p.slot || r.before.at > p.at }

func (h *handled) limit(of *run) (limit point) {
	for i := range h.readings {
		p := h.readings[i].limit(of)
		limit = point{max(limit.slot, p.slot), max(limit.at, p.at)}
	}
	return limit
}

// leaveOut takes those events out of a page. The two forms of an identity event go or stay together.
func (h *handled) leaveOut(p *page) {
	p.runs = slices.DeleteFunc(p.runs, func(r *run) bool {
		limit := h.limit(r)
		whole := r.at != 0 && r.at < limit.at
		if r.identity && !whole && r.change+slotVerified >= limit.slot {
			return false
		}
		for i, frame := range r.events {
			if frame != nil && (whole || r.first+uint64(i) < limit.slot) {
				r.events[i] = nil
				r.left--
			}
		}
		return r.left == 0
	})
	p.claims = slices.DeleteFunc(p.claims, func(c *uncheckedHandle) bool { return c.verified.left == 0 })
}
