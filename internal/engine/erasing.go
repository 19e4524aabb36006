package engine

import (
	"cmp"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// erase takes deleted rows off this node's disk. It rests and yields as the scrub does.
func (n *Node) erase() {
	every := cmp.Or(n.cfg.EraseEvery, store.EraseEvery)
	for rest := time.Duration(0); syncx.Sleep(n.ctx, rest) && n.yield() == nil; {
		began := time.Now()
		worked, err := n.eraser.Step(n.ctx, n.db, actor.At(began), every)
		if rest = scrub.Rest * time.Since(began); !worked || err != nil {
			rest = min(every, time.Minute)
		}
		if err != nil && n.ctx.Err() == nil {
			n.cfg.Logger.Warn("could not take some deleted data off the disk", "err", err)
		}
	}
}
