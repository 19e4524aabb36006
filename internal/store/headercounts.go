package store

import "github.com/larkfeed/atmirror/internal/actor"

// Count brings the header's sums over all repos up to date with a change of one's state.
func (h *Header) Count(old, now *actor.State) {
	h.Records += now.Records - old.Records
	h.Unkept += now.Unkept - old.Unkept
	if lacks := now.Lacks(); lacks && !old.Lacks() {
		h.FilterChange.Lacking++
	} else if !lacks && old.Lacks() {
		h.FilterChange.Lacking--
	}
	h.Repos.Move(old, now)
}
