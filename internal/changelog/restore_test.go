package changelog_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/store"
)

type backup struct {
	*pebble.Snapshot
	met meetings
	// head is its log's, and gaps has the spans of positions that earlier restores had given up.
	head uint64
	gaps [][2]uint64
}

func (b backup) has(position uint64) bool {
	return position <= b.head && !slices.ContainsFunc(b.gaps, func(gap [2]uint64) bool { return gap[0] < position && position <= gap[1] })
}

func (m *mirror) head() uint64 {
	h, err := m.View.Header()
	require.NoError(m.t, err)
	return h.Changes.Head
}

// meetings has the accounts that a mirror has loaded or seen inactive, each with the era that first did.
type meetings map[string]uint64

func (m *mirror) meetings() meetings {
	if m.met == nil {
		return nil
	}
	for _, did := range m.dids {
		if s := m.State(did); m.met[did] == 0 && (s.Rev != 0 || s.InLog.Hidden != 0) {
			m.met[did] = m.era.Number() + 1
		}
	}
	return maps.Clone(m.met)
}

// covers reports whether a holding's cursor shows that the backup names every account that the mirror had met.
// A backup that names more can tell only if it has been through the cursor's timeline.
func (b backup) covers(h holding, beenThrough bool) bool {
	for did, cluster := range h.met {
		if b.met[did] != cluster {
			return false
		}
	}
	return !h.at.IsZero() && (beenThrough || len(h.met) == len(b.met))
}

func (m *mirror) backup() backup {
	b := backup{m.db.NewSnapshot(), m.meetings(), m.head(), m.gaps}
	m.t.Cleanup(func() { b.Close() })
	return b
}

// rewind puts the store back, as an old disk would.
func (m *mirror) rewind(backup backup) {
	batch := m.db.NewBatch()
	require.NoError(m.t, batch.DeleteRange([]byte{0}, []byte{0xff}, nil))
	it, err := backup.NewIter(nil)
	require.NoError(m.t, err)
	for it.First(); it.Valid(); it.Next() {
		require.NoError(m.t, batch.Set(it.Key(), it.Value(), nil))
	}
	require.NoError(m.t, errors.Join(it.Close(), batch.Commit(pebble.NoSync)))
}

// restore puts a new cluster in the mirror's place.
func (m *mirror) restore(backup backup) {
	m.goBack(backup, changelog.Era{Cluster: m.era.Cluster + 2, From: m.era.Cluster, Rewound: m.era.Rewound + time.Minute})
}

// recover keeps the cluster.
func (m *mirror) recover(backup backup) {
	era := m.era
	era.Recovered, era.Recoveries = era.Recovered+1, era.Recoveries+1
	m.goBack(backup, era)
}

func (m *mirror) goBack(backup backup, era changelog.Era) {
	m.gaps = append(slices.Clone(backup.gaps), [2]uint64{backup.head, m.head()})
	for head := m.head(); changelog.PositionAt(time.Now()) <= head; {
	}
	m.rewind(backup)
	m.met, m.era = maps.Clone(backup.met), era
	m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era)
	for _, did := range m.dids {
		m.Edit(did, func(changelog.Update, *actor.State) {}) // as a leader's first pass does
	}
}

// commit loads a repo, or changes it.
func (m *mirror) commit(did string) {
	next := m.edited(did)
	next["a.b.c/always"] = changelogtest.Text(did)
	m.Change(app.Commit, did, next)
	m.truth[did][m.State(did).Rev] = next
}

func (m *mirror) setUnloaded(did, status string) {
	m.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = status })
}

// keeper adds a consumer of everything that takes replacements.
func (m *mirror) keeper() *consumer {
	m.addConsumer(true)
	c := m.consumers[len(m.consumers)-1]
	c.Filter = changelog.Filter{Detail: changelog.Full}
	require.NoError(m.t, c.connect())
	return c
}

func (c *consumer) catchUp() {
	c.readToEnd()
	c.ack()
}

// The network repeats nothing of what the restores take back.
func TestAfterRestoresAConsumerEndsExactOrIsRefused(t *testing.T) {
	eachSeed(t, (*mirror).playRestores)
}

func TestACursorFromTwoRestoresAgoGoesOnIfTheBackupNamesMoreAccounts(t *testing.T) {
	eachSeedFrom(t, 892488750487, (*mirror).playRestores)
}

