package changelog_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// twin adds a reader of the same name, which recovers from what it holds and then takes no more replacements.
func (c *consumer) twin(from holding) {
	twin := &consumer{m: c.m, name: c.name, Filter: c.Filter, replace: true, replaced: map[string]int{}, saved: from}
	require.NoError(c.m.t, twin.connect())
	twin.catchUp()
	twin.replace, twin.history, twin.saved.sent = false, nil, 0
	require.NoError(c.m.t, twin.connect())
	c.m.consumers = append(c.m.consumers, twin)
}

func TestARecoveryLeavesWhatFollowsTheConsumersOtherCursors(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.addConsumer(false)
		for range 4 {
			m.run(100, nil)
			c := m.consumers[m.rng.IntN(len(m.consumers))]
			c.catchUp()
			from := holding{at: c.saved.at, repos: maps.Clone(c.saved.repos)}
			m.run(60, nil)
			m.Update(func(u changelog.Update, cs *changelog.Consumers) { // Every cursor so far is to be older than the last entry.
				_, err := cs.Grant(u, c.name, 0)
				require.NoError(m.t, err)
			})
			for _, c := range m.consumers {
				c.catchUp()
			}
			if m.trim(changelog.Retention{Age: time.Hour}); m.chance(2) {
				from = holding{at: changelog.Empty, repos: map[string]repo{}}
			}
			c.twin(from)
		}
		m.run(200, nil)
		m.settle()
	})
}

func TestARebuildKeepsNoPurgeFromTheConsumersOtherCursors(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		did, c := m.dids[0], m.keeper()
		c.replace = false
		require.NoError(m.t, c.connect())
		m.commit(did)
		c.catchUp()
		m.setUnloaded(did, actor.Deactivated)
		m.Change(app.Status, did, nil)
		c.twin(holding{at: changelog.Empty, repos: map[string]repo{}})
		m.setUnloaded(did, actor.Deleted)
		m.Change(app.Purge, did, nil)
		m.settle()
	})
}
