package engine

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// rewrite stops the node and changes what its shards hold, as another version might have left it.
func (w *world) rewrite(change func(store.View, *store.Header, *store.Writes)) {
	w.t.Helper()
	shards := w.node.Shards()
	w.closeSettled()
	db, err := pebbledb.Open(pebbledb.Options{Dir: w.cfg.Dir + "/data", Cache: pebbledb.NewCache(1 << 20), Logger: w.cfg.Logger})
	require.NoError(w.t, err)
	for s := range store.Shard(shards) {
		v, writes := store.View{Shard: s, Reader: db}, s.NewWrites()
		header, err := v.Header()
		require.NoError(w.t, err)
		change(v, &header, writes)
		writes.PutHeader(&header)
		batch := db.NewBatch()
		require.NoError(w.t, batch.SetRepr(writes.Repr()))
		require.NoError(w.t, batch.Commit(pebble.NoSync))
	}
	require.NoError(w.t, db.Flush())
	require.NoError(w.t, db.Close())
}

func (w *world) awaitScope(want store.Scope) {
	w.eventually(func() error {
		for s := range w.node.Shards() {
			if h, err := w.node.local(s).Header(); err != nil || h.Scope != want {
				return fmt.Errorf("shard %d has scope %d: %w", s, h.Scope, err)
			}
		}
		return nil
	})
}

func (w *world) refusesToStart(want error) {
	w.t.Helper()
	require.NoError(w.t, w.node.Close())
	cfg := w.cfg
	cfg.Chosen, cfg.WholeNetwork, cfg.DIDs = false, false, nil
	_, err := Start(w.t.Context(), cfg)
	require.ErrorIs(w.t, err, want)
}

func TestAChosenMirrorWidensOnlyWhenAsked(t *testing.T) {
	w := newWorld(t, small(41, 10), func(c *Config) { c.Chosen = true })
	require.NoError(t, w.node.Track(t.Context(), []string{w.net.Repo(0).DID()}))
	w.converge(w.net.Repo(0))
	w.awaitScope(store.ChosenRepos)
	w.refusesToStart(settings.ErrChosenMirror)

	asFormat1 := func(_ store.View, h *store.Header, _ *store.Writes) {
		if h.Scope == store.ChosenRepos {
			h.Directory = "" // It did not follow the export then.
		}
		h.Format, h.Scope = 1, 0
	}
	w.rewrite(asFormat1)
	w.refusesToStart(settings.ErrUnknownScope)
	require.EqualValues(t, 1, w.net.Stats().Exports)

	w.start(func(c *Config) { c.Chosen, c.WholeNetwork = false, true })
	w.converge()
	w.awaitScope(store.WholeNetwork)
	w.eventually(func() error {
		if h, err := w.node.local(0).Header(); !h.DirectoryRead {
			return fmt.Errorf("the directory is unread: %w", err)
		}
		return nil
	})
	w.start(func(c *Config) { c.WholeNetwork = false })
	w.rewrite(asFormat1)
	w.start()
	w.awaitScope(store.WholeNetwork)
}

func freeAddress(t *testing.T) string {
	return fmt.Sprint("127.0.0.1:", testenv.FreePorts(t, 1))
}

// joinable makes a world's node a cluster of one.
func joinable(t *testing.T) func(*Config) {
	return func(c *Config) {
		c.PeerListen, c.Secret = freeAddress(t), strings.Repeat("s", 16)
		c.Join = []string{c.PeerListen}
	}
}

// newcomer describes a node that would join such a world.
func (w *world) newcomer() Config {
	cfg := w.cfg
	cfg.Dir, cfg.PeerListen = w.t.TempDir(), freeAddress(w.t)
	return cfg
}

func TestANodeWithoutTheSettingCannotWidenItsCluster(t *testing.T) {
	w := newWorld(t, small(42, 10), joinable(t), func(c *Config) { c.Chosen = true })
	w.awaitScope(store.ChosenRepos)
	second := w.newcomer()
	second.Chosen = false
	_, err := Start(t.Context(), second)
	require.ErrorIs(t, err, settings.ErrChosenMirror)
	require.Zero(t, w.net.Stats().Exports)
}

func TestANodeThatJoinsIsHeldToTheMirrorsCollections(t *testing.T) {
	w := newWorld(t, small(44, 3), joinable(t), func(c *Config) { c.Collections = []string{"app.bsky.feed.post"} })
	w.awaitScope(store.WholeNetwork)
	second := w.newcomer()
	second.Collections = []string{"*"}
	_, err := Start(t.Context(), second)
	require.ErrorContains(t, err, `was created for the collections "app.bsky.feed.post", not "*"`)
}

func TestAPartialMirrorCountsAndAnswersOnlyForWhatItKeeps(t *testing.T) {
	const posts, likes = "app.bsky.feed.post", "app.bsky.feed.like"
	network := small(43, 12)
	network.Traffic = traffic(300, time.Second)
	w := newWorld(t, network, func(c *Config) { c.Collections = []string{posts} })
	w.converge()
	require.NoError(t, w.net.Play(t.Context()))
	w.converge()
	counted := func() error {
		var total int64
		for _, repo := range w.repos() {
			info, err := w.node.Repo(t.Context(), repo.DID())
			require.NoError(t, err)
			var want int64
			for path := range truth(t, repo, info.Rev) {
				if strings.HasPrefix(path, posts+"/") {
					want++
				}
			}
			if total += want; info.Records != want {
				return fmt.Errorf("%s counts %d records, and has %d", repo.DID(), info.Records, want)
			}
		}
		progress, err := w.node.Progress(t.Context())
		require.Equal(t, total, progress.Records)
		return err
	}
	require.NoError(t, counted())

	did := w.net.Repo(0).DID()
	_, err := w.node.Record(t.Context(), query.RecordRef{DID: did, Path: likes + "/3jzfcijpj2z2a"})
	require.ErrorIs(t, err, query.ErrNotKept)
	_, err = w.node.Records(t.Context(), []query.RecordRef{{DID: did, Path: posts + "/3jzfcijpj2z2a"}, {DID: did, Path: likes + "/3jzfcijpj2z2a"}})
	require.ErrorIs(t, err, query.ErrNotKept)
	_, err = w.node.ListRecords(t.Context(), did, likes, "", 10, false)
	require.ErrorIs(t, err, query.ErrNotKept)

	// Format 1 had no such count.
	w.rewrite(func(v store.View, h *store.Header, writes *store.Writes) {
		h.Counted, h.Unkept = false, 0
		require.NoError(t, v.States("", func(did string, s *actor.State) bool {
			old := *s
			s.Counted, s.Unkept = false, 0
			writes.PutState(did, &old, s)
			return true
		}))
	})
	w.start()
	w.eventually(counted)
}