func TestAConsumerKnowsWhyAnAccountIsHiddenWhoseLoadIsWithheld(t *testing.T) {
	eachSeedFrom(t, 9, (*mirror).playRestores) // One seed in about 25 has such an account.
}

func TestAConsumerWithoutReplacementsHearsEachReasonToHideAnAccountThatHasReturned(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		did, stranger := m.dids[0], m.dids[1]
		m.commit(did)
		c := m.keeper()
		c.replace = false
		require.NoError(m.t, c.connect())
		c.catchUp()
		m.purge(did, actor.Deleted)
		c.catchUp()
		for c.req.From.Loads >= m.State(stranger).InLog.Load {
			m.setUnloaded(stranger, "")
			m.commit(stranger)
			m.purge(stranger, actor.Deleted)
		}
		m.setUnloaded(did, "")
		m.commit(did)
		for _, status := range []string{actor.Deactivated, actor.Takendown} { // before its turn, and after it
			m.setUnloaded(did, status)
			m.Change(app.Status, did, nil)
			c.catchUp()
			require.Equal(m.t, status, c.held.repos[did].status)
		}
		m.purge(did, actor.Deleted)
		c.catchUp()
		require.Equal(m.t, actor.Deleted, c.held.repos[did].status)
		m.settle()
	})
}

func (m *mirror) playRestores() {
	m.hidesEarly, m.met = true, meetings{}
	for range 3 {
		m.addConsumer(true)
		m.run(1<<m.rng.IntN(8), nil)
	}
	backups := []backup{m.backup()}
	m.addConsumer(true)
	for range 3 {
		m.run(1<<m.rng.IntN(8), nil)
		if did := m.dids[m.rng.IntN(len(m.dids))]; !m.State(did).Root.IsZero() && m.chance(2) {
			m.setUnloaded(did, actor.Untracked)
			m.Change(app.Purge, did, nil)
		}
		for _, c := range m.consumers {
			if !m.chance(4) {
				c.catchUp()
			}
		}
		if m.chance(2) {
			backups = append(backups, m.backup())
		}
		backup := backups[m.rng.IntN(len(backups))]
		if m.chance(2) {
			m.restore(backup)
		} else {
			m.recover(backup)
		}
		for _, c := range m.consumers {
			c.recoverFrom(backup)
		}
		if m.chance(2) {
			m.settleStatuses()
		}
	}
	m.run(1<<m.rng.IntN(8), nil)
	m.settleStatuses()
	for _, did := range m.dids {
		if s := m.State(did); s.Active() && !s.Loaded() {
			m.commit(did)
		}
	}
	m.settleStatuses()
}

// recoverFrom checks that the consumer is refused just where it must be, and then does as the refusal says.
func (c *consumer) recoverFrom(b backup) {
	m, saved := c.m, c.saved
	c.replace, c.saved.at = false, changelog.Position{}
	require.ErrorIs(m.t, c.connect(), changelog.ErrRestored, "without a cursor or replace")
	if c.saved = saved; !saved.at.IsZero() {
		err := c.connect()
		if saved.at.Stale+saved.at.MayHoldMore != 0 && errors.Is(err, changelog.ErrLapsed) { // It needs replacements in any case.
			err = nil
		}
		if err == nil || b.has(saved.given) {
			c.replace = true
			require.NoError(m.t, errors.Join(err, c.connect()), "the backup has all that it was sent")
			require.True(m.t, b.has(saved.at.Log))
			return
		}
		require.ErrorIs(m.t, err, changelog.ErrRestored, "without replace")
	}
	if c.replace = true; m.chance(6) {
		c.saved.at = changelog.Position{} // It goes on from its ack.
	}
	fork, err := m.View.Fork(c.saved.at.Timeline)
	require.NoError(m.t, err)
	if b.covers(c.saved, fork.Timeline != 0) || c.saved.at.IsZero() && c.saved.at.Stale == changelog.Empty.Stale {
		require.NoError(m.t, c.connect())
		for did := range c.saved.repos {
			require.Contains(m.t, b.met, did, "it goes on with an account that the backup does not name")
		}
		return
	}
	for range 2 {
		require.ErrorIs(m.t, c.connect(), changelog.ErrRestored)
	}
	if c.saved = (holding{at: changelog.Empty, repos: map[string]repo{}}); m.chance(2) {
		c.saved.at = changelog.Position{}
		m.Update(func(u changelog.Update, cs *changelog.Consumers) {
			cs.Drop(u, c.name, u.Header.Changes.Head)
			require.NoError(m.t, cs.Delete(u, m.View, c.name))
		})
	}
	require.NoError(m.t, c.connect())
}

