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
	m.commit(did)
	m.purge(did, actor.Deleted)
	m.Change(app.Snapshot, bob, numbered(0, 2, 1))
	k := newTap(t, m.Shard)
	k.readToEnd()
	k.ack()
	m.restore(m.backup())
	m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
	first := newTap(t, m.Shard)
	first.readToEnd()
	m.say(did, "")
	m.commit(did)
	again := newTap(t, m.Shard)
	again.readToEnd()
	require.Equal(t, first.log, again.log[:len(first.log)])
}
