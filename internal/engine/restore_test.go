package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/store"
)

// restoreToThree restores w's backup to three nodes, of which it starts two. It returns how their starts ended.
func (w *world) restoreToThree(list query.Exclusions, waiting func(*Config)) (nodes [2]*Node, errs [2]error) {
	ctx := w.t.Context()
	var file bytes.Buffer
	require.NoError(w.t, w.node.Backups().Write(ctx, &file, nil))
	join := []string{freeAddress(w.t), freeAddress(w.t), freeAddress(w.t)}
	config := func(i int) Config {
		cfg := w.cfg
		cfg.Dir, cfg.PeerListen, cfg.Join, cfg.Secret = w.t.TempDir(), join[i], join, "a secret for tests only"
		return cfg
	}
	var wg sync.WaitGroup
	for i := range nodes {
		cfg := config(i)
		waiting(&cfg)
		wg.Go(func() { nodes[i], errs[i] = Start(ctx, cfg) })
	}
	last := config(2)
	last.Restore, last.Exclusions = &file, list
	err := Restore(ctx, last)
	if err == nil {
		wg.Wait()
	}
	w.t.Cleanup(func() {
		wg.Wait()
		for _, node := range nodes {
			if node != nil {
				assert.NoError(w.t, node.Close())
			}
		}
	})
	require.NoError(w.t, err)
	return nodes, errs
}

func TestNodesThatWaitForARestoreAreHeldToItsScopeAndCollections(t *testing.T) {
	w := newWorld(t, small(16, 3), quiet, func(c *Config) { c.Chosen, c.Collections = true, []string{"app.bsky.feed.post"} })
	w.awaitScope(store.ChosenRepos)
	_, errs := w.restoreToThree(query.Exclusions{}, func(c *Config) { c.Chosen, c.Collections = false, []string{"*"} })
	for _, err := range errs {
		require.ErrorIs(t, err, settings.ErrChosenMirror)
		require.ErrorContains(t, err, "was created for the collections")
	}
}

func TestNoNodeServesWhatARestoresListRulesOut(t *testing.T) {
	w := newWorld(t, small(17, 3), quiet)
	w.converge()
	did := w.net.Repo(0).DID()
	nodes, errs := w.restoreToThree(query.Exclusions{Erased: []string{did}}, func(*Config) {})
	for i, node := range nodes {
		require.NoError(t, errs[i])
		info, err := node.Repo(t.Context(), did)
		require.NoError(t, err)
		require.Equal(t, actor.Erased, info.Status)
		require.NoFileExists(t, filepath.Join(node.cfg.Dir, settings.LeftListFile))
	}
}

func TestANodeThatJoinsARestoredMirrorWaitsForItsList(t *testing.T) {
	w := newWorld(t, small(21, 3), quiet)
	w.converge()
	ctx, did := t.Context(), w.net.Repo(0).DID()
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file, Exclusions: query.Exclusions{Blocked: []string{did}}}
	require.NoError(t, Restore(ctx, restored))

	first, late := w.cfg, w.cfg
	first.Dir, first.PeerListen, first.Secret = restored.Dir, freeAddress(t), "a secret for tests only"
	late.Dir, late.PeerListen, late.Secret, late.Join = t.TempDir(), freeAddress(t), first.Secret, []string{first.PeerListen}
	joined, served := make(chan struct{}), make(chan struct{})
	first.AroundLists = func(_ *Node, take func() error) error {
		select {
		case <-joined:
		case <-served: // Its start has failed.
		}
		select {
		case <-served:
		case <-time.After(time.Second): // It waits, as it should.
		}
		return take()
	}
	late.AroundLists = func(n *Node, take func() error) error {
		close(joined)
		if err := take(); err != nil {
			return err
		}
		info, err := n.Repo(ctx, did)
		assert.Equal(t, actor.Blocked, info.Status)
		return err
	}
	var nodes [2]*Node
	var errs [2]error
	var wg sync.WaitGroup
	wg.Go(func() { nodes[0], errs[0] = Start(ctx, first) })
	nodes[1], errs[1] = Start(ctx, late)
	close(served)
	wg.Wait()
	for i, node := range nodes {
		if assert.NoError(t, errs[i]) {
			assert.NoError(t, node.Close())
		}
	}
}

func TestANodeThatStartsLateDoesNotTakeTheRestoresListAgain(t *testing.T) {
	w := newWorld(t, small(20, 3), quiet)
	ctx, list := t.Context(), query.Exclusions{Blocked: []string{w.net.Repo(0).DID()}}
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file, Exclusions: list}
	require.NoError(t, Restore(ctx, restored))
	path := filepath.Join(restored.Dir, settings.LeftListFile)
	left, err := os.ReadFile(path)
	require.NoError(t, err)
	own := query.Exclusions{Blocked: []string{w.net.Repo(1).DID()}}
	w.start(func(c *Config) { c.Dir, c.Exclusions = restored.Dir, own })
	require.NoError(t, w.node.Unhide(ctx, list.Blocked))

	require.NoError(t, os.WriteFile(path, left, 0o600))
	w.start()
	page, err := w.node.Exclusions(ctx, "", 10)
	require.NoError(t, err)
	require.Equal(t, own, page.Exclusions)
}
