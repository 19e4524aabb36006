package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

func TestACachedStateIsTheLastOneWritten(t *testing.T) {
	const bytes = 4 * rowPageBytes
	rng, c, last := rand.New(rand.NewPCG(1, 2)), NewStateCache(bytes), map[string]actor.State{}
	hits, misses := 0, 0
	for i := range 20_000 {
		did := fmt.Sprint("did:web:", rng.IntN(1000))
		if s, ok := c.Get(did); ok {
			require.True(t, s == last[did])
			hits++
		} else if last[did].ID != 0 {
			misses++
		}
		s := actor.State{ID: uint32(i + 1), Commit: strings.Repeat("c", rng.IntN(600))}
		if i%5000 == 0 {
			s.Commit = strings.Repeat("c", 2*rowPageBytes)
		}
		last[did] = s
		c.Put(did, Shard(0).NewWrites().PutState(did, &actor.State{}, &s))
		kept, ok := c.Get(did)
		require.True(t, ok && kept == s)
		require.LessOrEqual(t, len(c.young.pages)+len(c.old.pages), bytes/rowPageBytes)
	}
	require.Greater(t, min(hits, misses), 1000)
}

func TestOnlyTheStatesOfActiveReposStayCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewStateCache(1 << 30)
		c.Put("did:web:idle", encodeState(&actor.State{}))
		for range 2 {
			c.Put("did:web:active", encodeState(&actor.State{}))
			time.Sleep(rowGenerationLasts)
			c.Expire()
		}
		_, idle := c.Get("did:web:idle")
		_, active := c.Get("did:web:active")
		require.Equal(t, [2]bool{false, true}, [2]bool{idle, active})
	})
}

func TestFillingTheCacheNeverHidesALaterWrite(t *testing.T) {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Cache: pebbledb.NewCache(1 << 20), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	const did = "did:web:stored"
	stored, later := encodeState(&actor.State{ID: 1}), encodeState(&actor.State{ID: 2})
	require.NoError(t, db.Set(Shard(0).Key(kv.TagState).Str(did), stored, pebble.NoSync))
	for name, c := range map[string]struct {
		meanwhile func(*StateCache) (current bool)
		want      uint32 // 0 for none
	}{
		"nothing happens":      {func(*StateCache) bool { return true }, 1},
		"a write is under way": {func(*StateCache) bool { return false }, 0},
		"a write comes":        {func(c *StateCache) bool { c.Put(did, later); return true }, 2},
		"it grows old":         {func(c *StateCache) bool { c.Put(did, later); c.ageLocked(); return true }, 2},
		"it is dropped":        {func(c *StateCache) bool { c.Put(did, later); c.ageLocked(); c.ageLocked(); return true }, 0},
	} {
		cache := NewStateCache(1 << 20)
		require.NoError(t, cache.Fill(View{Reader: db}, []string{did, "did:web:absent"}, func(d string) bool { return d != did || c.meanwhile(cache) }))
		s, _ := cache.Get(did)
		_, invented := cache.Get("did:web:absent")
		require.Equal(t, c.want, s.ID, name)
		require.False(t, invented, name)
	}
}
