package tap

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

// Before version.Eighth a shard can store no doubt. The hub then keeps its doubts in memory, with a copy of each event that overtakes one,
// and repeats those once the doubt is over. The saved position stays before both, so that the next hub does the same.

// repeatBytes is about the memory of one doubt, or of a repeat besides its event.
const repeatBytes = 200

// These stand for a record's path. That of an identity event is empty.
const (
	anyPath      = "any"     // is overtaken by the account's deletion
	deletionPath = "deleted" // is overtaken by all that follows it
)

// eventPath returns an event's collection and rkey, if it has any. Quotes in other fields are escaped.
func eventPath(frame []byte) string {
	_, rest, _ := bytes.Cut(frame, []byte(`","collection":`))
	path, _, _ := bytes.Cut(rest, []byte(`,"action":"`))
	return string(path)
}

// repeats is one shard's.
type repeats struct {
	doubts map[[2]string][]doubted // by DID and path
	repos  map[string]*repoRepeats
	bytes  int // of those repeats
	// whole, if it has a time, stands for all that did not fit. The log is then read again from its position.
	whole   doubted
	replays bool // That is due.
	// replayed keeps the saved position before what the last hub may have sent, for a next one that holds events back.
	replayed doubted
	swept    time.Time
	from     uint64 // the lowest position of all those, or 0
}

type doubted struct {
	until     time.Time
	at, order uint64
}

// with covers both.
func (d doubted) with(other doubted) doubted {
	if d.until.IsZero() {
		return other
	} else if other.until.After(d.until) {
		d.until = other.until
	}
	d.at = min(d.at, other.at)
	return d
}

// repoRepeats has runs of one event each. They all go when the first is due, and those that then overtake a doubt are kept again.
type repoRepeats struct {
	runs   []*run
	byPath map[string]*run
	due    time.Time
}

func (m *repeats) busy() bool { return len(m.doubts)+len(m.repos) > 0 }

func (m *repeats) doubtedFrom() uint64 { return m.from - 1 }

func (m *repeats) pin(at uint64) { m.from = min(m.from-1, at) + 1 }

// bequeath leaves the repeats to be read again, since they may be of an erased account.
func (m *repeats) bequeath() repeats {
	heir := repeats{doubts: m.doubts, replayed: m.replayed, from: m.from}
	if !m.replays {
		heir.whole = m.whole
	}
	return heir
}

func (q *queue) doubtInMemoryLocked(r *run, until time.Time, frames [][]byte) {
	m := &q.windows[r.shard].repeats
	if m.pin(r.at); m.doubts == nil {
		m.doubts = map[[2]string][]doubted{}
	}
	d := doubted{until, r.at, r.order}
	if len(m.doubts)*repeatBytes > 2*q.windowBytes {
		m.whole = m.whole.with(d)
		return
	}
	put := func(path string) {
		key := [2]string{r.did, path}
		m.doubts[key] = append(slices.DeleteFunc(m.doubts[key], func(older doubted) bool { return older.order == d.order }), d)
	}
	if r.deletion {
		put(deletionPath)
		return
	}
	put(anyPath)
	for _, frame := range frames {
		if frame != nil {
			put(eventPath(frame))
		}
	}
}

// keepRepeatsLocked copies those of a run's events that overtake a doubt, or an event that is to be repeated.
func (q *queue) keepRepeatsLocked(r *run) {
	w, now := &q.windows[r.shard], q.now()
	m, moved := &w.repeats, now.Before(w.takeover.until) && !q.ledger.stores()
	if moved && r.at < w.takeover.before {
		m.replayed = m.replayed.with(doubted{until: w.takeover.until, at: r.at})
		m.pin(r.at)
	}
	if !m.busy() && (!moved || !r.undoes) {
		return
	}
	for i, frame := range r.events {
		if frame == nil {
			continue
		}
		var due time.Time
		path, kept := eventPath(frame), m.repos[r.did]
		if moved && !isCreate(frame) {
			due = w.takeover.until
		}
		if r.deletion {
			path = anyPath
		}
		for _, d := range slices.Concat(m.doubts[[2]string{r.did, path}], m.doubts[[2]string{r.did, deletionPath}]) {
			if d.order < r.order && d.until.After(due) {
				due = d.until
			} else if d.order == r.order && d.until.After(now) { // An ack may be for the earlier copy.
				q.noteSecondCopyLocked(r, [][]byte{frame})
			}
		}
		if kept != nil && !due.After(now) && (r.deletion || kept.byPath[path] != nil || kept.byPath[anyPath] != nil) {
			due = kept.due
		} else if !due.After(now) {
			continue
		}
		one := *r
		one.first, one.events, one.left, one.size = r.first+uint64(i), [][]byte{bytes.Clone(frame)}, 1, len(frame)
		one.state, one.client, one.late, one.settles, one.group = waiting, nil, false, 0, ^(r.first + uint64(i))
		q.keepRepeatLocked(&one, path, due)
	}
}

