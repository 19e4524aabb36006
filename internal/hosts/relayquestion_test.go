package hosts

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQuestionThatWaitsForItsPermitKeepsNoOtherFromTheRelay(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{AllowNet: loopback, Relays: []string{serve(t, http.NotFound)}})
	s := c.nodes[0]
	v, turns, owner := s.views[s.Relays()[0]], s.questionsPerRelay(), &c.shards[c.ShardOf(s.Relays()[0])]
	owner.stop() // So nobody gives permits.
	owner.stop = func() {}

	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range turns * permitsAhead {
		wg.Go(func() { _, _ = s.askInTurn(ctx, v, s.Relays()[0], "did:web:load.test", Backfill) })
	}
	require.Eventually(t, func() bool {
		free := v.next.TryAcquire(1)
		if free {
			v.next.Release(1)
		}
		return !free
	}, patience, time.Millisecond)
	require.True(t, v.questions.TryAcquire(turns))
}