// settleStatuses is settle that also compares each status which a consumer has. Only a load says that an
// account is back, so the consumer keeps its last reason to hide one whose next load is awaited.
func (m *mirror) settleStatuses() {
	m.settle()
	for _, c := range m.consumers {
		for did, h := range c.held.repos {
			s := m.State(did)
			loads, err := m.View.Loads(store.ChangeLog{}, s.InLog.Load-1, s.InLog.Load, 1)
			require.NoError(m.t, err)
			require.Len(m.t, loads, 1, "%s has %s, which no recovery visits", c.name, did)
			if s.Active() && !s.Loaded() {
				require.True(m.t, h.hidden, "%s shows %s", c.name, did)
			} else {
				require.Equal(m.t, s.Status, h.status, "%s of %s", c.name, did)
			}
		}
	}
}

func TestARestoreStopsNoConsumerWhoseAccountsTheBackupNames(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		hidden, deleted := m.dids[0], m.dids[1]
		m.setUnloaded(hidden, actor.Deactivated)
		m.commit(deleted)
		c := m.keeper()
		c.catchUp()
		backup := m.backup()
		for range 3 {
			m.setUnloaded(hidden, "")
			m.commit(hidden)
			m.setUnloaded(deleted, actor.Deleted)
			m.Change(app.Purge, deleted, nil)
			c.catchUp()
			require.NotEmpty(m.t, c.held.repos[hidden].records)
			m.restore(backup)
			require.NoError(m.t, c.connect())
			m.settle()
		}
	})
}

func TestARestoreStopsAConsumerThatMayHoldAnAccountWhichTheBackupLacks(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		c, away := m.keeper(), m.keeper()
		away.catchUp()
		backup := m.backup()
		m.commit(m.dids[1])
		c.catchUp()
		m.restore(backup)
		require.NoError(m.t, away.connect())
		require.ErrorIs(m.t, c.connect(), changelog.ErrRestored)
		// A later backup is past the cursor in time, and still lacks the account.
		m.commit(m.dids[2])
		m.restore(m.backup())
		require.ErrorIs(m.t, c.connect(), changelog.ErrRestored)
	})
}

func TestARestoredMirrorRefusesAnUnknownNameUntilItIsTold(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.restore(m.backup())
		open := func(o changelog.Opening) error { _, err := m.Open(o); return err }
		for _, o := range []changelog.Opening{{Name: "plain"}, {Name: "now", FromNow: true}, {Name: "replace", Replace: true}} {
			require.ErrorIs(m.t, open(o), changelog.ErrRestored)
			require.ErrorIs(m.t, open(o), changelog.ErrRestored, "asking again")
		}
		m.Update(func(u changelog.Update, cs *changelog.Consumers) {
			cs.Drop(u, "plain", u.Header.Changes.Head)
			require.NoError(m.t, cs.Delete(u, m.View, "plain"))
			cs.Resume(u, "now")
			cs.Drop(u, "in another shard", u.Header.Changes.Head)
		})
		backup := m.backup()
		for _, o := range []changelog.Opening{{Name: "plain"}, {Name: "now"}, {Name: "replace", From: changelog.Empty}, {Name: "in another shard"}} {
			require.NoError(m.t, open(o), o.Name)
		}
		m.restore(backup)
		require.ErrorIs(m.t, open(changelog.Opening{Name: "plain"}), changelog.ErrRestored, "the drop was before this restore")
	})
}

// Format 2 replaced only the repos that it took to differ.
func TestAConsumerThatRecoveredInFormat2HasEveryRepoReplacedOnce(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		did := m.dids[0]
		m.commit(did)
		c := m.keeper()
		c.catchUp()
		c.saved.at.MayHoldMore, c.saved.repos[did] = c.saved.at.Log, repo{hidden: true}
		for range 2 {
			require.NoError(m.t, c.connect())
			m.settle()
			c.ack()
		}
		require.Equal(m.t, 1, c.replaced[did])
	})
}

