package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// trust-disk on an old disk takes its ack back with the writes, and the consumer brings nothing that shows it.
func TestAConsumerWithoutACursorIsToldOfWritesThatTheSameClusterHasLost(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		eachSeed(t, func(m *mirror) {
			m.commit(m.dids[0])
			c := m.keeper()
			c.catchUp()
			disk := m.backup()
			m.commit(m.dids[1])
			c.catchUp()
			m.rewind(disk)
			m.Shard, c.saved.at = changelogtest.Lead(m.t, m.db, 0, m.era), changelog.Position{}
			if err := c.connect(); err != nil {
				require.ErrorIs(m.t, err, changelog.ErrRewound)
				return
			}
			m.settle()
		})
	})
}
