package changelog

import (
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// mostLostSpans bounds a header. The oldest two then become one.
	mostLostSpans = 4
	// forkedSlots is more than a reader uses in a shard's life.
	forkedSlots = 1 << 36
)

// NoteFork must precede Start. It is [Consumers.DoubtAcks] for the count-th recovery of a shard, which may have taken back days.
// So it also keeps the gap in the header, where no trimming reaches it. A repeat does nothing.
func (cs *Consumers) NoteFork(u Update, at uint64, count int) {
	log := &u.Header.Changes
	if at == 0 || at == log.Forked {
		return
	}
	lost := store.Span{After: log.Head}
	if log.Start == log.Head { // A salvage that has lost the log moves its head on.
		lost.After = 0
	}
	noteGapAfter(u, lost.After) // A reader that follows the log in memory sees no header.
	lost.Before = log.Head
	if log.Forked, log.Lost = at, append(slices.Clone(log.Lost), lost); len(log.Lost) > mostLostSpans {
		log.Lost[1].After, log.Lost = log.Lost[0].After, log.Lost[1:]
	}
	cs.doubtAcks(u, max(lost.Before, log.Trusted+1), uint64(count)*forkedSlots)
}

// isLost reports whether a position was given out in a history that a recovery gave up.
func (p Position) isLost(log store.ChangeLog) bool {
	return p.Cluster == 0 && slices.ContainsFunc(log.Lost, func(s store.Span) bool { return s.After < p.Log && p.Log < s.Before })
}
