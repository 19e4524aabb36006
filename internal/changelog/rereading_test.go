package changelog_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

// eraseAll removes the entries of all purged repos in one write, whatever has been acked.
func eraseAll(t *testing.T, s *changelogtest.Shard) {
	s.Update(func(u changelog.Update, _ *changelog.Consumers) {
		due, err := s.View.Erasures(math.MaxUint64, math.MaxInt)
		require.NoError(t, err)
		for _, e := range due {
			require.NoError(t, changelog.Erase(s.View, u.Writes, e))
		}
	})
}

func TestAConsumerEndsExactWhenEntriesAreErasedUnderIt(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.faults, m.losses = m.chance(2), true
		for range 3 {
			m.addConsumer(true)
			m.run(400, func() {
				if m.chance(150) {
					eraseAll(m.t, m.Shard)
				}
			})
		}
		eraseAll(m.t, m.Shard)
		m.settle()
	})
}

// keeper is a consumer without replacements that applies each op as it comes, and never rolls back.
type keeper struct {
	t     *testing.T
	shard *changelogtest.Shard
	req   changelog.Request
	// err is why it was stopped.
	err    error
	acked  changelog.Position
	held   map[string]map[string]bool
	hidden map[string]bool
	inside bool // a change
	// log has a line for each item.
	log []string
}

func newKeeper(t *testing.T, shard *changelogtest.Shard) *keeper {
	k := &keeper{t: t, shard: shard, held: map[string]map[string]bool{}, hidden: map[string]bool{}}
	k.connect(changelog.Position{})
	return k
}

func (k *keeper) connect(from changelog.Position) {
	if from.IsZero() && k.acked.After(k.req.From) {
		from = k.req.From // It has gone back past its ack, and must not jump over what lies between.
	}
	opened, err := k.shard.Open(changelog.Opening{Name: "keeper", From: from, Sole: true})
	require.NoError(k.t, err)
	k.req = changelog.Request{Consumer: opened.Consumer, Connection: opened.Connection, From: opened.From, Filter: changelog.Filter{Detail: changelog.Full}, MaxBytes: 1 << 20}
}

func (k *keeper) grant(upTo uint32) {
	k.shard.Update(func(u changelog.Update, cs *changelog.Consumers) {
		_, err := cs.Grant(u, "keeper", upTo)
		require.NoError(k.t, err)
	})
}

func (k *keeper) ack() {
	if k.req.From.After(k.acked) {
		k.acked = k.req.From
	}
	k.shard.Update(func(u changelog.Update, cs *changelog.Consumers) {
		cs.Ack(u, changelog.Acked{Name: "keeper", Connection: k.req.Connection, Position: k.req.From})
	})
}

// read takes a page, and reports whether there may be more.
func (k *keeper) read() bool {
	page, err := k.shard.Read(k.req)
	if k.err = err; err != nil {
		return false
	}
	for _, item := range page.Items {
		part, err := changelog.DecodePart(item.Data)
		require.NoError(k.t, err)
		if k.hidden[part.DID] = !part.Active; k.held[part.DID] == nil || part.Kind == changelog.Replace && !k.inside {
			k.held[part.DID] = map[string]bool{}
		}
		k.log, k.inside = append(k.log, part.KindName()+" "+part.DID), item.More
		require.NoError(k.t, part.EachOp(func(op *atp.Op) {
			if k.held[part.DID][op.Path] = true; op.Action == atp.Delete {
				delete(k.held[part.DID], op.Path)
			}
		}))
	}
	k.req.From, k.req.Path = page.Next, page.Path
	if page.AtEnd && page.Next.Loads < page.Loads {
		k.grant(page.Next.Loads + 4)
		return true
	}
	return !page.AtEnd
}

func (k *keeper) readToEnd() {
	for k.read() {
	}
}