func TestACursorFromWritesThatTheSameClusterHasLostIsRefused(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		ahead, level := m.keeper(), m.keeper()
		ahead.catchUp()
		level.catchUp()
		disk := m.backup()
		m.commit(m.dids[0])
		ahead.catchUp()
		m.rewind(disk)
		for range 2 {
			m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era)
			m.commit(m.dids[0])
		}
		_, err := m.Read(ahead.req)
		require.ErrorIs(m.t, err, changelog.ErrForked)
		if m.chance(2) {
			m.trim(changelog.Retention{})
		}
		require.ErrorIs(m.t, ahead.connect(), changelog.ErrRewound)
		ahead.saved = holding{at: changelog.Empty, repos: map[string]repo{}}
		require.NoError(m.t, errors.Join(ahead.connect(), level.connect()))
		m.settle()
	})
}

func TestTheBackupFromBeforeAnUpgradeStopsOnlyAConsumerThatMayHoldANewerAccount(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		format1, newer := m.chance(2), m.chance(2)
		load := func(did string) {
			if !format1 {
				m.commit(did)
				return
			}
			m.Edit(did, func(u changelog.Update, s *actor.State) {
				changelogtest.Store(u, s, 1, nil)
				s.AdoptFormat1()
			})
		}
		age := func() {
			m.Update(func(u changelog.Update, _ *changelog.Consumers) {
				if u.Header.Changes.Named = 0; format1 {
					u.Header.Changes = store.ChangeLog{}
				}
			})
		}
		load(m.dids[0])
		age()
		backup := m.backup()
		if newer {
			load(m.dids[1])
			age()
		}
		m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era)
		c := m.keeper()
		m.commit(m.dids[0])
		c.catchUp()
		if m.restore(backup); newer {
			require.ErrorIs(m.t, c.connect(), changelog.ErrRestored)
			return
		}
		require.NoError(m.t, c.connect())
		m.settle()
	})
}

// Format 3 leaves out some items that format 2 gave slots to.
func TestAnUpgradeGivesANumberedConsumerNewSlots(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		shift := func() uint64 {
			m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era)
			opened, err := m.Open(changelog.Opening{Name: "tap", Numbered: true})
			require.NoError(m.t, err)
			return opened.Consumer.SlotShift
		}
		require.Zero(m.t, shift()+shift())
		m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Changes.Named = 0 })
		require.NotZero(m.t, shift())
	})
}

// ErrRestored would have the sink empty its tables.
func TestARestoredMirrorTakesNoStrangersCursorForItsOwn(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		c := m.keeper()
		c.catchUp()
		stranger, err := changelogtest.Lead(m.t, changelogtest.NewStore(m.t), 0, changelog.Era{Cluster: 99}).Open(changelog.Opening{Name: c.name})
		require.NoError(m.t, err)
		m.restore(m.backup())
		for _, name := range []string{c.name, "unknown"} {
			_, err = m.Open(changelog.Opening{Name: name, From: stranger.From, Replace: true})
			require.ErrorIs(m.t, err, changelog.ErrOtherCluster)
		}
	})
}

// Another shard may refuse the same connection.
func TestARecoveryThatHasNotAckedLeavesTheAckOfTheBackup(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.commit(m.dids[0])
		c := m.keeper()
		c.catchUp()
		acked, backup := c.saved.at.Log, m.backup()
		m.restore(backup)
		require.NoError(m.t, c.connect())
		_, err := m.Open(changelog.Opening{Name: c.name})
		require.ErrorIs(m.t, err, changelog.ErrRestored)
		m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, c.name) })
		opened, err := m.Open(changelog.Opening{Name: c.name})
		require.NoError(m.t, err)
		require.Equal(m.t, acked, opened.From.Log)

		m.restore(backup)
		require.NoError(m.t, c.connect())
		c.saved.at = c.held.at
		require.NoError(m.t, c.connect(), "with a cursor that it has not acked")
		c.catchUp()
		c.saved.at = changelog.Position{}
		require.NoError(m.t, c.connect(), "from its new ack")
	})
}
