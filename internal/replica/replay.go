package replica

import (
	"context"
	"iter"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// replayPatience is how many ticks a replay may stand still, as it does on a full disk, before AwaitReplay gives up.
const replayPatience = 30

// AwaitReplay returns once the data store has what the log held at the start, as far as that takes no other node.
// After a crash the store is as of its last flush until then.
func (h *Host) AwaitReplay(ctx context.Context) error {
	for reached, movedAt := uint64(0), h.now(); h.running() && h.now()-movedAt < replayPatience; {
		var applied uint64
		var waiting bool
		for _, g := range h.allGroups() {
			if to, more := g.replaying(); more {
				applied, waiting = applied+to, true
			}
		}
		if !waiting {
			break
		} else if applied != reached {
			reached, movedAt = applied, h.now()
		}
		if !syncx.Sleep(ctx, h.cfg.Tick/20) {
			return ctx.Err()
		}
	}
	return nil
}

// replaying returns the last entry applied, and whether the replica can reach more of its stored log by itself.
// The entries after the stored commit index take an election, which only a sole voter wins alone.
func (g *group) replaying() (applied uint64, more bool) {
	applied = g.appliedTo.Load()
	s := g.status.Load() // Its voters are at least as new.
	return applied, !s.Installing && (applied < g.found.commit || applied < g.found.last && g.host.soleVoter(s.Voters))
}

// Unreplayed yields, last first, the batches that a group's log held at the start and that have yet to be applied.
// They may have been committed. It ends at an entry that it cannot read, and the caller must not change them.
func (h *Host) Unreplayed(group uint16) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		g := h.group(group)
		if g == nil {
			return
		}
		for index := g.found.last; index > g.appliedTo.Load(); index-- {
			entries, err := g.log.Entries(index, index+1, 0)
			if err != nil || isProposal(entries[0]) && !yield(entries[0].Data) {
				return
			}
		}
	}
}
