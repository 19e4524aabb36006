package shard

import (
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A fetch gives the apps one net difference in place of the commits that it passes over. So a served repo is fetched
// only once neither its inbox nor a stream can bring the next commit. This file is the only judge of that.
//
// The inbox can while it has a commit that follows the held one, and that has yet to be judged.
// A relay can until it has brought a later commit of the repo, or the shard's place in it (place.go) has passed
// the moment at which the commit was missed. A host's own stream can while it is replaying.

const (
	// streamPatience is how long a commit is awaited from a stream that is away or late. That leaves the
	// longest backoff of a fetch within the ten minutes. A backlog that the node is working off is awaited to its end.
	streamPatience = 10*time.Minute - actor.RetryCap
	// sparePatience is how far behind a stream may be and still be awaited, if another has served the host meanwhile.
	sparePatience = time.Minute

	// All shards together remember so many misses, each for missMemory or twice that after its last use.
	maxMisses, missMemory = 1 << 20, time.Minute
)

// miss is the commit after a repo's held one, which is known to exist.
type miss struct {
	held  atp.Rev
	since actor.Time // it was made before
	// The streams in passedBy have brought the later commit passedAt.
	passedAt atp.Rev
	passedBy sourceSet
}

// misses are by repo ID. A miss that is forgotten, as by a new leader, is dated anew, so it only waits for a later place.
type misses struct {
	mu         sync.Mutex
	young, old map[uint32]miss
	agedAt     actor.Time
}

// noteMiss changes the repo's miss, and returns it.
func (r *repo) noteMiss(change func(*miss)) miss {
	all, now := &r.l.misses, r.l.clock.now()
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.young == nil || all.agedAt.Add(2*missMemory) <= now {
		all.young, all.old, all.agedAt = map[uint32]miss{}, nil, now
	} else if all.agedAt.Add(missMemory) <= now {
		all.young, all.old, all.agedAt = map[uint32]miss{}, all.young, now
	}
	m, isYoung := all.young[r.ID]
	if !isYoung {
		m = all.old[r.ID]
	}
	if m.held != r.Rev {
		m.held, m.since = r.Rev, 0
	}
	if m.passedAt <= r.Rev {
		m.passedBy = 0
	}
	if change(&m); isYoung || len(all.young) < maxMisses/max(1, r.l.env.Shards) {
		all.young[r.ID] = m
	}
	return m
}

// notePassed takes a commit that some streams have brought, and that did not apply. Each has a repo's commits in order.
func (r *repo) notePassed(rev atp.Rev, by sourceSet) {
	if rev <= r.Rev || r.Inbox == 0 && !r.Behind || !r.Active() {
		return
	}
	r.noteMiss(func(m *miss) {
		if rev > m.passedAt {
			m.passedAt, m.passedBy = rev, by
		} else if rev == m.passedAt {
			m.passedBy |= by
		}
	})
}

// wake ends the repo's waits that have run out, but for those that its next commit may yet end.
func (r *repo) wake(w actor.World) {
	hint, gap := r.HintIsDue(w), r.GapIsDue(w)
	if hint || gap {
		due := r.FetchAt
		if hint {
			due = r.HintAt
		}
		m := r.noteMiss(func(m *miss) {
			if m.since == 0 {
				m.since = max(due.Add(-actor.ReorderGrace), r.l.clock.start) // A leader whose clock is fast makes all timers overdue.
			}
		})
		w.StreamBehind = r.l.streamsMayBring(m, r.Host, max(r.Hint, r.Seen), streamPatience) ||
			r.l.env.Sightings.Awaited(r.Host) && w.Now < m.since.Add(streamPatience) || r.inboxMayBring(w)
		if w.StreamBehind && gap {
			waited := time.Duration(w.Now-m.since) * time.Millisecond
			r.PutOffFetch(w, min(max(waited/2, actor.ReorderGrace), actor.HintGrace))
		}
	}
	r.Wake(w)
}

// spareInbox puts off a fetch that is due or under way, if it would pass over the inbox's next commit. It reports that.
func (r *repo) spareInbox() bool {
	w := r.l.world()
	spare := r.NeedsFetch() && (r.FetchAt == 0 || r.Fetching) && r.inboxMayBring(w)
	if spare {
		r.PutOffFetch(w, actor.HintGrace)
	}
	return spare
}

func (r *repo) inboxMayBring(w actor.World) bool {
	const rivals = 4 // Forgeries and a #sync may sort before the next commit.
	if !r.InboxIsUnjudged(w) {
		return false
	}
	r.l.fail(r.settle())
	rows, err := r.l.view.Inbox(r.ID, store.InboxKeyBefore(r.Rev+1), rivals)
	r.l.fail(err)
	for _, row := range rows {
		if ev, err := verify.ParseEvent(row.Frame); err == nil && ev.Kind == verify.KindCommit && ev.Follows(r.Rev, r.Root) {
			return true
		}
	}
	return false
}

// streamsMayBring reports whether a relay may yet bring a missed commit of a host. newest is the repo's highest revision that is known of.
func (l *Leader) streamsMayBring(m miss, host string, newest atp.Rev, patience time.Duration) bool {
	now := l.clock.now()
	made := m.since.Add(actor.ReorderGrace - actor.HintGrace)
	if !atp.IsCounter(newest) {
		made = min(made, l.momentOf(newest.Time()))
	}
	views := make([]streamView, len(l.streams))
	passed, relays := m.passedBy, sourceSet(0)
	for i, s := range l.streams {
		if views[i] = s.look(); views[i].hasPassed(m.since, made, m.passedBy != 0) {
			passed |= s.bit
		}
		if !s.source.IsHost {
			relays |= s.bit
		}
	}
	carriers := l.env.carriers(host) | m.passedBy
	for i, s := range l.streams {
		v, until := views[i], m.since.Add(patience)
		spareUntil := min(max(v.taken, l.clock.start).Add(-v.late), m.since).Add(sparePatience)
		carries, backlog := carriers&s.bit != 0, v.behind || v.busy && v.taken < m.since
		switch {
		case passed&s.bit != 0, m.passedBy != 0 && !carries:
			continue
		case passed&carriers != 0:
			until = spareUntil
		case backlog && (carries || passed&relays == 0):
			until = max(until, s.movedAt.Load().Add(sparePatience))
		case backlog:
		case v.taken < m.since: // It is away. One that stays connected, and does not resume, has lost its window.
			if until = min(v.leftAt.Add(patience), v.awayAt.Add(sparePatience)); v.taken == 0 {
				until = min(until, made.Add(patience)) // Earlier leaders have waited too.
			}
		case passed&relays != 0 && !carries: // It is late, and brings other hosts.
			until = spareUntil
		}
		if now < until {
			return true
		}
	}
	return false
}
