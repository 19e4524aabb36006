package changelog

import (
	"cmp"
	"math/rand/v2"

	"github.com/larkfeed/atmirror/internal/store"
)

// A leader cannot know whether the log that it finds is all there was: it may come from a backup, from the one copy
// that survived, or from an old disk. So every leader begins a timeline, with a random name, and records the head at
// which the log left the last one. A position names the timeline in which it was given out. It belongs to this log's
// past if the log has been through that timeline, and left it no earlier. No clock is involved.

// beginTimeline also sends every reader of the shard from its tail to the store, where it is judged again.
func (cs *Consumers) beginTimeline(u Update, head uint64) {
	log := &u.Header.Changes
	cs.putFork(u, store.Fork{Timeline: log.Timeline, Head: head, Named: log.Named})
	log.Timeline = (1+rand.Uint32N(1<<32/store.KeptForks-1))*store.KeptForks + (log.Timeline+1)%store.KeptForks //nolint:gosec // It is no secret.
	Tick(log, u.Now)
}

func (cs *Consumers) putFork(u Update, f store.Fork) {
	if f.Timeline != 0 {
		u.PutFork(f)
		cs.forks[f.Timeline] = f
	}
}

func (cs *Consumers) fork(timeline uint32) (store.Fork, error) {
	if f, found := cs.forks[timeline]; found {
		return f, nil
	}
	return cs.view.Fork(timeline)
}

func (p Position) precedes(f store.Fork) bool {
	return !p.IsZero() && f.Head != 0 && max(p.Log, p.Seen) <= f.Head
}

// standing is how a position relates to a log.
type standing uint8

const (
	kept        standing = iota // in its past, or no place at all
	replaceable                 // in writes that it has lost, but it names every account that those did
	lost
	stranger // from a mirror that shares no past with it
)

func (cs *Consumers) judge(log store.ChangeLog, p Position) (standing, error) {
	switch p.Timeline {
	case log.Timeline:
		return kept, nil
	case 0:
		return cs.judgeOwnOld(log, p)
	}
	f, err := cs.fork(p.Timeline)
	switch {
	case err != nil:
		return lost, err
	case p.precedes(f) && !p.isOfFormat1():
		return kept, nil
	case f.Timeline == 0 && p.Timeline != cs.era.From && p.Timeline != cs.era.Cluster && cmp.Or(p.Lineage, p.Timeline) != log.Lineage:
		return stranger, nil
	case log.LostAt != 0 && p.namedBy(log, f):
		return replaceable, nil
	}
	return lost, nil
}

// namedBy reports whether the log names every DID that a consumer can hold at a lost position. f is where it left
// that one's timeline. If it has never been there, only the very same number shows that the two had named the same.
func (p Position) namedBy(log store.ChangeLog, f store.Fork) bool {
	if p.Named == 0 { // Formats 1 and 2 did not record it.
		return p.precedes(f)
	}
	return p.Named <= f.Named || p.Named == log.NamedAtLoss
}

// enter moves a position of the log's past into its present timeline.
func (p *Position) enter(log store.ChangeLog) {
	p.Timeline, p.Named, p.Lineage = log.Timeline, log.Named, log.Lineage
}

// checkTimeline leaves what follows a loss to [Consumers.Open].
func (r *reader) checkTimeline() error {
	if r.Next.Timeline == r.log.Timeline {
		return nil
	}
	f, err := r.view.Fork(r.Next.Timeline)
	if err == nil && !r.Next.precedes(f) {
		return ErrForked
	}
	r.Next.enter(r.log)
	return err
}

// Follows reports whether a request may be answered from the end of a log in memory.
func (req *Request) Follows(log *store.ChangeLog) bool {
	if req.Consumer.ID == 0 { // Its position is a time, and has no timeline.
		return max(req.From.Log, req.Excused) >= LastLoss(log)
	}
	return req.From.Timeline == log.Timeline
}

// LastLoss returns a position that follows the last restore, recovery or trusted disk, or 0.
func LastLoss(log *store.ChangeLog) uint64 { return max(log.LostAt, log.Trusted, log.TrustNoted) }
