package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

// recordReturns does as a leader's first pass does.
func (m *mirror) recordReturns() (rows []store.Load) {
	var returns changelog.Returns
	require.NoError(m.t, m.View.States("", func(_ string, s *actor.State) bool {
		returns.Note(s)
		return true
	}))
	m.Update(func(u changelog.Update, _ *changelog.Consumers) {
		var err error
		rows, err = returns.Unrecorded(m.View, u.Header.Changes)
		require.NoError(m.t, err)
		for _, row := range rows {
			u.PutLoad(row)
		}
	})
	return rows
}

func TestAConsumerHearsWhyAnAccountThatReturnedInFormat2IsHidden(t *testing.T) {
	for recorded, mended := range map[bool]int{true: 0, false: 1} {
		m, did := mirrorOfOne(t)
		m.commit(did)
		c := m.keeper()
		c.catchUp()
		m.purge(did, actor.Deleted)
		c.catchUp()
		m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Changes.Loads += 200 })
		m.say(did, "")
		m.commit(did)
		load := store.Load{Number: m.State(did).InLog.Load, DID: did, Returned: recorded}
		m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.PutLoad(load) })
		require.Len(t, m.recordReturns(), mended)
		m.say(did, actor.Takendown)
		c.catchUp()
		require.Equal(t, actor.Takendown, c.held.repos[did].status)

		m.Change(app.Snapshot, bob, numbered(0, 1, 1))
		require.Empty(t, m.recordReturns())
	}
}
