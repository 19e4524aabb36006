package entry

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// stateBytes is about what one repo's state adds to an entry.
const stateBytes = 512

// State is a repo's state as of its last write to the log. Only the repo's queue
// may read it, and after the first write only SetState may change it.
type State struct {
	actor.State
	// Cache, if set, is given each row that is written.
	Cache *store.StateCache

	// Guarded by the log's lock.
	did    string      // set while the open entry is to write the state
	before actor.State // as of that entry's start
}

// SetState makes a repo's present state a part of the entry. An entry commits
// as a whole, so it needs only each repo's last state, and a state is as large as
// the rest of a commit's writes.
func (e *Entry) SetState(saved *State, r *actor.Repo) {
	if saved.did == "" {
		saved.did, saved.before = r.DID, saved.State
		e.states = append(e.states, saved)
	}
	e.Header.Count(&saved.State, &r.State)
	saved.State = r.State
}

// writeStates adds the rows of SetState, as the entry closes.
func (e *Entry) writeStates() {
	for _, s := range e.states {
		row := e.PutState(s.did, &s.before, &s.State)
		if s.Cache != nil {
			s.Cache.Put(s.did, row)
		}
		s.did = ""
	}
}
