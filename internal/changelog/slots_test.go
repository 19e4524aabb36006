package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func TestANumberedOpeningVoidsTheAcksOfAllEarlierOnesAndStopsThem(t *testing.T) {
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
	open := func() changelog.Opened {
		opened, err := s.Open(changelog.Opening{Name: "tap", Numbered: true})
		require.NoError(t, err)
		return opened
	}
	deposed, replaying := open(), open()
	s.Change(app.Commit, "did:web:a.test", nil)
	s.Update(func(u changelog.Update, cs *changelog.Consumers) {
		cs.Ack(u, changelog.Acked{Name: "tap", Connection: deposed.Connection, Position: changelog.Position{Log: u.Header.Changes.Head}})
	})
	require.Equal(t, replaying.From.Log, open().From.Log)
	_, err := s.Read(changelog.Request{Consumer: replaying.Consumer, Connection: replaying.Connection, From: replaying.From, Numbered: true})
	require.ErrorIs(t, err, changelog.ErrTakenOver)
}