func (k *keeper) requireExact(dids ...string) {
	require.NoError(k.t, k.err)
	for _, did := range dids {
		if s := k.shard.State(did); s.Served() || !s.Loaded() {
			require.Equal(k.t, slices.Sorted(maps.Keys(k.shard.Records(did))), slices.Sorted(maps.Keys(k.held[did])), did)
		} else {
			require.True(k.t, k.hidden[did] || len(k.held[did]) == 0, "it shows the hidden %s", did)
		}
	}
}

// It goes back to its ack or to any earlier cursor. Only damage and erased entries may stop it.
func TestAConsumerThatKeepsWhatItGotEndsExactOrIsStopped(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.faults, m.sound, m.losses = true, m.chance(2), m.chance(2)
		for range 60 {
			m.act()
		}
		k, cursors := newKeeper(m.t, m.Shard), []changelog.Position{{}}
		for i := 0; i < 150 && k.err == nil; i++ {
			switch {
			case m.chance(2):
				m.act()
			case m.chance(8):
				k.connect(changelog.Position{})
				cursors = cursors[:1]
			case m.chance(8):
				cursors = cursors[:1+m.rng.IntN(len(cursors))]
				k.connect(cursors[len(cursors)-1])
			case m.chance(25):
				k.ack()
			default:
				k.read()
				cursors = append(cursors, k.req.From)
			}
		}
		if m.settle(); k.err == nil {
			k.readToEnd()
		}
		if m.sound || !errors.Is(k.err, changelog.ErrLapsed) {
			k.requireExact(m.dids...)
		}
	})
}

const alice, bob = "did:web:alice.test", "did:web:bob.test"

func newShard(t *testing.T) *changelogtest.Shard {
	t.Parallel()
	return changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
}

// numbered returns records of a size, with keys from one number up to another.
func numbered(from, to, size int) records {
	all := records{}
	for i := from; i < to; i++ {
		all[fmt.Sprintf("a.b.c/%03d", i)] = changelogtest.Text(strings.Repeat("x", size))
	}
	return all
}

func setStatus(s *changelogtest.Shard, did, status string) {
	s.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = status })
}

func purge(s *changelogtest.Shard, did, status string) {
	setStatus(s, did, status)
	s.Change(app.Purge, did, nil)
}

func damage(s *changelogtest.Shard, did string) {
	s.Edit(did, func(_ changelog.Update, s *actor.State) { s.Damaged = true })
}

func TestALargeChangeThatIsErasedUnderAReaderIsInterrupted(t *testing.T) {
	for name, before := range map[string]records{"a first load": nil, "a later change": numbered(99, 100, 1)} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t)
			if before != nil {
				s.Change(app.Snapshot, alice, before)
				s.Change(app.Snapshot, bob, before)
			}
			k := newKeeper(t, s)
			k.grant(9)
			k.readToEnd()
			s.Change(app.Snapshot, alice, numbered(0, 40, 10_000))
			s.Change(app.Snapshot, bob, numbered(0, 40, 10_000))
			k.req.MaxBytes = 1
			k.read()
			require.NotEmpty(t, k.req.Path)
			purge(s, alice, actor.Erased)
			eraseAll(t, s)
			require.False(t, k.read())
			require.ErrorIs(t, k.err, changelog.ErrInterrupted)
		})
	}
}

func TestAConsumerThatReadsAgainBeforeAPurgeIsLoggedGetsThePurge(t *testing.T) {
	for _, status := range []string{actor.Untracked, actor.Erased} {
		t.Run(status, func(t *testing.T) {
			s := newShard(t)
			s.Change(app.Snapshot, alice, numbered(0, 2, 1))
			k := newKeeper(t, s)
			k.readToEnd()
			setStatus(s, alice, status)
			k.connect(changelog.Position{})
			k.readToEnd()
			s.Change(app.Purge, alice, nil)
			k.readToEnd()
			k.requireExact(alice)
		})
	}
}

func TestAConsumerThatIsNewerThanAnErasureNeverGetsTheRecords(t *testing.T) {
	s := newShard(t)
	s.Change(app.Snapshot, alice, numbered(0, 2, 1))
	setStatus(s, alice, actor.Erased)
	k := newKeeper(t, s)
	k.grant(9)
	s.Change(app.Purge, alice, nil)
	k.readToEnd()
	require.NoError(t, k.err)
	require.Empty(t, k.log)
}

