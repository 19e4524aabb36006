package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
)

func TestACachedStateIsTheLastOneWritten(t *testing.T) {
	const bytes = 4 * statePageBytes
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
			s.Commit = strings.Repeat("c", 2*statePageBytes)
		}
		last[did] = s
		c.Put(did, Shard(0).NewWrites().PutState(did, &actor.State{}, &s))
		kept, ok := c.Get(did)
		require.True(t, ok && kept == s)
		require.LessOrEqual(t, len(c.young.pages)+len(c.old.pages), bytes/statePageBytes)
	}
	require.Greater(t, min(hits, misses), 1000)
}

func TestOnlyTheStatesOfActiveReposStayCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewStateCache(1 << 30)
		c.Put("did:web:idle", encodeState(&actor.State{}))
		for range 2 {
			c.Put("did:web:active", encodeState(&actor.State{}))
			time.Sleep(stateGenerationLasts)
			c.Expire()
		}
		_, idle := c.Get("did:web:idle")
		_, active := c.Get("did:web:active")
		require.Equal(t, [2]bool{false, true}, [2]bool{idle, active})
	})
}
