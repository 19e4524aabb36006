package memory

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const mib = 1 << 20

func TestAFullPoolRefusesLargeClaimsQuicklyAndServesSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ctx := NewPool(8*mib), t.Context()
		first, second := p.Open(), p.Open()
		require.NoError(t, first.Take(ctx, 6*mib))
		began := time.Now()
		require.ErrorIs(t, first.Take(ctx, 1), ErrTooLarge)
		require.ErrorIs(t, second.Take(ctx, mib), ErrBusy)
		require.Equal(t, takePatience, time.Since(began))
		require.NoError(t, second.Take(ctx, smallClaim))

		gone, leave := context.WithCancel(ctx)
		leave()
		require.ErrorIs(t, second.Take(gone, mib), context.Canceled)

		time.AfterFunc(takePatience/2, first.Close)
		require.NoError(t, second.Take(ctx, mib))
		first.Add(-mib)
		second.Keep(2 * mib)
		second.Keep(mib)
		require.Equal(t, PoolStats{Size: 8 * mib, Held: 3*mib + smallClaim, Refused: 2}, p.Stats())
		second.Close()
		require.Zero(t, p.Stats().Held)
	})
}

func TestOnlyStalledClientsAreCutOffAndOnlyForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ctx := NewPool(8*mib), t.Context()
		stalled, reading := p.Open(), p.Open()
		require.NoError(t, stalled.Take(ctx, 3*mib))
		require.NoError(t, reading.Take(ctx, 3*mib))
		stalled.Sending(func() { go stalled.Close() })
		done := reading.Sending(func() { t.Error("a client that reads was cut off") })
		time.Sleep(time.Hour)
		done()
		require.EqualValues(t, 6*mib, p.Stats().Held)

		require.NoError(t, p.Open().Take(ctx, 2*mib))
		require.EqualValues(t, 5*mib, p.Stats().Held)
	})
}

func TestOnlyStrangersAreCutOffForAStranger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(8 << 20)
		var cut []string
		for name, c := range map[string]*Claim{"known": p.Open(), "stranger": p.OpenForStranger()} {
			c.Add(2 << 20)
			c.Sending(func() { cut = append(cut, name) })
		}
		time.Sleep(2 * stalledAfter)
		require.ErrorIs(t, p.OpenForStranger().Take(t.Context(), 1<<20), ErrBusy)
		require.Equal(t, []string{"stranger"}, cut)
		require.NoError(t, p.Open().Take(t.Context(), 1<<20))
	})
}

func TestSmallClaimsHaveTheirQuarterHoweverFarLargeOnesRunOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(8 * mib)
		p.Open().Add(9 * mib)
		for range 2 * mib / smallClaim {
			require.NoError(t, p.Open().Take(t.Context(), smallClaim))
		}
		require.ErrorIs(t, p.Open().Take(t.Context(), 1), ErrBusy)
	})
}

func TestNobodyWaitsBehindACrowdButStrangersAreNoCrowdToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ctx := NewPool(8*mib), t.Context()
		p.Open().Add(8 * mib)
		for _, c := range []struct {
			open func() *Claim
			wait int
		}{{p.OpenForStranger, 2}, {p.Open, 4}} {
			var refused atomic.Int32
			for range 10 {
				go func() {
					if errors.Is(c.open().Take(ctx, mib), ErrBusy) {
						refused.Add(1)
					}
				}()
			}
			synctest.Wait()
			require.EqualValues(t, 10-c.wait, refused.Load())
		}
		time.Sleep(2 * takePatience)
		synctest.Wait()
		require.Zero(t, p.waiting+p.strangersWaiting)
	})
}
