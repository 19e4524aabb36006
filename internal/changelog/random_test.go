package changelog_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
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

var (
	seeds     = flag.Int("seeds", 12, "how many seeds each random test runs")
	firstSeed = flag.Uint64("seed", 0, "the first of them; ATMIRROR_TEST_SEED if 0")
)

type records = changelogtest.Records

// mirror is a shard under random traffic, and the truth about it.
type mirror struct {
	*changelogtest.Shard
	t         *testing.T
	rng       *rand.Rand
	db        *pebble.DB
	era       changelog.Era
	dids      []string
	truth     map[string]map[atp.Rev]records
	consumers []*consumer
	// faults lets copies be damaged and statuses wait to be told.
	faults bool
	// sound keeps damage away all the same, and losses lets a damaged copy be replaced with no exact difference.
	sound, losses bool
	// overtakes lets a snapshot be logged before such a status, as that of a change of collections can.
	overtakes bool
	// activeOnly is for new consumers' filters.
	activeOnly bool
	// hidesEarly lets accounts be inactive before their first load.
	hidesEarly bool
	// met, if it is kept, is brought up to date by meetings.
	met  meetings
	gaps [][2]uint64 // as in a backup
}

func eachSeed(t *testing.T, test func(*mirror)) { eachSeedFrom(t, *firstSeed, test) }

func eachSeedFrom(t *testing.T, first uint64, test func(*mirror)) {
	t.Parallel()
	if first == 0 {
		first = testenv.Seed(t)
	}
	db := changelogtest.NewStore(t)
	for i := range *seeds {
		seed := first + uint64(i)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			require.NoError(t, db.DeleteRange([]byte{0}, []byte{0xff}, pebble.NoSync))
			require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			m := &mirror{t: t, rng: rand.New(rand.NewPCG(seed, 0)), db: db, era: changelog.Era{Cluster: 1}, truth: map[string]map[atp.Rev]records{}}
			m.Shard = changelogtest.Lead(t, db, 0, m.era)
			for i := range 12 {
				m.dids = append(m.dids, fmt.Sprintf("did:web:%02d.test", i))
				m.truth[m.dids[i]] = map[atp.Rev]records{}
			}
			test(m)
		})
	}
}

func (m *mirror) chance(oneIn int) bool { return m.rng.IntN(oneIn) == 0 }

// edited returns a repo's records after some writes, now and then too many for one item.
func (m *mirror) edited(did string) records {
	next, writes, size := m.Records(did), m.rng.IntN(4), 1
	if m.chance(12) {
		writes, size = 40, 400
	}
	for range writes {
		path := fmt.Sprintf("%s/%d", []string{"a.b.c", "a.b.cc", "a.b.d.e", "x.y.z"}[m.rng.IntN(4)], m.rng.IntN(8))
		if next[path] = changelogtest.Text(strings.Repeat(fmt.Sprint(did, m.rng.Uint32()), size)); m.chance(3) {
			delete(next, path)
		}
	}
	return next
}

// act takes one step in the life of a random repo.
func (m *mirror) act() {
	did := m.dids[m.rng.IntN(len(m.dids))]
	s := m.State(did)
	setStatus := func(status string) {
		m.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status, s.TellStatus = status, true })
	}
	switch {
	case m.overtakes && s.TellStatus && s.Loaded() && !s.Damaged && m.chance(2):
		next := m.edited(did)
		m.Change(app.Snapshot, did, next)
		m.truth[did][m.State(did).Rev] = next
		return
	case s.TellStatus && s.Loaded() && s.Status == actor.Deleted:
		m.Change(app.Purge, did, nil)
	case s.TellStatus && m.chance(4) && s.Status != actor.Deleted:
		setStatus("")
		return
	case s.TellStatus:
		m.Change(app.Status, did, nil)
	case s.Damaged && m.losses && s.Active() && m.chance(3):
		next := m.edited(did)
		m.Resync(did, next)
		m.truth[did][m.State(did).Rev] = next
	case s.Damaged && m.chance(2):
		m.Repair(did)
	case !s.Loaded() && m.chance(6):
		m.Update(func(u changelog.Update, _ *changelog.Consumers) {
			changelog.NoteUnloaded(u, did, &actor.State{Status: actor.Deactivated}, &actor.State{})
		})
	case s.Loaded() && s.InLog.Ahead != 0 && m.chance(4):
		m.Retell(did, 1)
	case s.Rev != 0 && (!s.Active() && m.chance(2) || m.chance(8)):
		status := ""
		if s.Active() || s.Loaded() && m.chance(4) {
			status = []string{actor.Deactivated, actor.Deleted}[m.rng.IntN(2)]
		}
		if setStatus(status); m.faults {
			return
		} else if s.Loaded() && status == actor.Deleted {
			m.Change(app.Purge, did, nil)
		} else {
			m.Change(app.Status, did, nil)
		}
	case s.Rev == 0 && m.hidesEarly && m.chance(2):
		m.Edit(did, func(_ changelog.Update, s *actor.State) {
			s.Status = []string{"", actor.Deactivated, actor.Deleted}[m.rng.IntN(3)]
		})
	case s.Loaded() && m.chance(10):
		m.Change(app.Identity, did, nil)
	case s.Loaded() && m.faults && !m.sound && m.chance(12):
		m.Edit(did, func(_ changelog.Update, s *actor.State) { s.Damaged = true })
	case s.Active() && !s.Damaged:
		next := m.edited(did)
		m.Change([]app.Kind{app.Commit, app.Commit, app.Snapshot}[m.rng.IntN(3)], did, next)
		m.truth[did][m.State(did).Rev] = next
	}
	m.Edit(did, func(_ changelog.Update, s *actor.State) { s.TellStatus = false })
}

