package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func (m *mirror) doubtAcks(at uint64) {
	m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.DoubtAcks(u, at) })
}

func (m *mirror) tick() (at uint64) {
	m.Update(func(u changelog.Update, _ *changelog.Consumers) { at = changelog.Tick(&u.Header.Changes, u.Now) })
	return at
}

// trust-disk on an old disk takes its ack back with the writes, and the consumer brings nothing that shows it.
func TestAConsumerWithoutACursorIsToldOfWritesThatTheSameClusterHasLost(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		c := m.keeper()
		c.catchUp()
		disk := m.backup()
		m.commit(m.dids[1])
		c.catchUp()
		trusted := m.tick()
		m.rewind(disk)
		m.Shard, c.saved.at = changelogtest.Lead(m.t, m.db, 0, m.era), changelog.Position{}
		early, err := m.Open(changelog.Opening{Name: c.name, Sole: true})
		require.NoError(m.t, err)
		m.doubtAcks(trusted)
		_, err = m.Read(changelog.Request{Consumer: early.Consumer, Connection: early.Connection, From: early.From})
		require.ErrorIs(m.t, err, changelog.ErrRewound, "it came before the shard was told")
		m.Update(func(u changelog.Update, cs *changelog.Consumers) {
			cs.Ack(u, changelog.Acked{Name: c.name, Connection: early.Connection, Position: early.From})
		})
		m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era)
		require.ErrorIs(m.t, c.connect(), changelog.ErrRewound)
		c.saved = holding{at: changelog.Empty, repos: map[string]repo{}}
		require.NoError(m.t, c.connect())
		m.settle()
	})
}

func TestATrustedDiskStopsNoConsumerThatHasACursorIsResumedOrIsNew(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		placed, resumed := m.keeper(), m.keeper()
		placed.catchUp()
		resumed.catchUp()
		trusted := m.tick()
		fresh := m.keeper()
		fresh.catchUp()
		m.doubtAcks(trusted)
		require.NoError(m.t, placed.connect())
		placed.catchUp()
		m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, resumed.name) })
		m.doubtAcks(trusted)
		for _, c := range []*consumer{placed, resumed, fresh} {
			c.saved.at = changelog.Position{}
			require.NoError(m.t, c.connect())
		}
		m.settle()
	})
}
