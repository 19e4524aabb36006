package shard

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// shortLead applies so many entries, and then ends.
type shortLead struct {
	entry.Lead
	ctx     context.Context
	entries chan func()
	db      *pebble.DB
}

func (l *shortLead) Context() context.Context { return l.ctx }
func (l *shortLead) Strained() bool           { return false }

func (*shortLead) Committed() time.Time { return time.Now() }

func (l *shortLead) Propose(repr []byte, applied func()) {
	l.entries <- func() {
		batch := l.db.NewBatch()
		if batch.SetRepr(repr) == nil && batch.Commit(pebble.NoSync) == nil {
			applied()
		}
	}
}

// mute stands for hosts that are never reached, so that only the stream can bring a repo up to date.
type mute struct{ Hosts }

func (mute) Relays() []string                             { return nil }
func (mute) Lead(context.Context, int, hosts.Shard) error { return nil }
func (mute) Found(int, string, bool)                      {}
func (mute) Notify(int, string, hosts.Class)              {}
func (mute) CallsItselfHost(string) bool                  { return false }
func (mute) KnownHost(string) bool                        { return false }
func (mute) Banned(string) bool                           { return false }

func (mute) Describe(context.Context, []string) (map[string]hosts.HostStatus, error) { return nil, nil }

func (mute) BansKnown() <-chan struct{} {
	known := make(chan struct{})
	close(known)
	return known
}

type directory struct {
	Resolver
	repos map[string]*verifytest.Repo
}

func (d directory) Resolve(_ context.Context, did string, _ bool) (identity.Doc, error) {
	return identity.Doc{Key: d.repos[did].Key(), Host: "https://host.test"}, nil
}

// replayed gives out a frame every few milliseconds.
type replayed struct {
	frames [][]byte
	at     atp.Seq
}

func (*replayed) Behind() bool  { return false }
func (*replayed) Current() bool { return true }
func (*replayed) Works() bool   { return true }
func (*replayed) Close()        {}

func (r *replayed) Next(ctx context.Context) (firehose.Batch, error) {
	time.Sleep(3 * time.Millisecond)
	if int(r.at) == len(r.frames) {
		<-ctx.Done()
		return firehose.Batch{}, ctx.Err()
	}
	r.at++
	return firehose.Batch{Frames: []firehose.Frame{{Seq: r.at, Data: r.frames[r.at-1], At: time.Now()}}, Through: r.at}, nil
}

// tally counts ops.
type tally struct{}

func (tally) Apply(_ context.Context, c *app.Change, b *app.Batch) error {
	for range c.Ops {
		b.Add([]byte("ops"), 1)
	}
	return nil
}

func TestLeadersThatEachLoseTheirLastEntriesApplyEveryCommitOnce(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			rng, logger := rand.New(rand.NewPCG(seed, 0)), slog.New(slog.DiscardHandler)
			time.Sleep(30 * 365 * 24 * time.Hour) // No revision is from the future.
			repos := map[string]*verifytest.Repo{}
			var frames [][]byte
			for seq := range atp.Seq(200) {
				did := verifytest.DID(rng.IntN(10))
				if repos[did] == nil {
					repos[did] = verifytest.NewRepo(did)
				}
				frames = append(frames, repos[did].Commit(verifytest.Put(fmt.Sprint("app.test.note/", seq), map[string]any{})).Frame(seq+1))
			}
			db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Logger: logger})
			require.NoError(t, err)
			defer db.Close()
			view := store.View{Reader: db}
			env := &Env{
				DB: db, Shards: 1, Logger: logger, Hosts: mute{}, Resolver: directory{repos: repos},
				Apps: []app.Config{{Name: "tally", App: tally{}}}, Limits: LogLimits{Age: time.Hour, Bytes: 1 << 30},
				Era:     func(int) changelog.Era { return changelog.Era{} },
				Sources: []Source{{Origin: "relay", Subscribe: func(_ int, after atp.Seq, _ firehose.Mark) Tail { return &replayed{frames, after} }}},
			}
			var header store.Header
			leaders := 0
			for ; header.Records < int64(len(frames)); leaders++ {
				require.Less(t, leaders, 200, "only %d commits have applied", header.Records)
				ctx, end := context.WithCancel(t.Context())
				lead := &shortLead{ctx: ctx, entries: make(chan func(), 1000), db: db}
				l, err := New(env, 0, lead, func() bool { return false })
				require.NoError(t, err)
				var running sync.WaitGroup
				running.Go(func() { require.NoError(t, l.Run()) })
				for range 1 + rng.IntN(10) {
					select {
					case apply := <-lead.entries:
						time.Sleep(time.Duration(rng.IntN(50)) * time.Millisecond)
						apply()
					case <-time.After(time.Second):
					}
				}
				end()
				running.Wait()
				header, err = view.Header()
				require.NoError(t, err)
			}
			require.Greater(t, leaders, 2)
			for did, repo := range repos {
				state, err := view.State(did)
				require.NoError(t, err)
				require.Equal(t, repo.Head().Data, state.Root)
				require.NoError(t, view.Check(did, &state, nil))
			}
			var ops int64
			rows := layers.Read([]store.View{view}, 1)
			rows.Counters(layers.Range{}, func(c layers.Counter) bool { ops += c.Value; return true })
			require.NoError(t, rows.Close())
			require.EqualValues(t, len(frames), ops)
		})
	}
}