// run mixes traffic with consumers' steps.
func (m *mirror) run(steps int, each func()) {
	for range steps {
		if m.chance(2) {
			m.act()
		} else if len(m.consumers) > 0 {
			m.consumers[m.rng.IntN(len(m.consumers))].step()
		}
		if m.chance(100) {
			m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era)
		}
		if each != nil {
			each()
		}
		for _, c := range m.consumers {
			recentIsAsStored(m.t, m.Shard, c.req.From.Log)
		}
	}
}

// settle ends all faults, lets each consumer read to the end, and compares it with the store.
func (m *mirror) settle() {
	for _, did := range m.dids {
		if m.State(did).Damaged {
			m.Repair(did)
		}
		if s := m.State(did); s.TellStatus && s.Loaded() && s.Status == actor.Deleted {
			m.Change(app.Purge, did, nil)
		} else if s.TellStatus {
			m.Change(app.Status, did, nil)
		}
		m.Edit(did, func(_ changelog.Update, s *actor.State) { s.TellStatus = false })
	}
	for _, c := range m.consumers {
		c.readToEnd()
		for _, did := range m.dids {
			s, h := m.State(did), c.held.repos[did]
			if _, told := c.held.repos[did]; told && s.Loaded() && !s.Active() {
				require.True(m.t, h.hidden, "%s has the hidden %s as active", c.name, did)
			}
			switch {
			case len(c.DIDs) > 0 && !slices.Contains(c.DIDs, did):
				require.Zero(m.t, h, "%s was sent %s", c.name, did)
			case s.Served():
				require.Equal(m.t, c.wanted(m.Records(did)), c.wanted(h.records), "%s of %s", c.name, did)
				require.False(m.t, h.hidden, "%s hides %s", c.name, did)
			case !s.Loaded():
				require.Empty(m.t, h.records, "%s keeps the purged %s", c.name, did)
			default:
				require.True(m.t, h.hidden || len(h.records) == 0, "%s shows the hidden %s", c.name, did)
			}
		}
	}
}

// repo is what a consumer has of one. Its records are never changed in place.
type repo struct {
	rev     atp.Rev
	hidden  bool
	records records
	status  string // as it was last told
}

// holding is all that a consumer has at a position.
type holding struct {
	at    changelog.Position
	repos map[string]repo
	sent  int      // changes so far
	met   meetings // the mirror's, when it gave out the position
	given uint64   // the head then
}

// consumer checks each change against what it holds and against the truth.
type consumer struct {
	m    *mirror
	name string
	changelog.Filter
	replace bool
	// denied is a repo of which it must be sent no op.
	denied string

	req   changelog.Request
	atEnd bool
	held  holding
	saved holding // with the last ack
	parts []changelog.Item
	// history has every change that it was sent, which must be the same when it is sent again.
	history  []string
	replaced map[string]int
}

func (m *mirror) addConsumer(replace bool) {
	c := &consumer{m: m, name: fmt.Sprint("c", len(m.consumers)), replace: replace, replaced: map[string]int{}}
	c.Detail = []changelog.Detail{changelog.Full, changelog.Full, changelog.New, changelog.Ops}[m.rng.IntN(4)]
	c.Collections = []collections.Filter{nil, nil, {"a.b.c"}, {"a.b.*", "a.b.cc"}, {"a.b.cc", "x.*"}}[m.rng.IntN(5)]
	if c.ActiveOnly = m.activeOnly; m.chance(5) {
		c.DIDs = m.dids[2:7]
	}
	c.saved.repos = map[string]repo{}
	m.consumers = append(m.consumers, c)
	require.NoError(m.t, c.connect())
}

