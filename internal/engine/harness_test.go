package engine

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

// ledger is an app that uses every part of a Batch, and fails on any change that
// does not follow from the ones it has been given.
func ledger(_ context.Context, c *app.Change, b *app.Batch) error {
	if held := string(b.Get([]byte("rev"))); held != c.Since.String() && c.Kind != app.Status {
		b.Add([]byte("broken"), 1)
	}
	if c.Kind == app.Purge {
		b.Delete([]byte("rev"))
	} else if c.Kind != app.Status {
		b.Put([]byte("rev"), []byte(c.Rev.String()))
	}
	for op := range c.Ops {
		key := []byte(op.Path)
		if op.Old != nil {
			if atp.SumCID(atp.CodecCBOR, op.Old) != op.Prev && !op.Old.StandsFor(op.Prev) || string(b.Get(key)) != string(op.FirstSeen.Append(op.Prev[:])) {
				b.Add([]byte("broken"), 1)
			}
			b.Add([]byte(op.Collection()), -1)
			b.Delete(key)
			b.Unindex([]byte(c.DID + " " + op.Path))
		}
		if op.Record != nil {
			b.Add([]byte(op.Collection()), 1)
			b.Put(key, op.FirstSeen.Append(op.CID[:]))
			b.Index([]byte(c.DID+" "+op.Path), op.CID[:])
		}
	}
	return nil
}

type world struct {
	t    *testing.T
	net  *sim.Network
	cfg  Config
	node *Node
}

func newWorld(t *testing.T, network sim.Config, configure ...func(*Config)) *world {
	t.Helper()
	t.Parallel()
	net, err := sim.Start(t.Context(), network)
	require.NoError(t, err)
	t.Cleanup(net.Close)
	w := &world{t: t, net: net, cfg: Config{
		Dir: t.TempDir(), Relays: []string{net.RelayURL()}, PLC: net.DirectoryURL(), Shards: 4, CacheBytes: 8 << 20, FitnessSlack: time.Minute,
		AllowNet: []netip.Prefix{netip.MustParsePrefix(net.AllowNet())},
		Apps:     []app.Config{{Name: "ledger", Version: 1, App: app.Func(ledger)}},
		Logger:   slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	}}
	w.start(configure...)
	t.Cleanup(func() { require.NoError(t, w.node.Close()) })
	return w
}

// runHeavy is t.Run for cases that would starve each other under the race detector. With -short it runs them in turn.
func runHeavy(t *testing.T, name string, test func(*testing.T)) {
	if !testing.Short() {
		t.Run(name, test)
		return
	}
	t.Run(name, func(t *testing.T) { t.Run("alone", test) })
}

func (w *world) start(configure ...func(*Config)) {
	w.t.Helper()
	if w.node != nil {
		require.NoError(w.t, w.node.Close())
	}
	for _, fn := range configure {
		fn(&w.cfg)
	}
	node, err := Start(w.t.Context(), w.cfg)
	require.NoError(w.t, err)
	w.node = node
}

// eventually waits for check to pass. The limit only ends a test that has failed.
func (w *world) eventually(check func() error) {
	w.t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := check(); err != nil; err = check() {
		require.True(w.t, time.Now().Before(deadline), "never held: %v", err)
		time.Sleep(50 * time.Millisecond)
	}
}

func (w *world) repos() (repos []sim.Repo) {
	for i := range w.net.NumRepos() {
		repos = append(repos, w.net.Repo(i))
	}
	return repos
}

// converge waits until the mirror has each repo at its host's revision and status.
func (w *world) converge(repos ...sim.Repo) {
	w.t.Helper()
	if len(repos) == 0 {
		repos = w.repos()
	}
	for _, repo := range repos {
		w.eventually(func() error {
			info, err := w.node.Repo(w.t.Context(), repo.DID())
			want := repo.State()
			active := want.Status == sim.StatusActive
			if err == nil && (info.Active != active || active && info.Rev != atp.Rev(want.Rev) || want.Status == sim.StatusDeleted && info.Loaded) {
				err = fmt.Errorf("have %+v, want %+v", info, want)
			}
			return err
		})
	}
}

// truth returns a repo's paths and CIDs at a revision.
func truth(t *testing.T, repo sim.Repo, rev atp.Rev) map[string]string {
	records, ok := repo.Records(sim.Rev(rev))
	require.True(t, ok, "%s never had revision %s", repo.DID(), rev)
	want := map[string]string{}
	for r := range records {
		want[string(r.Path)] = r.CID.String()
	}
	return want
}

// indexed returns the same of the ledger's index.
func (w *world) indexed(did string) map[string]string {
	have := map[string]string{}
	for rg := (query.Range{Prefix: []byte(did + " "), Limit: 1000}); ; {
		page, err := w.node.Reader("ledger").Scan(w.t.Context(), rg)
		require.NoError(w.t, err)
		for _, e := range page {
			require.Equal(w.t, did, e.DID)
			have[string(e.Key[len(did)+1:])], rg.After = atp.CID(e.Value).String(), e.Cursor
		}
		if len(page) < rg.Limit {
			return have
		}
	}
}

// audit compares the ledger with the truth at the revisions that the mirror holds.
func (w *world) audit() {
	w.t.Helper()
	ctx := w.t.Context()
	counts := map[string]int64{"broken": 0}
	var records int64
	for _, repo := range w.repos() {
		info, err := w.node.Repo(ctx, repo.DID())
		require.NoError(w.t, err)
		want := map[string]string{}
		if info.Loaded {
			want = truth(w.t, repo, info.Rev)
		}
		require.EqualValues(w.t, len(want), info.Records, repo.DID())
		for path := range want {
			collection, _ := atp.SplitPath(path)
			counts[collection]++
		}
		if records += info.Records; !info.Active {
			clear(want)
		}
		require.Equal(w.t, want, w.indexed(repo.DID()), repo.DID())
	}
	for key, want := range counts {
		sums, err := w.node.Reader("ledger").Sum(ctx, [][]byte{[]byte(key)})
		require.NoError(w.t, err)
		require.Equal(w.t, want, sums[0], key)
	}
	progress, err := w.node.Progress(ctx)
	require.NoError(w.t, err)
	require.Equal(w.t, records, progress.Records)
}

func traffic(rate float64, d time.Duration) []sim.Phase {
	return []sim.Phase{{Rate: rate, For: sim.Duration(d)}}
}

func small(seed uint64, repos int) sim.Config {
	return sim.Config{Seed: seed, Repos: sim.ReposConfig{Count: repos, MaxRecords: 300, Active: min(repos, 20)}}
}
