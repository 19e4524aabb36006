package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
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