// connect goes back to the last ack.
func (c *consumer) connect() error {
	opened, err := c.m.Open(changelog.Opening{Name: c.name, From: c.saved.at, Replace: c.replace})
	c.req = changelog.Request{Consumer: opened.Consumer, Filter: c.Filter, Replace: c.replace, From: opened.From}
	c.held, c.parts, c.atEnd = holding{opened.From, maps.Clone(c.saved.repos), c.saved.sent, c.m.meetings(), c.m.head()}, nil, false
	if h, _ := c.m.View.Header(); opened.From.Named != h.Changes.Named { // It has its old cursor back, and has been sent nothing since.
		c.held.met = c.saved.met
	}
	return err
}

func (c *consumer) step() {
	switch m := c.m; {
	case m.chance(12):
		require.NoError(m.t, c.connect())
	case m.chance(6) && c.parts == nil:
		c.ack()
	default:
		c.read()
	}
}

func (c *consumer) ack() {
	c.saved = holding{c.held.at, maps.Clone(c.held.repos), c.held.sent, c.held.met, c.held.given}
	c.m.Update(func(u changelog.Update, cs *changelog.Consumers) {
		cs.Ack(u, changelog.Acked{Name: c.name, Position: c.saved.at})
	})
}

// read takes a page, from the tail if it can, and asks for more repos at the end.
func (c *consumer) read() (page changelog.Page) {
	m, followed := c.m, false
	c.req.MaxBytes = 1 << m.rng.IntN(18)
	if c.atEnd {
		tail, err := changelog.ReadTail(m.View, c.req.From.Log)
		require.NoError(m.t, err)
		entries := make([]changelog.Entry, len(tail.Rows))
		for i, row := range tail.Rows {
			entries[i], err = changelog.DecodeEntry(row.At, row.Data)
			require.NoError(m.t, err)
			entries[i].Summarize()
		}
		// A live tail has rows that have been erased since. One that is read now lacks them.
		if h, _ := m.View.Header(); tail.After == c.req.From.Log && tail.Log.Head == h.Changes.Head {
			page, c.atEnd = changelog.Follow(entries, tail.Log, c.req)
			followed = true
		}
	}
	if !followed {
		var err error
		if page, err = m.Read(c.req); errors.Is(err, changelog.ErrInterrupted) {
			require.NoError(m.t, c.connect())
			return page
		}
		require.NoError(m.t, err, c.name)
		c.atEnd = page.AtEnd
	}
	for _, item := range page.Items {
		if part, _ := changelog.DecodePart(item.Data); part.DID == c.denied {
			require.NoError(m.t, part.EachOp(func(*atp.Op) { m.t.Fatal(c.name, "was sent a record of", part.DID) }))
		}
		if c.parts = append(c.parts, item); !item.More {
			c.take()
		}
	}
	require.Equal(m.t, page.Path != "", c.parts != nil)
	if c.req.From, c.req.Path = page.Next, page.Path; c.parts == nil {
		if met := m.meetings(); page.Next != c.held.at { // The same cursor shows no more than it did.
			c.held.met = met
		}
		c.held.at, c.held.given = page.Next, m.head()
	}
	if page.AtEnd && (page.Next.Loads < page.Loads || m.chance(4)) {
		m.Update(func(u changelog.Update, cs *changelog.Consumers) {
			_, err := cs.Grant(u, c.name, page.Next.Loads+1+m.rng.Uint32N(3))
			require.NoError(m.t, err)
		})
	}
	return page
}

func (c *consumer) readToEnd() {
	for page := c.read(); !page.AtEnd || c.req.From.Loads < page.Loads; page = c.read() {
	}
}

// wanted returns the CIDs of those records that pass the filter.
func (c *consumer) wanted(all records) records {
	wanted := records{}
	for path, record := range all {
		if collection, _ := atp.SplitPath(path); c.Collections.Match(collection) {
			if wanted[path] = record; !strings.HasPrefix(record, "bafy") {
				wanted[path] = atp.SumCID(atp.CodecCBOR, []byte(record)).String()
			}
		}
	}
	return wanted
}

