package engine

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

func keeping(list ...string) func(*Config) { return func(c *Config) { c.Collections = list } }

func TestAnOrderOutranksThoseThatTheFirstShardLacks(t *testing.T) {
	w := newWorld(t, small(66, 2), quiet)
	w.converge()
	// So a backup has it, if two orders came after it had copied the first shard.
	w.eventually(func() error {
		return w.node.withLeader(t.Context(), 1, func(ctx context.Context, l *shard.Leader) error {
			return l.AdoptCollections(ctx, shard.Collections{Filter: []string{postCollection}, Order: 2})
		})
	})
	require.NoError(t, w.node.SetCollections(t.Context(), []string{likeCollection}))
	w.awaitKept(func(k query.Kept) bool { return k.Changes == 3 && !k.Changing })
	require.EqualValues(t, []string{likeCollection}, w.node.Collections(t.Context()))
}

func TestAStartAfterAPowerCutIsJudgedByWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	chosen := func(c *Config) { c.Chosen, c.WholeNetwork = true, false }
	whole := func(c *Config) { c.Chosen, c.WholeNetwork = false, true }
	neither := func(c *Config) { c.Chosen, c.WholeNetwork = false, false }
	for name, c := range map[string]struct {
		first, last func(*Config)
		change      func(*world)
		refusal     string
	}{
		"a new list": {first: keeping(likeCollection), last: keeping(postCollection), change: func(w *world) {
			w.start()
			require.NoError(w.t, w.node.SetCollections(w.t.Context(), []string{postCollection}))
		}},
		"a wider scope": {first: chosen, last: neither, change: func(w *world) {
			w.start(whole)
			w.awaitScope(store.WholeNetwork)
		}},
		"a new mirror's scope": {first: chosen, last: neither, refusal: settings.ErrChosenMirror.Error()},
		"a new mirror's list":  {first: keeping(likeCollection), last: keeping(postCollection), refusal: "was created for"},
	} {
		t.Run(name, func(t *testing.T) {
			disk := memdisk.New()
			w := newWorld(t, small(67, 2), quiet, oneShard, c.first, func(c *Config) { c.FS = disk })
			w.awaitHeader(0, func(h store.Header) bool { return h.Format != 0 })
			if c.change != nil {
				c.change(w)
			}
			cfg := w.cfg
			cfg.FS = disk.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, w.node.Close())
			c.last(&cfg)
			node, err := Start(t.Context(), cfg)
			if err == nil {
				require.NoError(t, node.Close())
			}
			if c.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.refusal)
			}
		})
	}
}

// onLine calls a function for each line of a log that has some words.
type onLine struct {
	words string
	call  func()
}

func (o onLine) Write(line []byte) (int, error) {
	if strings.Contains(string(line), o.words) {
		o.call()
	}
	return len(line), nil
}

func TestANodeThatMissedAListWaitsForItsPeersToKnowIt(t *testing.T) {
	w := newWorld(t, small(68, 2), quiet, oneShard, keeping(likeCollection))
	nodes := w.trio()
	w.converge()
	away := nodes[2]
	require.NoError(t, away.node.Close())
	require.NoError(t, w.node.SetCollections(t.Context(), []string{postCollection}))
	for _, node := range nodes[:2] {
		require.NoError(t, node.node.Close())
	}

	waiting, waits := context.WithCancel(t.Context())
	defer waits()
	cfg := away.cfg
	cfg.Collections = []string{postCollection}
	cfg.Logger = slog.New(slog.NewTextHandler(onLine{"waiting for the other nodes", waits}, nil))
	var starting sync.WaitGroup
	for _, node := range nodes[:2] {
		starting.Go(func() {
			<-waiting.Done()
			node.start()
		})
	}
	node, err := Start(t.Context(), cfg)
	waits()
	starting.Wait()
	require.NoError(t, err)
	require.NoError(t, node.Close())

	cfg.Collections = []string{"app.test.other"}
	away.start()
	w.awaitBalance()
	require.NoError(t, away.node.Close())
	_, err = Start(t.Context(), cfg)
	require.ErrorContains(t, err, "was created for")
}
