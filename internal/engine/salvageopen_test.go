package engine

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func (w *world) restoredState(file []byte, did string) actor.State {
	restored := Config{Dir: w.t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: bytes.NewReader(file)}
	restored.Exclusions.Erased = []string{}
	require.NoError(w.t, Restore(w.t.Context(), restored))
	db := w.openStore(restored.Dir)
	state, err := store.View{Reader: db}.State(did)
	require.NoError(w.t, errors.Join(err, db.Close()))
	return state
}

// backupBeforeACommit makes that commit in the first repo.
func (w *world) backupBeforeACommit() []byte {
	w.converge()
	var whole bytes.Buffer
	require.NoError(w.t, w.node.Backups().Write(w.t.Context(), &whole, nil))
	w.commitTo(w.repos()[0])
	w.converge()
	return whole.Bytes()
}

// See journal/bugs/what-a-salvage-lost.md and a-filled-salvage-served-what-had-gone.md.
func TestASalvagedRepoKeepsARevisionThatHasLeftTheLog(t *testing.T) {
	w := newWorld(t, sized(37, 12, 5), quiet, oneShard)
	whole, did := w.backupBeforeACommit(), w.repos()[0].DID()
	rev := w.trueRevs()[did]
	salvage := w.salvageWithout("C", "s"+did)

	alone, filled := w.restoredState(salvage, did), w.restoredState(combined(t, salvage, whole), did)
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, rev, alone.Rev, "an older export would be admitted") })
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, filled.Served() && filled.Rev < rev) })
}

// See journal/bugs/an-emptied-salvage-displaced-a-backup.md.
func TestABackupFillsTheFewReposThatASalvageCannotName(t *testing.T) {
	w := newWorld(t, sized(38, 12, 5), quiet, oneShard)
	whole, did := w.backupBeforeACommit(), w.repos()[1].DID()
	salvage := w.salvageWithout("n", "s"+did)

	require.True(t, new(w.restoredState(whole, did)).Loaded())
	state := w.restoredState(combined(t, salvage, whole), did)
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, state.Loaded()) })
}

// See journal/bugs/open-marks-and-salvages.md.
func TestTracksThatGoWithAYieldingSalvageLeaveAMark(t *testing.T) {
	w := newWorld(t, sized(39, 12, 5), quiet, oneShard, func(c *Config) { c.Chosen, c.DIDs = true, nil })
	early, late := w.repos()[0], w.repos()[1]
	require.NoError(t, w.node.Track(t.Context(), []string{early.DID()}))
	w.awaitState(0, func(s actor.State) bool { return s.Loaded() })
	var whole bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &whole, nil))
	require.NoError(t, w.node.Track(t.Context(), []string{late.DID()}))
	w.awaitState(1, func(s actor.State) bool { return s.Loaded() })
	w.restoreAndStart(combined(t, w.salvageWithout("ns", "s"+early.DID()), whole.Bytes()))

	state, short := w.storedState(late.DID()), w.node.cluster.Recovered(0).Short()
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, state.Tracked || short) })
}

// See journal/bugs/open-marks-and-salvages.md.
func TestABackupFillsARepoThatWasAlreadyInactive(t *testing.T) {
	w := newWorld(t, sized(40, 12, 5), quiet, oneShard)
	w.converge()
	w.cause("deactivate", 0)
	w.awaitState(0, func(s actor.State) bool { return !s.Active() && !s.TellStatus && !s.Check })
	var whole bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &whole, nil))
	require.NoError(t, w.node.Untrack(t.Context(), []string{w.repos()[1].DID()}))
	did := w.repos()[0].DID()
	state := w.restoredState(combined(t, w.salvageWithoutStateOf(did), whole.Bytes()), did)
	require.False(t, state.Served())
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, state.Loaded()) })
}