// take applies a whole change.
func (c *consumer) take() {
	t := c.m.t
	head, err := changelog.DecodePart(c.parts[0].Data)
	require.NoError(t, err)
	h := c.held.repos[head.DID]
	told := fmt.Sprintf("%s: %s of %s from %s to %s, %s, slot %d", c.name, head.KindName(), head.DID, head.Since, head.Rev, head.StatusName(), c.parts[0].Slot)
	if head.Kind == changelog.Replace {
		require.True(t, c.replace, told)
		c.replaced[head.DID]++
		h = repo{}
	}
	if head.Kind != app.Status && head.Kind != app.Identity && (len(c.Collections) == 0 || head.Since == 0) {
		require.Equal(t, h.rev, head.Since, told)
	}
	next, last, slot := records{}, "", c.parts[0].Slot
	maps.Copy(next, h.records)
	for _, item := range c.parts {
		part, err := changelog.DecodePart(item.Data)
		require.NoError(t, err)
		require.Equal(t, []any{head.DID, head.Kind, head.Rev, slot}, []any{part.DID, part.Kind, part.Rev, item.Slot}, told)
		require.NoError(t, part.EachOp(func(op *atp.Op) {
			require.Greater(t, op.Path, last, told)
			require.True(t, head.Active || head.Kind == app.Purge || head.Kind == app.Withdraw && c.ActiveOnly, "%s has records", told)
			require.Equal(t, op.Action != atp.Delete && c.Detail != changelog.Ops, op.Record != nil, told)
			require.Equal(t, op.Action != atp.Create && c.Detail == changelog.Full, op.Old != nil, told)
			held, had := next[op.Path]
			require.True(t, had == (op.Action != atp.Create) && (!had || held == op.Prev.String()), "%s: %s %s", told, op.Action, op.Path)
			if next[op.Path], last = op.CID.String(), op.Path; op.Action == atp.Delete {
				delete(next, op.Path)
			}
			slot++
		}))
	}
	switch h.records, h.hidden, h.status = next, !head.Active, head.Status; {
	case head.Kind == app.Purge, c.ActiveOnly && !head.Active:
		require.Empty(t, next, told)
		h.rev = 0
	case head.Kind == changelog.Replace && head.Rev == 0:
		require.Empty(t, next, told)
	case head.Kind != app.Status && head.Kind != app.Identity:
		require.Equal(t, c.wanted(c.m.truth[head.DID][head.Rev]), next, told)
		h.rev = head.Rev
	}
	if c.held.sent < len(c.history) && !c.m.faults && !c.replace {
		require.Equal(t, c.history[c.held.sent], told, "it must be sent the same again")
	} else if c.held.sent == len(c.history) {
		c.history = append(c.history, told)
	}
	c.held.repos[head.DID], c.parts = h, nil
	c.held.sent++
}

// erase removes the entries of the purged repos that every consumer has acked.
func (m *mirror) erase() {
	m.Update(func(u changelog.Update, cs *changelog.Consumers) {
		acked, _ := cs.Acked(u.Header.Changes)
		due, err := m.View.Erasures(acked, 1)
		require.NoError(m.t, err)
		for _, e := range due {
			require.NoError(m.t, changelog.Erase(m.View, u.Writes, e))
		}
	})
}

func (m *mirror) trim(keep changelog.Retention) {
	m.Update(func(u changelog.Update, _ *changelog.Consumers) {
		var err error
		u.Header.Changes, err = changelog.Trim(m.View, u.Writes, u.Header.Changes, keep, u.Now.Add(time.Millisecond))
		require.NoError(m.t, err)
	})
}

// Consumers join at any time, read at any pace, and go back to their last ack.
func TestEachConsumerGetsEveryChangeOnceAndTheSameAgain(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.faults = m.chance(2)
		for range 4 {
			m.addConsumer(false)
			m.run(200, func() {
				if m.chance(10) {
					m.erase()
				}
			})
		}
		m.settle()
	})
}

