package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/syncx"
)

func TestReadsWaitThroughAFailoverButNotForAStoppedShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 15 * time.Second
		var back time.Time
		g := &gate{places: 1, led: func(s int) bool { return s != 0 }, reach: func(ctx context.Context, _ int) error {
			syncx.Sleep(ctx, time.Until(back))
			return ctx.Err()
		}}
		read := func(shard int, patience time.Duration) (time.Duration, error) {
			ctx, cancel := context.WithTimeout(memory.WithClaim(t.Context(), memory.NewPool(1<<20).Open()), patience)
			defer cancel()
			began := time.Now()
			err := g.await(ctx, oneShard(shard))
			return time.Since(began), err
		}
		requireFailover := func() {
			back = time.Now().Add(timeout - time.Second)
			_, err := read(0, timeout)
			require.NoError(t, err)
		}
		requireStop := func() {
			back = time.Now().Add(time.Hour)
			for range 11 {
				_, err := read(0, time.Second)
				require.Error(t, err)
			}
			took, err := read(0, timeout)
			require.ErrorContains(t, err, "shard 0")
			require.Equal(t, stoppedPatience, took)
			took, err = read(1, timeout)
			require.NoError(t, err)
			require.Zero(t, took)
		}
		requireFailover()
		requireStop()
		back = time.Now() // Nothing tells this node.
		_, err := read(0, timeout)
		require.NoError(t, err)
		requireFailover()
		requireStop()
		time.Sleep(time.Minute) // It comes back and fails again while nobody reads.
		requireFailover()
	})
}

func TestFewReadsWaitForAShardThatHasJustStopped(t *testing.T) {
	for name, noticed := range map[string]bool{"unnoticed": false, "noticed": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const places, timeout = 10, 15 * time.Second
				g := &gate{places: places, led: func(s int) bool { return s != 0 || !noticed }, reach: func(ctx context.Context, s int) error {
					if s == 0 {
						<-ctx.Done()
					}
					return ctx.Err()
				}}
				read := func(s int) error {
					ctx, cancel := context.WithTimeout(memory.WithClaim(t.Context(), memory.NewPool(1<<20).Open()), timeout)
					defer cancel()
					if err := g.await(ctx, oneShard(s)); err != nil {
						return err
					}
					_, err := watched(ctx, g, oneShard(s), func(ctx context.Context) (none, error) {
						syncx.Sleep(ctx, timeout/3)
						return none{}, g.reach(ctx, s)
					})
					return err
				}
				const reads = 100
				failed := make(chan error, reads)
				for range reads {
					go func() { failed <- read(0) }()
				}
				time.Sleep(2 * stoppedPatience)
				synctest.Wait()
				require.Len(t, failed, reads-places)
				require.ErrorContains(t, <-failed, "shard 0 has no leader")
				require.NoError(t, read(1), "a slow read of a healthy shard")
				time.Sleep(timeout)
				require.Zero(t, g.late.Load())
			})
		})
	}
}

func TestDownloadsFromAShardThatHasJustStoppedLeaveMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downloads = 100
		pool := memory.NewPool(downloads / 2 * downloadBytes)
		g := &gate{places: downloads, led: func(int) bool { return true }, reach: func(ctx context.Context, s int) error {
			if s == 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		download := func(s int) error {
			claim := pool.Open()
			defer claim.Close()
			ctx := memory.WithClaim(t.Context(), claim)
			if err := g.reserve(ctx, downloadBytes, oneShard(s)); err != nil {
				return err
			}
			_, err := watched(ctx, g, oneShard(s), func(ctx context.Context) (none, error) { return none{}, g.reach(ctx, s) })
			return err
		}
		for range downloads {
			go func() { _ = download(0) }()
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, download(1))
	})
}
