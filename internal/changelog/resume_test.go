package changelog_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func (m *mirror) say(did, status string) {
	m.setUnloaded(did, status)
	if m.State(did).Rev != 0 {
		m.Change(app.Status, did, nil)
	}
}

// resume has a consumer go on from the backup's ack. It keeps only its statuses, since records come again.
func (c *consumer) resume() {
	c.m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, c.name) })
	for did, h := range c.saved.repos {
		c.saved.repos[did] = repo{hidden: h.hidden, status: h.status}
	}
	c.saved.at, c.saved.sent, c.history = changelog.Position{}, 0, nil
	require.NoError(c.m.t, c.connect())
}

func TestAResumedConsumerHearsOfAnAccountThatItGotOnlyAfterTheBackup(t *testing.T) {
	for i := range 16 {
		loaded, inBackup, replace, erase := i&1 != 0, i&2 != 0, i&4 != 0, i&8 != 0
		t.Run(fmt.Sprintf("loaded %v, consumer in the backup %v, replace %v, erase %v", loaded, inBackup, replace, erase), func(t *testing.T) {
			m, did := mirrorOfOne(t)
			if loaded {
				m.commit(did)
			}
			m.say(did, actor.Deactivated)
			backup := m.backup()
			c := m.keeper()
			if c.catchUp(); inBackup {
				backup = m.backup()
			}
			m.say(did, "")
			m.commit(did)
			c.catchUp()
			require.NotEmpty(t, c.held.repos[did].records)

			m.restore(backup)
			m.say(did, actor.Takendown)
			c.replace, c.Collections = replace, collections.Filter{"x.y.none"} // Its return has no matching op.
			c.resume()
			c.catchUp()
			require.Equal(t, actor.Takendown, c.held.repos[did].status)
			want := actor.Erased
			switch {
			case !erase:
				want = ""
				m.say(did, want)
				m.commit(did)
			case loaded:
				m.purge(did, want)
			default:
				m.say(did, want)
			}
			c.catchUp()
			require.Equal(t, want, c.held.repos[did].status)
		})
	}
}

func mirrorOfOne(t *testing.T) (m *mirror, did string) {
	did = alice
	m = &mirror{t: t, rng: rand.New(rand.NewPCG(1, 0)), db: changelogtest.NewStore(t), era: changelog.Era{Cluster: 1}}
	m.dids, m.truth = slices.Repeat([]string{did}, 7), map[string]map[atp.Rev]records{did: {}}
	m.Shard = changelogtest.Lead(t, m.db, 0, m.era)
	return m, did
}

// The relay repeats the deletion, which the host denies by now.
func TestAResumedConsumerIsSentAgainAnAccountThatWasDeletedInTheLostTime(t *testing.T) {
	for _, byChange := range []bool{false, true} {
		for _, pageBytes := range []int{1, 1 << 20} {
			m, _ := mirrorOfOne(t)
			m.Change(app.Snapshot, alice, numbered(0, 300, 1000))
			k := newKeeper(t, m.Shard)
			k.readToEnd()
			k.ack()
			m.restore(m.backup())
			m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
			m.say(alice, actor.Deactivated)
			if m.setUnloaded(alice, ""); byChange {
				m.Change(app.Snapshot, alice, numbered(150, 450, 1000))
			} else {
				m.Change(app.Status, alice, nil)
			}
			for _, forgot := range []bool{true, false} {
				again := &keeper{t: t, shard: m.Shard, held: map[string]map[string]bool{}, hidden: map[string]bool{}}
				if !forgot {
					again.held[alice] = maps.Clone(k.held[alice])
				}
				again.connect(changelog.Position{})
				again.req.MaxBytes = pageBytes
				again.readToEnd()
				again.requireExact(alice)
				require.False(t, again.hidden[alice])
			}
		}
	}
}

// No relay repeats the deletion, so the restored mirror sees just what it would if the account had stayed.
func TestAResumedConsumerGetsBackAnAccountWhoseDeletionNoRelayRepeats(t *testing.T) {
	for _, deleted := range []bool{true, false} {
		m, did := mirrorOfOne(t)
		m.commit(did)
		k := newKeeper(t, m.Shard)
		k.readToEnd()
		k.ack()
		backup := m.backup()
		if deleted {
			m.purge(did, actor.Deleted)
		}
		k.readToEnd()
		require.Equal(t, deleted, len(k.held[did]) == 0)
		m.restore(backup)
		k.resume(m.Shard)
		k.readToEnd()
		k.requireExact(did)
	}
}

