package changelog_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// stepErasure does one write of a leader's, and reports whether the account has left the log, and whether all is done.
func (m *mirror) stepErasure(did string) (left, done bool) {
	m.Update(func(u changelog.Update, cs *changelog.Consumers) {
		erasures, err := changelog.OldestErasures(m.View, slices.Values([]string{did}))
		require.NoError(m.t, err)
		if left = len(erasures) == 0; !left {
			purges, err := changelog.PurgesOf(m.View, erasures[0])
			require.NoError(m.t, err)
			erasures[0].SetAside = cs.Need(u.Header.Changes, purges)
			require.NoError(m.t, changelog.Erase(m.View, u.Writes, erasures[0]))
			cs.NoteErased(u, erasures)
			return
		}
		awaited, err := changelog.Awaited(m.View, did)
		if require.NoError(m.t, err); len(awaited) == 0 {
			done, err = u.DropAside(m.View, did)
			require.NoError(m.t, err)
		}
	})
	return left, done
}

// The consumers check each op against what they hold, so one that counted them would be exact.
func TestErasuresStopNoConsumerAndOnlyThoseThatCountGetTheirRecords(t *testing.T) {
	erasuresAmongConsumers(t, *firstSeed)
}

// The first of these seeds erases an account that was hidden before a consumer began.
func TestAnErasureNamesNoRevisionToAConsumerThatWasNeverShownTheAccount(t *testing.T) {
	erasuresAmongConsumers(t, 278873009819)
}

func erasuresAmongConsumers(t *testing.T, first uint64) {
	eachSeedFrom(t, first, func(m *mirror) {
		m.faults, m.sound = true, true
		all := m.dids
		for round := range 4 {
			m.activeOnly = m.chance(2)
			m.addConsumer(round%3 == 1)
			m.run(100, nil)
			i := slices.IndexFunc(m.dids, func(did string) bool { return m.State(did).Rev != 0 })
			did := m.dids[i]
			m.dids = slices.Concat(m.dids[:i], m.dids[i+1:])
			m.purge(did, actor.Erased)
			for left, done := false, false; !done; left, done = m.stepErasure(did) {
				for _, c := range m.consumers {
					if left && c.replace {
						c.denied = did
					}
				}
				m.run(m.rng.IntN(8), nil)
			}
			it, err := m.db.NewIter(nil)
			require.NoError(m.t, err)
			for it.First(); it.Valid(); it.Next() {
				require.False(m.t, bytes.Contains(it.Value(), []byte("\xa1\x61t")) && bytes.Contains(it.Value(), []byte(did)), "%q has a record", it.Key())
			}
			require.NoError(m.t, it.Close())
		}
		m.dids = all
		m.settle()
	})
}
