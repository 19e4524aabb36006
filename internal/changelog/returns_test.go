package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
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

// Such an account has no earlier row, since format 2 took its ID and logged nothing.
func TestAConsumerHearsWhyAReturnedAccountThatFormat1PurgedIsHidden(t *testing.T) {
	const appID = 1
	m, did := mirrorOfOne(t)
	c := m.keeper()
	m.Edit(did, func(u changelog.Update, s *actor.State) {
		s.Rev, s.Status, s.Apps = 1, actor.Deleted, appID
		s.AdoptFormat1()
		u.Header.Changes = store.ChangeLog{}
	})
	m.Shard = changelogtest.Lead(t, m.db, 0, m.era, changelog.Format1Consumer{App: store.App{ID: appID, Name: c.name, Start: 1, Acked: 1}, Head: 1})
	m.Edit(did, func(u changelog.Update, s *actor.State) {
		u.Retire(s.ID, did)
		s.ID++
	})
	c.saved.at, c.saved.repos[did] = changelog.Position{Own: 1}, repo{hidden: true, status: actor.Deleted}
	require.NoError(t, c.connect())
	c.catchUp()

	m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Changes.Loads += 2000 })
	m.say(did, "")
	m.commit(did)
	load := store.Load{Number: m.State(did).InLog.Load, DID: did}
	m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.PutLoad(load) })
	m.recordReturns()
	m.say(did, actor.Takendown)
	c.catchUp()
	require.Equal(t, actor.Takendown, c.held.repos[did].status)
}
