package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

// After a theft, it is the fetch of the owner's records that shows the account.
func TestTapAndJetstreamHearOfAReturnBeforeTheRecordsThatBringIt(t *testing.T) {
	const did = "did:web:a.test"
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
	s.Change(app.Commit, did, records{"a.b.c/thief": changelogtest.Text("x")})
	opened, err := s.Open(changelog.Opening{Name: "tap", Numbered: true, FromNow: true})
	require.NoError(t, err)
	s.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = actor.Desynchronized })
	s.Change(app.Status, did, nil)
	s.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = "" })
	s.Change(app.Snapshot, did, records{"a.b.c/owner": changelogtest.Text("y")})

	for name, req := range map[string]changelog.Request{"tap": {Consumer: opened.Consumer, Numbered: true}, "jetstream": {}} {
		req.From, req.Filter.Detail, req.MaxBytes = opened.From, changelog.New, 1<<20
		var told []string
		for page := (changelog.Page{}); !page.AtEnd; req.From = page.Next {
			page, err = s.Read(req)
			require.NoError(t, err)
			for _, item := range page.Items {
				part, err := changelog.DecodePart(item.Data)
				require.NoError(t, err)
				told = append(told, part.KindName()+" "+part.StatusName())
			}
		}
		require.Equal(t, []string{"status desynchronized", "status active", "snapshot active"}, told, name)
	}
}