// closeSettled stops the node with every entry of its log applied, so that no replay undoes an edit of its store.
// A shard that lacks its app writes nothing of its own accord. An empty one does, so it may take several tries.
func (w *world) closeSettled() {
	w.t.Helper()
	apps := w.cfg.Apps
	w.eventually(func() error {
		w.start(versions())
		_, err := w.node.calls.promote.CallAll(w.t.Context(), query.AppRef{})
		require.NoError(w.t, errors.Join(err, w.node.Close()))
		log, err := raftlog.Open(raftlog.Options{FS: vfs.Default, Dir: filepath.Join(w.cfg.Dir, "raft"), SegmentBytes: 64 << 20})
		require.NoError(w.t, err)
		defer log.Close()
		for s := range uint16(w.node.Shards()) {
			status, _ := w.node.cluster.Replicas().Status(s)
			if _, _, last := log.Group(s).State(); last.Index != status.Applied {
				return fmt.Errorf("shard %d has applied %d entries of %d", s, status.Applied, last.Index)
			}
		}
		return nil
	})
	w.cfg.Apps = apps
}

func TestOneNodeCannotChangeItsClustersScope(t *testing.T) {
	t.Parallel()
	for _, chosen := range []bool{false, true} {
		t.Run(fmt.Sprint("chosen ", chosen), func(t *testing.T) {
			w := newWorld(t, small(45, 3), quiet, func(c *Config) { c.Chosen = chosen })
			member := w.grow(3)[1]
			require.NoError(t, member.node.Close())
			for _, cfg := range []Config{member.cfg, w.newcomer()} {
				cfg.Chosen, cfg.WholeNetwork = !chosen, chosen
				stray, err := Start(t.Context(), cfg)
				if err == nil {
					require.NoError(t, stray.Close())
				}
				require.ErrorIs(t, err, settings.ErrMixedScope)
			}
		})
	}
}

func TestARestartUndoesNoUntrack(t *testing.T) {
	w := newWorld(t, small(46, 2), quiet, func(c *Config) { c.Chosen, c.Shards = true, 1 })
	out, added := w.net.Repo(0), w.net.Repo(1)
	w.start(func(c *Config) { c.DIDs = []string{out.DID()} })
	w.converge(out)
	require.NoError(t, w.node.Untrack(t.Context(), []string{out.DID()}))
	w.start(func(c *Config) { c.DIDs = append(c.DIDs, added.DID()) })
	w.converge(added)
	require.Equal(t, actor.Untracked, w.storedState(out.DID()).Status)
	require.NoError(t, w.node.Track(t.Context(), []string{out.DID()}))
	w.converge()
}

func TestANodeThatMissedAChangeOfScopeDoesNotUndoIt(t *testing.T) {
	w := newWorld(t, small(47, 3), quiet, func(c *Config) { c.Chosen = true })
	nodes := w.grow(3)
	nodes[2].awaitScope(store.ChosenRepos)
	for _, node := range nodes {
		require.NoError(t, node.node.Close())
	}
	var starting sync.WaitGroup
	for _, node := range nodes[:2] {
		starting.Go(func() { node.start(func(c *Config) { c.Chosen, c.WholeNetwork = false, true }) })
	}
	starting.Wait()
	w.eventually(func() error { // All have restarted, so the shards would wait for the third.
		for _, node := range nodes[:2] {
			node.node.cluster.Replicas().TrustDisk()
		}
		return w.node.Ready()
	})
	w.awaitScope(store.WholeNetwork)
	late, err := Start(t.Context(), nodes[2].cfg)
	if err == nil {
		nodes[2].node = late
		w.eventually(func() error { err = late.cluster.Err(); return unless(err != nil, "it runs on") })
	}
	require.ErrorIs(t, err, settings.ErrMixedScope)
	w.awaitScope(store.WholeNetwork)
}

func TestAnUntrackOfADIDThatIsNotHeldYetKeepsItOut(t *testing.T) {
	w := newWorld(t, small(48, 2), quiet, func(c *Config) { c.Chosen, c.Shards = true, 1 })
	out, added := w.net.Repo(0), w.net.Repo(1)
	require.NoError(t, w.node.Untrack(t.Context(), []string{out.DID()}))
	page, err := w.node.Exclusions(t.Context(), "", 10)
	require.NoError(t, err)
	require.Equal(t, []string{out.DID()}, page.Untracked)
	w.start(func(c *Config) { c.DIDs = []string{out.DID(), added.DID()} })
	w.converge(added)
	require.Equal(t, actor.Untracked, w.storedState(out.DID()).Status)
	require.NoError(t, w.node.Track(t.Context(), []string{out.DID()}))
	w.converge()
}
