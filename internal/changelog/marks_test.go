package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func TestACursorHoldsIfTheLeaderChangesBeforeAPagesMarksAreStored(t *testing.T) {
	const did = "did:web:damaged.test"
	db, era := changelogtest.NewStore(t), changelog.Era{Cluster: 1}
	s := changelogtest.Lead(t, db, 0, era)
	s.Change(app.Snapshot, did, changelogtest.Records{"a.b.c/1": changelogtest.Text("x")})
	s.Edit(did, func(_ changelog.Update, state *actor.State) { state.Damaged = true })
	opened, err := s.Open(changelog.Opening{Name: "c"})
	require.NoError(t, err)
	s.Update(func(u changelog.Update, cs *changelog.Consumers) { _, err = cs.Grant(u, "c", 1) })
	require.NoError(t, err)

	first := s
	page, err := changelog.ReadAndMark(changelog.Request{Consumer: opened.Consumer, From: opened.From}, s.ReadUnmarked, func(m changelog.Marking) (changelog.Marked, error) {
		if s == first {
			s = changelogtest.Lead(t, db, 0, era)
		}
		return s.Mark(m)
	})
	require.NoError(t, err)
	require.NotEmpty(t, page.Marks)
	_, err = s.Open(changelog.Opening{Name: "c", From: page.Next})
	require.NoError(t, err)
}
