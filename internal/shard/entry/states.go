package entry

import (
	"sync"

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

	unwritten bool // the open entry is to write it; guarded by the log's lock
}

// stateChange is a state that the open entry is to write.
type stateChange struct {
	did    string
	before actor.State // as of the entry's start
	now    *State
}

var stateChanges = sync.Pool{New: func() any { return new(stateChange) }}

// SetState makes a repo's present state a part of the entry. An entry commits
// as a whole, so it needs only each repo's last state, and a state is as large as
// the rest of a commit's writes.
func (e *Entry) SetState(saved *State, r *actor.Repo) {
	if !saved.unwritten {
		c := stateChanges.Get().(*stateChange)
		saved.unwritten, c.did, c.before, c.now = true, r.DID, saved.State, saved
		e.states = append(e.states, c)
	}
	e.Header.Count(&saved.State, &r.State)
	saved.State = r.State
}

// writeStates adds the rows of SetState, as the entry closes.
func (e *Entry) writeStates() {
	for _, c := range e.states {
		row := e.PutState(c.did, &c.before, &c.now.State)
		if c.now.Cache != nil {
			c.now.Cache.Put(c.did, row)
		}
		c.now.unwritten, c.now = false, nil
		stateChanges.Put(c)
	}
}