func TestASnapshotIsNeverMadeFromACopyThatWasFetchedAnew(t *testing.T) {
	s := newShard(t)
	s.Change(app.Snapshot, alice, numbered(0, 2, 1))
	k := newKeeper(t, s)
	k.grant(9)
	s.Change(app.Commit, alice, numbered(0, 3, 1))
	damage(s, alice)
	s.Resync(alice, numbered(2, 6, 1))
	k.readToEnd()
	k.requireExact(alice)
	require.Equal(t, []string{"snapshot " + alice}, k.log)
}

func TestAConsumerIsStoppedAtOpsThatMayBeWrong(t *testing.T) {
	s := newShard(t)
	s.Change(app.Snapshot, alice, numbered(0, 2, 1))
	k := newKeeper(t, s)
	k.readToEnd()
	damage(s, alice)
	s.Resync(alice, numbered(2, 6, 1))
	k.readToEnd()
	require.ErrorIs(t, k.err, changelog.ErrLapsed)
}

func TestAConsumerThatReadsAgainDuringDamageIsNotLeftWithADeletedRecord(t *testing.T) {
	s := newShard(t)
	s.Change(app.Snapshot, alice, numbered(0, 2, 1))
	k := newKeeper(t, s)
	k.readToEnd()
	s.Change(app.Commit, alice, numbered(0, 1, 1))
	damage(s, alice)
	k.connect(changelog.Position{})
	k.readToEnd()
	require.ErrorIs(t, k.err, changelog.ErrLapsed)
}

func TestAnOldCursorLapsesAtAnErasedPurge(t *testing.T) {
	for name, more := range map[string]func(*keeper){
		"after a second purge": func(k *keeper) {
			setStatus(k.shard, alice, "")
			k.shard.Change(app.Snapshot, alice, numbered(0, 1, 1))
			purge(k.shard, alice, actor.Deleted)
			eraseAll(k.t, k.shard)
		},
		"after a reading from further back": func(k *keeper) {
			eraseAll(k.t, k.shard)
			k.connect(changelog.Position{})
			k.readToEnd()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t)
			s.Change(app.Snapshot, alice, numbered(0, 2, 1))
			k := newKeeper(t, s)
			k.grant(1)
			k.readToEnd()
			cursor := k.req.From
			purge(s, alice, actor.Deleted)
			more(k)
			k.connect(cursor)
			k.readToEnd()
			require.ErrorIs(t, k.err, changelog.ErrLapsed)
		})
	}
}

func TestAReturningAccountIsShownToAConsumerThatWantsNoneOfItsRecords(t *testing.T) {
	for name, kind := range map[string]app.Kind{"by a load": app.Snapshot, "by a commit": app.Commit} {
		for _, granted := range []uint32{1, 9} {
			t.Run(fmt.Sprint(name, granted), func(t *testing.T) {
				s := newShard(t)
				s.Change(app.Snapshot, alice, numbered(0, 2, 1))
				k := newKeeper(t, s)
				k.req.Filter.Collections = []string{"a.b.c"}
				k.grant(granted)
				k.readToEnd()
				purge(s, alice, actor.Deleted)
				setStatus(s, alice, "")
				s.Change(kind, alice, records{"x.y.z/1": changelogtest.Text("other")})
				k.readToEnd()
				require.NoError(t, k.err)
				require.False(t, k.hidden[alice], k.log)
			})
		}
	}
}

func TestAConsumerThatReadsAgainDuringDamageIsToldOfAHiding(t *testing.T) {
	s := newShard(t)
	s.Change(app.Snapshot, bob, numbered(0, 3, 1))
	k := newKeeper(t, s)
	k.readToEnd()
	damage(s, bob)
	k.connect(changelog.Position{})
	k.readToEnd()
	setStatus(s, bob, actor.Deactivated)
	s.Change(app.Status, bob, nil)
	k.readToEnd()
	k.requireExact(bob)
}

