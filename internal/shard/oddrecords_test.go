package shard

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
	"github.com/larkfeed/atmirror/internal/version"
)

// lone is a shard with a stream, whose hosts never answer.
type lone struct {
	store.View
	t      *testing.T
	env    *Env
	repos  map[string]*verifytest.Repo
	frames [][]byte
}

func inALoneShard(t *testing.T, test func(*testing.T, *lone)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(30 * 365 * 24 * time.Hour) // No revision is from the future.
		logger := slog.New(slog.DiscardHandler)
		db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Logger: logger})
		require.NoError(t, err)
		defer db.Close()
		s := &lone{View: store.View{Reader: db}, t: t, repos: map[string]*verifytest.Repo{}}
		s.env = &Env{
			DB: db, Shards: 1, Logger: logger, Hosts: mute{}, Resolver: directory{repos: s.repos},
			ActiveVersion: func() int { return version.Newest }, Era: func(int) changelog.Era { return changelog.Era{} },
			Apps: []app.Config{{Name: "tally", App: tally{}}}, Limits: LogLimits{Age: time.Hour, Bytes: 1 << 30},
			Sources: []Source{{Origin: "relay", Subscribe: func(_ int, after atp.Seq, _ firehose.Mark) Tail { return &replayed{s.frames, after} }}},
		}
		test(t, s)
	})
}

func (s *lone) commit(did string, writes ...verifytest.Write) {
	if s.repos[did] == nil {
		s.repos[did] = verifytest.NewRepo(did)
	}
	s.frames = append(s.frames, s.repos[did].Commit(writes...).Frame(atp.Seq(len(s.frames)+1)))
}

// weighingLead counts the bytes that are proposed and not yet applied.
type weighingLead struct {
	*shortLead
	mu         sync.Mutex
	held, most int
}

func (l *weighingLead) add(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held += bytes
	l.most = max(l.most, l.held)
}

func (l *weighingLead) Propose(repr []byte, applied func()) {
	l.add(len(repr))
	l.shortLead.Propose(repr, func() {
		l.add(-len(repr))
		applied()
	})
}

// lead runs a leader with a slow log for a minute, and then calls fn. It returns the most bytes that waited in the log.
func (s *lone) lead(fn ...func(*Leader)) int {
	ctx, end := context.WithCancel(s.t.Context())
	lead := &weighingLead{shortLead: &shortLead{ctx: ctx, entries: make(chan func(), 10_000), db: s.env.DB}}
	l, err := New(s.env, 0, lead, func() bool { return false })
	require.NoError(s.t, err)
	var running sync.WaitGroup
	running.Go(func() {
		defer close(lead.entries)
		require.NoError(s.t, l.Run())
	})
	running.Go(func() {
		for apply := range lead.entries {
			time.Sleep(50 * time.Millisecond)
			apply()
		}
	})
	time.Sleep(time.Minute)
	for _, fn := range fn {
		fn(l)
	}
	end()
	running.Wait()
	return lead.most
}

func (s *lone) state(did string) actor.State {
	state, err := s.State(did)
	require.NoError(s.t, err)
	return state
}

func (s *lone) requireSound() {
	s.t.Helper()
	for did, repo := range s.repos {
		state := s.state(did)
		require.Empty(s.t, state.Problem)
		require.False(s.t, state.Damaged)
		require.Equal(s.t, repo.Head().Data, state.Root)
		require.NoError(s.t, s.Check(did, &state, func() error { return nil }))
	}
}

func TestDeletesOfLargeRecordsWaitForMemory(t *testing.T) {
	large := verifytest.Encode(map[string]any{"data": make([]byte, 1_000_000)})
	for _, c := range []struct{ repos, records int }{{1, 64}, {16, 4}, {64, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inALoneShard(t, func(t *testing.T, s *lone) {
				var deletes []verifytest.Write
				for i := range c.records {
					deletes = append(deletes, verifytest.Delete(fmt.Sprint("app.test.note/", i)))
					for repo := range c.repos {
						s.commit(verifytest.DID(repo), verifytest.Put(deletes[i].Path, large))
					}
				}
				s.lead()
				for repo := range c.repos {
					s.commit(verifytest.DID(repo), deletes...)
				}
				require.Less(t, s.lead(), 40<<20)
				s.requireSound()
			})
		})
	}
}

const oddPath = "app.test.note/odd"

var (
	oddDID    = verifytest.DID(0)
	someCID   = atp.SumCID(atp.CodecCBOR, nil)
	likeACID  = verifytest.Write{Path: oddPath, Record: someCID[:], Codec: new(byte)}
	codecZero = verifytest.Write{Path: oddPath, Record: atp.Record{0xa0}, Codec: new(byte)}
)

func TestRecordsOfCodecZeroAreKeptAsSigned(t *testing.T) {
	inALoneShard(t, func(t *testing.T, s *lone) {
		s.commit(oddDID, codecZero)
		s.lead()
		s.requireSound()

		s.commit(oddDID, likeACID)
		s.lead()
		s.requireSound()
	})
}

func TestCopiesThatAnEarlierReleaseMisreadHealWithoutTheirHost(t *testing.T) {
	markedBefore := func(s *lone) {
		s.lead(func(l *Leader) {
			require.NoError(s.t, l.each(l.ctx, []string{oddDID}, func(_ int, r *repo) { r.FoundDamaged("misread") }))
		})
		s.lead()
	}
	for name, c := range map[string]struct {
		write verifytest.Write
		then  func(*lone)
	}{
		"marked":             {codecZero, markedBefore},
		"like a CID, marked": {likeACID, markedBefore},
		"like a CID, found now": {likeACID, func(s *lone) {
			s.lead(func(l *Leader) { require.NoError(s.t, l.MarkDamaged(l.ctx, oddDID, s.state(oddDID).Copy, "misread")) })
		}},
		"like a CID, deleted": {likeACID, func(s *lone) {
			s.commit(oddDID, verifytest.Delete(oddPath))
			s.lead()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inALoneShard(t, func(t *testing.T, s *lone) {
				s.commit(oddDID, c.write)
				if s.lead(); len(c.write.Record) == len(someCID) {
					held, err := s.Record(s.state(oddDID).Copy, oddPath, nil)
					require.NoError(t, err)
					w := s.Shard.NewWrites() // Without the escape, it has the bytes of a CID alone.
					w.PutOp(s.state(oddDID).Copy, atp.Op{Action: atp.Create, Path: oddPath, CID: someCID, FirstSeen: held.FirstSeen})
					require.NoError(t, w.CommitLocally(s.env.DB))
				}
				c.then(s)
				s.requireSound()
			})
		})
	}
}
