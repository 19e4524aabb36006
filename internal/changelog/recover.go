package changelog

import (
	"cmp"
	"hash/fnv"
	"math"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
)

// Passed is what a position remembers of the entries before it. A restored mirror finds lost
// commits again, since revisions only rise. But it sees no trace of a status that has changed
// back, or of an operator's order, so only the consumer's cursor can say that there was one.
type Passed struct {
	_ struct{} `cbor:",toarray"`
	// Told is the last entry that gave a status or an identity.
	Told uint64
	// Ordered is the last that may have come from an order: it removed a repo, brought one back,
	// or changed which of its records are kept. Repos has all of those repos.
	Ordered uint64
	Repos   RepoGroups
}

// RepoGroups is a set of repos, as a bit for each of 32 groups.
type RepoGroups uint32

const allGroups RepoGroups = math.MaxUint32

func groupOf(did string) RepoGroups {
	h := fnv.New32a()
	h.Write([]byte(did))
	return 1 << (h.Sum32() % 32)
}

// note adds an entry.
func (p *Passed) note(e *Entry) {
	switch c := &e.part; {
	case c.Status == actor.Untracked, c.Status == actor.Erased, c.Kind == app.Snapshot && c.Since == c.Rev,
		e.before.Last != 0 && c.Since == 0 && (c.Kind == app.Commit || c.Kind == app.Snapshot):
		p.Ordered, p.Repos = e.At, p.Repos|groupOf(c.DID)
	case c.Kind == app.Status, c.Kind == app.Identity:
		p.Told = e.At
	}
}

// Recheck is what a recovery sends of the repos that have not changed in the restored mirror:
// a replacement of those in some [RepoGroups], and with recheckStatus the status of the others.
type Recheck uint64

const recheckStatus Recheck = 1 << 32

func (r Recheck) replaces(did string) bool { return r != 0 && RepoGroups(r)&groupOf(did) != 0 }

// allStale is the Stale of a consumer that has missed changes from before the log began.
const allStale = 1

// recovering returns the position from which a consumer at p is sent the repos that may differ.
func (p Position) recovering(log store.ChangeLog) Position {
	next := Position{
		Log: log.Head, Stale: cmp.Or(p.Stale, p.Log), StaleLoads: max(p.StaleLoads, p.Loads), Doubt: p.Doubt, Slot: p.Slot,
		Passed: Passed{Told: log.Head, Ordered: log.Head, Repos: allGroups}, Recheck: p.Recheck, // It skips entries unseen.
	}
	if p.Own != 0 {
		next.Stale = allStale
	}
	return next
}

// afterRestore returns where a consumer goes on that was at p when the mirror went back
// to a backup. Past its ack in the backup, only p.Passed is known of what it was sent.
func (p Position) afterRestore(log store.ChangeLog, backup store.BackupEnd, now time.Time) Position {
	next := p.recovering(log)
	next.Stale, next.StaleLoads = max(min(next.Stale, backup.Acked), allStale), min(next.StaleLoads, backup.Loads)
	next.Doubt = max(p.Log, PositionAt(now))
	if p.Passed.Told > backup.Head {
		next.Recheck |= recheckStatus
	}
	if p.Passed.Ordered > backup.Head {
		next.Recheck |= Recheck(p.Passed.Repos)
	}
	return next
}

// ackAfterRestore is afterRestore for a consumer without a cursor, which may have been sent anything.
// One that has done without the history is spared it now too.
func (c *consumer) ackAfterRestore(u Update) Position {
	p := c.ack.Position
	p.Passed.Told = math.MaxUint64
	if fromNow := c.HiddenBy == 0 && c.Own == nil; !fromNow {
		p.Passed.Ordered, p.Passed.Repos = math.MaxUint64, allGroups
	}
	return p.afterRestore(u.Header.Changes, *c.Backup, u.Now)
}

// mayPrecedeRestore makes a new consumer of a restored mirror one that recovers. It may have been
// added after the backup, and hold what the mirror had then.
func (c *consumer) mayPrecedeRestore(u Update) {
	log := u.Header.Changes
	c.Former, c.Backup = log.Former, &store.BackupEnd{Head: log.Backup, Acked: log.Backup, Loads: min(log.Loads, c.ack.Position.Loads)}
	c.ack.Position = c.ackAfterRestore(u)
}

// retell sends the status and identity that a loaded repo has in the mirror.
func (r *reader) retell(p *past, at uint64) error {
	if r.Next.Recheck&recheckStatus == 0 || p.copy == 0 {
		return nil
	}
	p.head.Kind, p.head.Since = app.Status, p.head.Rev
	return r.send(p.head, at, decodeOps(nil), fromCopy)
}

// doubts reports whether the entry is its repo's first since a restore, and the
// consumer may hold a later revision than it starts from. It cannot if the next
// commit is dated so late that the mirror would have refused it before the restore.
func (r *reader) doubts(e *Entry) bool {
	if r.Next.Doubt == 0 || r.Consumer.Backup == nil || e.before.Last > r.Consumer.Backup.Head {
		return false
	}
	return e.part.Kind != app.Commit || !e.part.Rev.Time().After(TimeOf(r.Next.Doubt).Add(actor.MaxFuture))
}
