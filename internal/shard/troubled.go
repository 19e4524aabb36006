package shard

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// indexAtOnce is how many states indexTroubled reads for one entry.
const indexAtOnce = 4096

// indexTroubled lists the repos that were behind, parked or failing already in
// format 1, which had no index of them. It goes through the shard once.
func (l *Leader) indexTroubled() error {
	var done bool
	l.log.Locked(func(h *store.Header) { done = h.TroubledIndexed })
	for after := ""; !done; {
		w, read := l.shard.NewWrites(), 0
		err := l.view.States(after, func(did string, s *actor.State) bool {
			w.IndexTroubled(did, s)
			after, read = did, read+1
			return read < indexAtOnce
		})
		if err != nil {
			return err
		}
		done = read < indexAtOnce
		err = l.log.Commit(l.ctx, func(e *entry.Entry) {
			e.Take(w)
			e.Header.TroubledIndexed = done
		})
		if err != nil {
			return err
		}
	}
	return nil
}