// It takes an operator who has said, wrongly, that nothing was lost.
func TestAResumedConsumerKeepsNoRecordThatCameAndWentInTheLostTime(t *testing.T) {
	m, did := mirrorOfOne(t)
	m.commit(did)
	k := newKeeper(t, m.Shard)
	k.readToEnd()
	k.ack()
	backup, with := m.backup(), m.Records(did)
	with["a.b.c/brief"] = changelogtest.Text("brief")
	m.Change(app.Commit, did, with)
	k.readToEnd()
	require.True(t, k.held[did]["a.b.c/brief"])
	m.restore(backup)
	k.resume(m.Shard)
	k.readToEnd()
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, k.held[did]["a.b.c/brief"]) })
}

// resume has the keeper go on, with all that it holds, from the ack that a restored shard has.
func (k *keeper) resume(restored *changelogtest.Shard) {
	restored.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
	k.shard, k.log, k.acked = restored, nil, changelog.Position{}
	k.connect(changelog.Position{})
}

// Without replacements it may keep a record that came in the lost time, and nothing else.
func TestAResumedConsumerEndsWithEveryRecordAndStatus(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.faults, m.sound = true, true
		k := newKeeper(m.t, m.Shard)
		play := func() {
			for range 1 << m.rng.IntN(9) {
				if k.req.MaxBytes = 1 << m.rng.IntN(18); m.chance(3) {
					k.read()
					require.NoError(m.t, k.err)
				} else {
					m.act()
				}
			}
			m.settle()
			k.readToEnd()
			require.NoError(m.t, k.err)
			k.ack()
		}
		play()
		backup, inBackup := m.backup(), map[string]records{}
		for _, did := range m.dids {
			inBackup[did] = m.Records(did)
			maps.DeleteFunc(inBackup[did], func(path, _ string) bool { return !k.held[did][path] })
		}
		play()
		cameLater := map[string]bool{}
		for did, held := range k.held {
			for path := range held {
				cameLater[did+path] = inBackup[did][path] == ""
			}
		}
		m.restore(backup)
		k.resume(m.Shard)
		k.req.Replace = m.chance(2)
		play()
		for _, did := range m.dids {
			now := m.Records(did)
			maps.DeleteFunc(k.held[did], func(path string, _ bool) bool {
				return cameLater[did+path] && now[path] == "" && (!k.req.Replace || m.State(did).Rev == 0)
			})
		}
		k.requireExact(m.dids...)
	})
}

func TestAResumedConsumerWithABacklogOfFormat1HearsOfAnAccountThatIsHiddenAsBefore(t *testing.T) {
	const appID = 1
	m, did := mirrorOfOne(t)
	m.Change(app.Commit, bob, nil)
	k := newKeeper(t, m.Shard)
	k.grant(1)
	page, err := m.Read(k.req)
	require.NoError(t, err)
	var backlog store.Items
	backlog.Append(page.Items[0].Data)

	m, _ = mirrorOfOne(t)
	old := changelog.Format1Consumer{App: store.App{ID: appID, Name: "keeper", Start: 1, Acked: 1}, Head: 1 + uint64(len(backlog.Bytes))}
	m.Edit(did, func(u changelog.Update, s *actor.State) {
		changelogtest.Store(u, s, 1, changelogtest.Diff(records{}, numbered(0, 2, 1)))
		s.Status, s.Apps = actor.Takendown, appID
		s.AdoptFormat1()
		u.PutSegment(appID, old.Head, backlog.Bytes)
	})
	m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Changes = store.ChangeLog{} })
	m.Shard = changelogtest.Lead(t, m.db, 0, m.era, old)
	m.restore(m.backup())
	k.held[did] = map[string]bool{"a.b.c/000": true} // It was shown in the lost time.
	k.resume(m.Shard)
	k.readToEnd()
	k.requireExact(did)
}

