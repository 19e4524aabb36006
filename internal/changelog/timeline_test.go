package changelog_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/store"
)

func (m *mirror) elect() { m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era) }

// The nodes that were taken for lost are only cut off, so their positions are later than the recovery.
func TestACursorFromAHistoryThatWentOnBesideThisOneIsRefused(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		c := m.keeper()
		c.catchUp()
		common := m.backup()
		m.recover(common)
		recovered, era := m.backup(), m.era
		m.goBack(common, changelog.Era{Cluster: era.Cluster})
		m.commit(m.dids[0])
		c.catchUp()
		m.goBack(recovered, era)
		c.replace = false
		require.ErrorIs(m.t, c.connect(), changelog.ErrRestored)
		c.replace = true
		require.NoError(m.t, c.connect())
		m.settle()
	})
}

// Without its mark, the consumer would never be sent the withheld repo.
func TestACursorWhoseMarksAreLostIsRefused(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		c := m.keeper()
		m.setUnloaded(m.dids[0], actor.Deactivated)
		m.Change(app.Status, m.dids[0], nil)
		m.Update(func(u changelog.Update, cs *changelog.Consumers) { _, _ = cs.Grant(u, c.name, 1) })
		disk := m.backup()
		for range 1 + m.rng.IntN(2) { // A second reading finds the mark, and stores none.
			require.NoError(m.t, c.connect())
			for c.held.at.Loads == 0 {
				c.read()
			}
		}
		c.ack()
		require.True(m.t, disk.has(c.saved.at.Log))
		m.goBack(disk, m.era)
		require.ErrorIs(m.t, c.connect(), changelog.ErrRewound)
	})
}

func TestACursorOutlastsAllTheElectionsThatAShardRemembers(t *testing.T) {
	db, era := changelogtest.NewStore(t), changelog.Era{Cluster: 1}
	s := changelogtest.Lead(t, db, 0, era)
	opened, err := s.Open(changelog.Opening{Name: "c"})
	require.NoError(t, err)
	for _, elections := range []int{store.KeptForks, 1} {
		s.Update(func(u changelog.Update, cs *changelog.Consumers) {
			for range elections - 1 {
				cs.Start(u, nil)
			}
		})
		s = changelogtest.Lead(t, db, 0, era)
		_, err = s.Open(changelog.Opening{Name: "c", From: opened.From})
		require.Equal(t, elections == 1, err != nil, err)
	}
}

func TestAnUpgradeKeepsWhatFormat3KnewOfARestoreAndATrustedDisk(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		m.keeper().catchUp()
		inBackup := m.consumers[0].saved.at
		backup, lost, restoredAt := m.tick(), m.tick(), m.tick()
		m.era = changelog.Era{Cluster: 3, From: 1, Rewound: time.Hour}
		rows := map[string]store.Format3Consumer{"c0": {Rewound: time.Hour}, "restored": {Restored: true}, "doubted": {Rewound: time.Hour, AckInDoubt: true}}
		for name, old := range rows {
			opened, err := m.Open(changelog.Opening{Name: name})
			require.NoError(m.t, err)
			opened.Consumer.Format3Consumer = old
			m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.PutConsumer(opened.Consumer) })
		}
		own, inGap, notice := m.tick(), m.tick(), m.tick()
		m.Update(func(u changelog.Update, _ *changelog.Consumers) {
			log := &u.Header.Changes
			log.Format, log.Timeline, log.Era, log.LostAt, log.NamedAtLoss = 0, 3, uint64(time.Hour), restoredAt, log.Named
			log.Former, log.Backup = 1, backup
			u.PutChange(notice, binary.AppendUvarint([]byte("\x04\x00\xff\xff\xff\xff\x0f\x00\x00"), own))
		})
		m.elect()
		m.elect()
		open := func(name string, timeline uint32, log, named uint64, replace bool) error {
			from := changelog.Position{Timeline: timeline, Log: log, Named: named}
			opened, err := m.Open(changelog.Opening{Name: name, From: from, Replace: replace})
			if err == nil {
				_, err = m.Read(changelog.Request{Consumer: opened.Consumer, From: opened.From, Replace: replace, MaxBytes: 1 << 20})
			}
			return err
		}
		require.ErrorIs(m.t, open("restored", 0, 0, 0, false), changelog.ErrRestored)
		require.ErrorIs(m.t, open("doubted", 0, 0, 0, false), changelog.ErrRewound)
		require.NoError(m.t, open("c0", 0, 0, 0, false))
		require.NoError(m.t, open("c0", 0, own, inBackup.Named, false))
		require.ErrorIs(m.t, open("c0", 0, inGap, inBackup.Named, false), changelog.ErrRewound)
		require.NoError(m.t, open("c0", 1, inBackup.Log, inBackup.Named, false))
		require.ErrorIs(m.t, open("c0", 1, lost, inBackup.Named, false), changelog.ErrRestored)
		require.NoError(m.t, open("c0", 1, lost, inBackup.Named, true))
		require.ErrorIs(m.t, open("c0", 1, lost, lost, true), changelog.ErrRestored)
	})
}

// A reader without a consumer, such as Jetstream's, would miss the deletes of records that it was sent in the lost time.
func TestAReaderOfNewsLapsesAtLostWrites(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		disk := m.backup()
		m.commit(m.dids[0])
		req := changelog.Request{From: changelog.Position{Log: m.head()}, MaxBytes: 1 << 20}
		if m.chance(2) {
			m.recover(disk)
		} else {
			m.goBack(disk, m.era)
			m.notePossibleLoss(m.tick())
		}
		header, err := m.View.Header()
		require.NoError(m.t, err)
		require.False(m.t, req.Follows(&header.Changes))
		_, err = m.Read(req)
		require.ErrorIs(m.t, err, changelog.ErrLapsed)

		req.Excused = m.head()
		require.True(m.t, req.Follows(&header.Changes))
		_, err = m.Read(req)
		require.NoError(m.t, err)
	})
}

// Two recoveries from a copy once moved the slots as far as a third from a backup did.
func TestEachRecoveryHasSlotsOfItsOwn(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		firstSlot := func() uint64 {
			m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "tap"); cs.Drop(u, "tap", 0) }) // The drop only admits one that the shard lacks.
			opened, err := m.Open(changelog.Opening{Name: "tap", Numbered: true})
			require.NoError(m.t, err)
			return opened.From.Slot + opened.Consumer.SlotShift
		}
		backups, last := []backup{m.backup()}, firstSlot()
		for range 5 {
			backups = append(backups, m.backup())
			m.recover(backups[m.rng.IntN(len(backups))])
			next := firstSlot()
			require.Greater(m.t, next, last+1<<32)
			last = next
		}
	})
}