func TestAnAccountThatReturnsAndIsHiddenBeforeItsTurnIsNotLeftActive(t *testing.T) {
	s := newShard(t)
	s.Change(app.Snapshot, bob, numbered(0, 3, 1))
	k := newKeeper(t, s)
	k.req.Numbered = true // as Tap is
	k.grant(1)
	k.readToEnd()
	purge(s, bob, actor.Deleted)
	setStatus(s, bob, "")
	s.Change(app.Status, bob, nil)
	s.Change(app.Snapshot, bob, numbered(0, 3, 1))
	setStatus(s, bob, actor.Deactivated)
	s.Change(app.Status, bob, nil)
	k.readToEnd()
	require.True(t, k.hidden[bob], k.log)
}

func TestAnAckThatLandsAfterTheNextConnectionHasOpenedCutsNoReplayShort(t *testing.T) {
	s := newShard(t)
	s.Change(app.Snapshot, bob, numbered(0, 1, 1))
	k := newKeeper(t, s)
	k.readToEnd()
	k.ack()
	s.Change(app.Commit, bob, numbered(0, 2, 1))
	s.Change(app.Commit, bob, numbered(0, 1, 1))
	k.readToEnd()
	late := *k
	k.connect(changelog.Position{})
	late.ack()
	k.req.MaxBytes = 1
	k.read()
	require.Len(t, k.held[bob], 2, "it has had only the create again")
	k.connect(changelog.Position{})
	k.readToEnd()
	k.requireExact(bob)

	// An opening whose client has gone does not keep a live connection's acks from counting.
	_, err := s.Open(changelog.Opening{Name: "keeper", Sole: true})
	require.NoError(t, err)
	k.readToEnd()
	k.ack()
	k.connect(changelog.Position{})
	require.Equal(t, k.acked.Log, k.req.From.Log)
}

// replacedStatuses hides a repo before a consumer's turn for it, and changes the reason. It returns
// the statuses that the consumer reads from one position, before and after the account is back.
func replacedStatuses(t *testing.T, trim bool) (first, second []string) {
	const did = "did:web:alice.test"
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
	say := func(status string) {
		s.Edit(did, func(_ changelog.Update, state *actor.State) { state.Status = status })
		s.Change(app.Status, did, nil)
	}
	s.Change(app.Snapshot, did, changelogtest.Records{"a.b.c/d": changelogtest.Text("x")})
	k := newKeeper(t, s)
	say(actor.Blocked)
	if k.req.Replace, k.req.From.Stale = true, 1; trim {
		k.req.From.Log = s.State(did).InLog.Last
		s.Update(func(u changelog.Update, _ *changelog.Consumers) {
			var err error
			u.Header.Changes, err = changelog.Trim(s.View, u.Writes, u.Header.Changes, changelog.Retention{}, u.Now.Add(time.Hour))
			require.NoError(t, err)
		})
	}
	k.grant(changelog.AllLoads)
	read := func() (statuses []string) {
		for req, atEnd := k.req, false; !atEnd; {
			page, err := s.Read(req)
			require.NoError(t, err)
			for _, item := range page.Items {
				part, err := changelog.DecodePart(item.Data)
				require.NoError(t, err)
				statuses = append(statuses, part.Status)
			}
			req.From, atEnd = page.Next, page.AtEnd
		}
		return statuses
	}
	first = read()
	say("suspended")
	say("")
	return first, read()
}

func TestAReplacementHasTheSameStatusAtASecondReading(t *testing.T) {
	first, second := replacedStatuses(t, false)
	require.Equal(t, []string{actor.Blocked}, first)
	require.Equal(t, []string{actor.Blocked, "suspended", ""}, second)
}

func TestAReplacementHasTheSameStatusWhenTheHidingHasLeftTheLog(t *testing.T) {
	first, second := replacedStatuses(t, true)
	require.Equal(t, first, second[:1])
}
