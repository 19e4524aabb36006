package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestAnAccountsReturnMovesNoIDOfAResumedTap(t *testing.T) {
	m, did := mirrorOfOne(t)
	m.say(did, actor.Deactivated)
	m.Change(app.Snapshot, bob, numbered(0, 2, 1))
	k := newTap(t, m.Shard)
	k.readToEnd()
	k.ack()
	m.restore(m.backup())
	m.say(did, actor.Takendown)
	m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
	first := newTap(t, m.Shard)
	first.readToEnd()
	require.Contains(t, first.log, "status "+did)
	m.setUnloaded(did, "")
	m.Change(app.Snapshot, did, numbered(0, 2, 1))
	again := newTap(t, m.Shard)
	again.readToEnd()
	require.Equal(t, first.log, again.log[:len(first.log)])
}
