package feed

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// loading is a consumer of one shard, which notes when each change comes, and how many pages the shard makes.
type loading struct {
	*memNode
	rng   *rand.Rand
	repos int
	pages atomic.Int64
	came  sync.Map // by DID, an arrival
	// lag is how long a grant takes to reach the shard, and half as long as a tail takes, in nanoseconds.
	lag atomic.Int64
}

type arrival struct {
	changelog.Part
	at time.Time
}

func (l *loading) ReadChanges(ctx context.Context, shard int, req changelog.Request) (changelog.Page, error) {
	l.pages.Add(1)
	return l.memNode.ReadChanges(ctx, shard, req)
}

func (l *loading) Grant(ctx context.Context, shard int, name string, upTo uint32) (uint64, error) {
	time.Sleep(time.Duration(l.lag.Load()))
	return l.memNode.Grant(ctx, shard, name, upTo)
}

func (l *loading) TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (changelog.Tail, error) {
	time.Sleep(2 * time.Duration(l.lag.Load()))
	return l.memNode.TailChanges(ctx, shard, after, wait)
}

func followLoads(t *testing.T) *loading {
	l := &loading{memNode: newMemNode(t, 1), rng: rand.New(rand.NewPCG(1, 2))}
	sub, err := NewService(l).Open(context.WithoutCancel(t.Context()), Options{Name: "c", Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	var reading sync.WaitGroup
	reading.Go(func() {
		for reader := Read(sub, passOn); ; {
			chunk, _, err := reader.Next(nil)
			if err != nil {
				assert.ErrorIs(t, err, context.Canceled)
				return
			}
			for _, item := range chunk.Value {
				part, err := changelog.DecodePart(item.Data)
				assert.NoError(t, err)
				if before, had := l.came.Swap(part.DID, arrival{part, time.Now()}); had {
					assert.Equal(t, before.(arrival).Rev, part.Since)
				} else {
					assert.Zero(t, part.Since)
				}
			}
		}
	})
	t.Cleanup(func() {
		sub.stop(context.Canceled)
		reading.Wait()
		sub.Close()
	})
	return l
}

// loadFor loads a repo every 10 ms, and returns when each was loaded.
func (l *loading) loadFor(d time.Duration) map[string]time.Time {
	loaded := map[string]time.Time{}
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		l.repos++
		l.write(l.rng, app.Snapshot, didOf(l.repos), 1)
		loaded[didOf(l.repos)] = time.Now()
	}
	return loaded
}

// latest returns a repo's last change, which must have come.
func (l *loading) latest(t *testing.T, did string) arrival {
	a, ok := l.came.Load(did)
	require.True(t, ok, did)
	require.Equal(t, l.of(did).State(did).Rev, a.(arrival).Rev, did)
	return a.(arrival)
}

func TestAFirstLoadsReposShareTheirPages(t *testing.T) {
	testenv.Bubble(t, func(t *testing.T) {
		l := followLoads(t)
		l.loadFor(15 * time.Second)
		before := l.pages.Load()
		time.Sleep(3 * time.Second)
		loaded := l.loadFor(10 * time.Second)
		require.Less(t, int(l.pages.Load()-before), len(loaded)/30)

		time.Sleep(2 * time.Second)
		for did, at := range loaded {
			require.Less(t, l.latest(t, did).at.Sub(at), time.Second)
		}
		l.write(l.rng, app.Commit, "did:web:new.test", 1)
		time.Sleep(time.Millisecond)
		require.Equal(t, app.Commit, l.latest(t, "did:web:new.test").Kind, "repos are granted ahead again")
	})
}

func TestNoCommitWaitsWhileLoadsGather(t *testing.T) {
	testenv.Bubble(t, func(t *testing.T) {
		l := followLoads(t)
		l.loadFor(15 * time.Second)
		for range 20 {
			l.loadFor(70 * time.Millisecond)
			for _, did := range []string{didOf(1), didOf(l.repos)} {
				l.write(l.rng, app.Commit, did, 1)
				time.Sleep(time.Millisecond)
				l.latest(t, did)
			}
		}
	})
}

func TestNewAccountsComeAsCommitsHoweverManyTheyAre(t *testing.T) {
	testenv.Bubble(t, func(t *testing.T) {
		l := followLoads(t)
		time.Sleep(time.Second)
		for i := range 1000 {
			l.write(l.rng, app.Commit, didOf(i), 1)
			time.Sleep(10 * time.Millisecond)
			require.Equal(t, app.Commit, l.latest(t, didOf(i)).Kind)
		}
	})
}

// The last entry before the shard falls quiet is then the grant, whose page says nothing of later loads.
func TestReposThatLoadWhileAGrantIsOnItsWayAllCome(t *testing.T) {
	testenv.Bubble(t, func(t *testing.T) {
		for _, first := range []int{2, 3, 5} {
			for _, later := range []int{3, 6, 9} {
				l := followLoads(t)
				time.Sleep(time.Minute)
				l.lag.Store(int64(100 * time.Millisecond))
				l.loadFor(time.Duration(first) * 10 * time.Millisecond)
				time.Sleep(200 * time.Millisecond)
				l.loadFor(time.Duration(later) * 10 * time.Millisecond)
				time.Sleep(time.Minute)
				l.lag.Store(0)
				time.Sleep(time.Minute)
				for i := range l.repos {
					l.latest(t, didOf(i+1))
				}
			}
		}
	})
}
