package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestAResumedTapKeepsNoRecordThatCameAndWentInTheLostTime(t *testing.T) {
	m, did := mirrorOfOne(t)
	m.Change(app.Snapshot, did, numbered(0, 2, 1))
	k := newTap(t, m.Shard)
	k.readToEnd()
	k.ack()
	backup := m.backup()
	m.Change(app.Commit, did, numbered(0, 3, 1))
	k.readToEnd()
	m.restore(backup)
	m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
	k.shard = m.Shard
	require.NoError(t, k.connectAsTap())
	k.readToEnd()
	require.GreaterOrEqual(t, len(k.held[did]), 2)
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Len(t, k.held[did], 2) })
}

func TestAConsumerHearsWhyAnAccountThatReturnedInFormat2IsHidden(t *testing.T) {
	for _, recorded := range []bool{true, false} {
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
		m.say(did, actor.Takendown)
		c.catchUp()
		if check := func(t assert.TestingT) { assert.Equal(t, actor.Takendown, c.held.repos[did].status) }; recorded {
			check(t)
		} else {
			testenv.ExpectFailure(t, check)
		}
	}
}
