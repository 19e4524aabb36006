package changelog

import (
	"hash/crc32"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
)

// After a restore or a recovery nothing says what a consumer was sent in the time that is lost, so every repo is replaced. That is exact
// only if the mirror can name each DID that the consumer may hold. A shard names a DID once it has loaded it or seen it
// inactive. Its log and each position say when that last happened, and a position that is ahead of the backup in this is refused.

const (
	// allStale is the Stale of a consumer of which every repo is to be replaced.
	allStale = 1
	// mayHoldAny is the MayHoldMore of a consumer that has had that after a restore. Format 2 put a time
	// there, and replaced only the repos that it took to differ.
	mayHoldAny = 1
)

// Empty is the position of a consumer that holds nothing, whatever it has acknowledged.
var Empty = Position{Stale: allStale}

func (p Position) isEmpty() bool { return p.IsZero() && p.Stale == allStale }

// recovering returns the position from which a consumer at p is sent the repos that may differ.
func (p Position) recovering(log store.ChangeLog) Position {
	next := Position{Log: log.Head, Branch: p.branchAt(log.Head), MayHoldMore: p.MayHoldMore, Slot: p.Slot, Named: log.Named, Lineage: log.Lineage, Timeline: log.Timeline}
	switch {
	case p.Own != 0:
		next.Stale = allStale
	case p.Stale != 0:
		next.Stale, next.StaleLoads, next.StaleBranch = p.Stale, p.StaleLoads, p.StaleBranch
	default:
		next.Stale, next.StaleLoads, next.StaleBranch = p.Log, p.Loads, p.Branch
	}
	return next
}

// branchAt returns the Branch of a consumer that leaves p while the log has some head. It is never 0.
func (p Position) branchAt(head uint64) uint32 {
	return crc32.ChecksumIEEE(appendUvarints(nil, head, p.Log, uint64(p.Loads), uint64(p.Branch))) | 1
}

// afterRestore returns where a consumer goes on that may hold anything of any repo that the shard names.
func afterRestore(log store.ChangeLog) Position {
	return Position{Stale: allStale, MayHoldMore: mayHoldAny}.recovering(log)
}

// namedBefore returns the first Named of a shard that is new, or of an older format. It is below every position, and rises with
// the loads. So a backup from before the upgrade gets the same one, if no repo came in between.
func namedBefore(h *store.Header) uint64 {
	if log := h.Changes; log.Head != 0 {
		return uint64(uint16(log.Timeline)|1)<<33 | uint64(log.Loads)
	}
	return 1 + uint64(h.LastRepo) + h.LastID
}

// NeedsNumber reports whether an account that was never loaded must be given a load number, so that a recovery
// visits it. A consumer may have had it from the mirror before a restore.
func NeedsNumber(log store.ChangeLog, s *actor.State) bool {
	return log.LostAt != 0 && s.Rev == 0 && s.InLog.Load == 0 && (!s.Active() || s.InLog.Hidden != 0)
}

// NeverLoaded must see each state before it is stored, and retold says that its status has changed. If
// need be it logs the account as a load of nothing, and reports that.
func NeverLoaded(u Update, did string, s *actor.State, retold bool) bool {
	log := u.Header.Changes
	if !NeedsNumber(log, s) && (log.LostAt == 0 || !retold || s.Rev != 0 || s.Active()) {
		return false
	}
	part := Part{Kind: app.Snapshot, DID: did, Status: s.Status, HasOps: true}
	draft := Draft{entry: Entry{form: formLoad, part: part}, item: part.appendHead(nil)}
	draft.Append(u, &s.InLog)
	return true
}
