package changelog_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func (m *mirror) notePossibleLoss(at uint64) {
	m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.NotePossibleLoss(u, at) })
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
		m.notePossibleLoss(trusted)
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

func TestATrustedDiskStopsNoConsumerThatHasACursorIsResumedOrIsKnownToBeNew(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		placed, resumed := m.keeper(), m.keeper()
		placed.catchUp()
		resumed.catchUp()
		trusted := m.tick()
		early, err := m.Open(changelog.Opening{Name: "empty", From: changelog.Empty, Sole: true})
		require.NoError(m.t, err)
		m.notePossibleLoss(trusted)
		_, err = m.Read(changelog.Request{Consumer: early.Consumer, Connection: early.Connection, FromEmpty: early.FromEmpty, From: early.From})
		require.ErrorIs(m.t, err, changelog.ErrForked, "it came before the shard was told, and must only come again")
		for _, from := range []changelog.Position{early.From, changelog.Empty, {}} {
			_, err := m.Open(changelog.Opening{Name: "empty", From: from})
			require.NoError(m.t, err)
		}
		m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, fmt.Sprint("c", len(m.consumers))) })
		fresh := m.keeper()
		fresh.catchUp()
		require.NoError(m.t, placed.connect())
		placed.catchUp()
		m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, resumed.name) })
		m.notePossibleLoss(trusted)
		for _, c := range []*consumer{placed, resumed, fresh} {
			c.saved.at = changelog.Position{}
			require.NoError(m.t, c.connect())
		}
		m.settle()
	})
}

func (m *mirror) listedAsRestored(name string) bool {
	all, err := changelog.AllProgress(m.View)
	require.NoError(m.t, err)
	return slices.ContainsFunc(all, func(p changelog.Progress) bool { return p.Name == name && p.Restored })
}

// Nothing is left of it, so it looks like a new one.
func TestAConsumerThatWasCreatedInLostWritesIsRefused(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		opening := changelog.Opening{Name: "late", Numbered: true}
		order := func(u changelog.Update, cs *changelog.Consumers) { cs.Drop(u, opening.Name, math.MaxUint64) }
		m.commit(m.dids[0])
		if m.chance(2) { // Its name is admitted, and the old disk has that.
			m.notePossibleLoss(m.tick())
		}
		m.Update(order)
		disk := m.backup()
		lost, err := m.Open(opening)
		require.NoError(m.t, err)
		trusted := m.tick()
		m.rewind(disk)
		m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era)
		if m.chance(2) { // It is back before the shard is told.
			for m.tick() <= trusted {
			}
			_, err = m.Open(opening)
			require.NoError(m.t, err)
		}
		m.notePossibleLoss(trusted)
		_, err = m.Open(opening)
		require.ErrorIs(m.t, err, changelog.ErrRewound)
		require.True(m.t, m.listedAsRestored(opening.Name))

		m.Update(order)
		m.Update(func(u changelog.Update, cs *changelog.Consumers) {
			require.NoError(m.t, cs.Delete(u, m.View, opening.Name))
		})
		m.notePossibleLoss(trusted)
		anew, err := m.Open(opening)
		require.NoError(m.t, err)
		require.Greater(m.t, anew.From.Slot, lost.From.Slot+1<<32, "its ids may have been given out")
	})
}

func TestAConnectionWithoutACursorEndsWhenADiskIsTrusted(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		opening := changelog.Opening{Name: "app", Sole: true}
		opened, err := m.Open(opening)
		require.NoError(m.t, err)
		m.notePossibleLoss(m.tick())
		_, err = m.Read(changelog.Request{Consumer: opened.Consumer, Connection: opened.Connection, From: opened.From})
		require.ErrorIs(m.t, err, changelog.ErrForked, "it may have a cursor by now, so it must come again")
		require.False(m.t, m.listedAsRestored(opening.Name))
		_, err = m.Open(opening)
		require.ErrorIs(m.t, err, changelog.ErrRewound)
		require.True(m.t, m.listedAsRestored(opening.Name))
		opening.From = opened.From
		_, err = m.Open(opening)
		require.NoError(m.t, err)
		require.False(m.t, m.listedAsRestored(opening.Name))
	})
}
