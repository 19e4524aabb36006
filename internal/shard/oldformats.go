package shard

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// oldTheftRate is how many lookups a second the whole cluster makes for findOldThefts.
const oldTheftRate = 50

// findOldThefts goes through the shard once after an upgrade from format 3 or earlier, which saw no operation nullified or removed.
func (l *Leader) findOldThefts() error {
	return l.visitOnce(func(h *store.Header) *bool { return &h.TheftsSought }, oldTheftRate, (*actor.Repo).MayHoldATheft, (*actor.Repo).NeedKey)
}