// Format 2 did not record that a load was an account's return.
func TestAConsumerHearsOfTheErasureOfAnAccountThatReturnedInFormat2(t *testing.T) {
	m, did := mirrorOfOne(t)
	m.commit(did)
	c := m.keeper()
	c.catchUp()
	m.purge(did, actor.Deleted)
	c.catchUp()
	m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Changes.Loads += 200 })
	m.say(did, "")
	m.commit(did)
	load := store.Load{Number: m.State(did).InLog.Load, DID: did}
	m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.PutLoad(load) })
	m.purge(did, actor.Erased)
	c.catchUp()
	require.Equal(t, actor.Erased, c.held.repos[did].status)
}

// A status would tell it to keep the records.
func TestAResumedConsumerGetsAPurgeOfAnAccountThatIsGone(t *testing.T) {
	for _, status := range []string{actor.Deleted, actor.Erased} {
		for _, loaded := range []bool{false, true} {
			m, did := mirrorOfOne(t)
			if loaded {
				m.commit(did)
			}
			m.restore(m.backup())
			if m.setUnloaded(did, status); loaded {
				m.Change(app.Purge, did, nil)
			}
			m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
			k := newKeeper(t, m.Shard)
			k.readToEnd()
			require.Equal(t, []string{"purge " + did}, k.log)
		}
	}
}

func TestAResumedConsumerThatTheBackupLacksGetsSnapshotsThoughItBeganNow(t *testing.T) {
	for _, refusedFirst := range []bool{false, true} {
		m, did := mirrorOfOne(t)
		m.commit(did)
		m.restore(m.backup())
		now := changelog.Opening{Name: "keeper", FromNow: true}
		if refusedFirst {
			_, err := m.Open(now)
			require.ErrorIs(t, err, changelog.ErrRestored)
		}
		m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
		_, err := m.Open(now)
		require.NoError(t, err)
		k := newKeeper(t, m.Shard)
		k.readToEnd()
		k.requireExact(did)
	}
}

// An export is such a consumer, and takes nothing but snapshots.
func TestAResumedNameThatHoldsNothingHearsOfNoHiddenAccount(t *testing.T) {
	for _, refusedFirst := range []bool{false, true} {
		m, did := mirrorOfOne(t)
		m.commit(did)
		m.say(did, actor.Takendown)
		m.restore(m.backup())
		if refusedFirst {
			_, err := m.Open(changelog.Opening{Name: "keeper"})
			require.ErrorIs(t, err, changelog.ErrRestored)
		}
		m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
		k := &keeper{t: t, shard: m.Shard, held: map[string]map[string]bool{}, hidden: map[string]bool{}}
		k.connect(changelog.Empty)
		k.readToEnd()
		require.NoError(t, k.err)
		require.Empty(t, k.log)
	}
}

// Its status never changes in the restored mirror, so it has no entry there.
func TestAResumedConsumerHearsOfAnAccountThatIsHiddenAsItWasInTheBackup(t *testing.T) {
	for _, had := range []bool{false, true} {
		m, did := mirrorOfOne(t)
		m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Changes.Loads = 1023 })
		m.commit(did)
		m.Change(app.Snapshot, bob, numbered(0, 1, 1))
		if !had {
			m.say(did, actor.Takendown)
		}
		k := newKeeper(t, m.Shard)
		k.grant(2000)
		if k.readToEnd(); had {
			m.say(did, actor.Takendown)
			k.readToEnd()
		}
		k.ack()
		backup := m.backup()
		m.say(did, "")
		k.readToEnd()
		require.False(t, k.hidden[did])

		m.restore(backup)
		k.resume(m.Shard)
		k.grant(2000)
		page, err := m.Read(k.req)
		for ; err == nil && len(page.Items) == 0 && !page.AtEnd; page, err = m.Read(k.req) {
			k.req.From = page.Next
		}
		require.NoError(t, err)
		require.NotEmpty(t, page.Items)
		part, err := changelog.DecodePart(page.Items[0].Data)
		require.NoError(t, err)
		require.Equal(t, []bool{had, had}, []bool{part.Since != 0, part.Rev != 0}, "only a repo that this log has sent has a revision")
		k.readToEnd()
		require.Equal(t, []string{"status " + did, "snapshot " + bob}, k.log)
		require.True(t, k.hidden[did])

		m.say(did, "")
		k.readToEnd()
		require.False(t, k.hidden[did])
		k.requireExact(did, bob)
	}
}