func (q *queue) keepRepeatLocked(r *run, path string, due time.Time) {
	m := &q.windows[r.shard].repeats
	if m.pin(r.at); !m.whole.until.IsZero() || m.bytes > q.windowBytes/4 {
		m.whole = m.whole.with(doubted{until: due, at: r.at})
		if kept := m.repos[r.did]; kept != nil { // They would undo this one.
			m.whole = m.whole.with(doubted{until: kept.due, at: kept.runs[0].at})
			m.forget(r.did)
		}
		return
	} else if m.repos == nil {
		m.repos = map[string]*repoRepeats{}
	}
	kept := m.repos[r.did]
	if kept == nil {
		kept = &repoRepeats{byPath: map[string]*run{}, due: due}
		m.repos[r.did] = kept
	}
	if r.deletion {
		for _, older := range kept.byPath {
			older.state = done
		}
		clear(kept.byPath)
	} else if older := kept.byPath[path]; older != nil {
		older.state = done // It stays for its position.
	}
	kept.runs, kept.byPath[path], m.bytes = append(kept.runs, r), r, m.bytes+r.size+repeatBytes
}

func (m *repeats) forget(did string) {
	for _, r := range m.repos[did].runs {
		m.bytes -= r.size + repeatBytes
	}
	delete(m.repos, did)
}

// sweepRepeatsLocked ends the doubts whose time is up, and sends the repeats that are due.
func (q *queue) sweepRepeatsLocked(w *window) {
	m, now := &w.repeats, q.now()
	if m.from == 0 || now.Sub(m.swept).Abs() < time.Second {
		return
	}
	m.swept, m.from = now, 0
	for key, list := range m.doubts {
		if m.doubts[key] = slices.DeleteFunc(list, func(d doubted) bool { return !now.Before(d.until) }); len(m.doubts[key]) == 0 {
			delete(m.doubts, key)
		}
		for _, d := range m.doubts[key] {
			m.pin(d.at)
		}
	}
	if !now.Before(m.replayed.until) {
		m.replayed = doubted{}
	}
	for _, d := range []doubted{m.replayed, m.whole} {
		if !d.until.IsZero() {
			m.pin(d.at)
		}
	}
	if !m.whole.until.IsZero() && !now.Before(m.whole.until) {
		m.replays, q.due = true, true
	}
	for _, did := range slices.Sorted(maps.Keys(m.repos)) {
		kept := m.repos[did]
		for _, r := range kept.runs {
			m.pin(r.at)
		}
		if !now.Before(kept.due) && q.repoQueues[did] == nil {
			q.repoQueues[did] = &repoQueue{shard: kept.runs[0].shard}
		}
		if !now.Before(kept.due) && q.repoQueues[did].open == 0 {
			q.releaseLocked(did, q.repoQueues[did])
		}
	}
}

// repeatLocked puts a repo's repeats ahead of its other events, if they are due and none is in flight.
func (q *queue) repeatLocked(did string, l *repoQueue) {
	m := &q.windows[l.shard].repeats
	kept := m.repos[did]
	if kept == nil || l.open > 0 || q.now().Before(kept.due) {
		return
	}
	m.forget(did)
	first := *kept.runs[0]
	runs := slices.DeleteFunc(kept.runs, isDone)
	for _, r := range runs { // The next hub must read what they have replaced, too.
		r.resume, r.replaces = min(r.resume, first.resume), first.point()
		q.insertLocked(r)
	}
	l.waiting = append(runs, l.waiting...)
}