func TestAPurgedRepoLeavesTheLogOnceEveryConsumerHasAckedIt(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.addConsumer(false)
		m.run(200, nil)
		m.settle()
		holds := func(did string) (found bool) {
			it, err := m.db.NewIter(nil)
			require.NoError(m.t, err)
			for it.First(); it.Valid(); it.Next() {
				found = found || bytes.Contains(it.Value(), []byte("\xa1\x61t")) && bytes.Contains(it.Value(), []byte(did+"secret"))
			}
			require.NoError(m.t, it.Close())
			return found
		}
		const did = "did:web:gone.test"
		m.dids, m.truth[did] = append(m.dids, did), map[atp.Rev]records{}
		for _, size := range []int{1, 2000, 1} {
			next := records{"a.b.c/1": changelogtest.Text(strings.Repeat(did+"secret", size)), "a.b.c/2": changelogtest.Text(strings.Repeat(did+"secret", 1+size))}
			m.Change(app.Commit, did, next)
			m.truth[did][m.State(did).Rev] = next
		}
		m.settle()
		c := m.consumers[0]
		c.ack()
		early := c.saved
		m.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = actor.Deleted })
		m.Change(app.Purge, did, nil)
		for acked := range 2 {
			for range 30 {
				m.erase()
			}
			require.Equal(m.t, acked == 0, holds(did))
			m.settle()
			c.ack()
		}
		if c.saved = early; len(c.DIDs) == 0 {
			require.NoError(m.t, c.connect())
			var page changelog.Page
			var err error
			for c.req.MaxBytes = 1 << 20; err == nil && !page.AtEnd; c.req.From = page.Next {
				page, err = m.Read(c.req)
			}
			require.ErrorIs(m.t, err, changelog.ErrLapsed, "a cursor that needs the erased entries is refused")
		}
		c.replace = true
		require.NoError(m.t, c.connect())
		m.settle()
	})
}

func TestAConsumerHearsOfTheErasureOfAnAccountWhoseReturnItWasNotSent(t *testing.T) {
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
		if m.chance(2) {
			m.setUnloaded(did, actor.Deactivated)
			m.Change(app.Status, did, nil)
			c.catchUp()
		}
		m.commit(m.dids[2])
		m.purge(did, actor.Erased)
		c.catchUp()
		require.Equal(m.t, actor.Erased, c.held.repos[did].status)
	})
}

func TestAConsumerThatTheLogHasLeftIsSentOnlyTheReposThatChanged(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.faults = m.chance(2)
		for range 3 {
			m.addConsumer(true)
			m.run(200, func() {
				if m.chance(60) {
					m.trim(changelog.Retention{Age: time.Hour, Bytes: m.rng.Uint64N(100_000)})
					for _, c := range m.consumers {
						c.atEnd = false
					}
				} else if m.chance(10) {
					m.erase()
				}
			})
		}
		m.settle()
		before := map[string]uint64{}
		for _, did := range m.dids {
			before[did] = m.State(did).InLog.Last
		}
		for _, c := range m.consumers {
			c.ack()
			clear(c.replaced)
		}
		for range 6 {
			m.act()
		}
		m.Change(app.Commit, "did:web:other.test", nil)
		m.truth["did:web:other.test"] = map[atp.Rev]records{}
		m.trim(changelog.Retention{})
		for _, c := range m.consumers {
			c.replace = false
			require.ErrorIs(m.t, c.connect(), changelog.ErrLapsed)
			c.replace = true
			require.NoError(m.t, c.connect())
		}
		m.settle()
		for _, c := range m.consumers {
			for _, did := range m.dids {
				if m.State(did).InLog.Last == before[did] {
					require.Zero(m.t, c.replaced[did], did)
				}
			}
		}
	})
}

// In format 1 a consumer had been given any set of the repos, and had a log of its own to finish.
func TestAConsumerOfFormat1GoesOnFromTheMiddleOfItsSnapshots(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		const appID = 1
		c := &consumer{m: m, name: "old", Filter: changelog.Filter{Detail: changelog.Full}}
		c.saved.repos = map[string]repo{}
		for _, did := range m.dids[:9] {
			next := m.edited(did)
			m.Edit(did, func(u changelog.Update, s *actor.State) {
				changelogtest.Store(u, s, 1, changelogtest.Diff(records{}, next))
				m.truth[did][1] = next
				if m.chance(3) {
					s.Status = actor.Deactivated
				}
				if m.chance(2) {
					s.Apps = appID
					if !s.Active() && m.chance(2) {
						s.Skipped = s.Skipped.With(appID)
					}
				}
				if s.AdoptFormat1(); s.HasSeen(appID) {
					c.saved.repos[did] = repo{1, !s.Active(), c.wanted(next), s.Status}
				}
			})
		}
		m.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Changes = store.ChangeLog{} })
		m.Shard = changelogtest.Lead(m.t, m.db, 0, m.era, changelog.Format1Consumer{App: store.App{ID: appID, Name: c.name, Start: 1, Acked: 1}, Head: 1})
		c.saved.at, m.consumers = changelog.Position{Own: 1}, []*consumer{c}
		require.NoError(m.t, c.connect())
		m.addConsumer(false)
		m.run(300, nil)
		m.settle()
	})
}
