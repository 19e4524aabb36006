package discovery

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// narrowRate is how many repos a second the whole cluster takes through a narrowing.
const narrowRate = 20_000

// Narrow goes through the shard once after it has come to hold only chosen repos. It gives each of those
// its polls, and drops the others' requests without waiting for their turn at a host, which may never come.
func (se *Search) Narrow() error {
	var done bool
	if se.Log.Locked(func(h *store.Header) { done = h.Narrowed }); done {
		return nil
	}
	done, err := se.StepEach(narrowRate, (*actor.Repo).NeedsNarrowing, (*actor.Repo).Narrow)
	if done {
		se.Log.Note(func(h *store.Header) { h.Narrowed = true })
	}
	return err
}
