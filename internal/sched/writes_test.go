package sched

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLoadsPutLessIntoALogWhoseSyncsHaveSlowed(t *testing.T) {
	onNode(t, true, func(n *node) {
		fitsAfter := func(sync time.Duration, c Class) (parts int) {
			for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(sync) {
				n.Synced(sync)
			}
			ctx, cancel := context.WithTimeout(n.For(n.ctx, c), time.Second)
			defer cancel()
			for ; ; parts++ {
				release, err := Propose(ctx, func() string { return "" }, 0, 64<<10)
				if err != nil {
					return parts
				}
				defer release()
			}
		}
		usual := fitsAfter(30*time.Millisecond, Load) // A disk that is always slow is no reason.
		require.Equal(n.t, 81, usual)
		require.Equal(n.t, usual/8, fitsAfter(100*time.Millisecond, Load))
		require.Equal(n.t, usual, fitsAfter(100*time.Millisecond, Repair))
		require.Equal(n.t, usual, fitsAfter(30*time.Millisecond, Load))
	})
}

// mostOnItsWay has 200 files send a piece each.
func (n *node) mostOnItsWay(piece int64) (most int64) {
	var mu sync.Mutex
	var files sync.WaitGroup
	var sent, arrived int64
	for range 200 {
		files.Go(func() {
			next := int64(5)
			assert.NoError(n.t, n.WriteBack(next, piece, func(from, bytes int64) error {
				assert.Equal(n.t, next, from)
				mu.Lock()
				next, sent, most = next+bytes, sent+bytes, max(most, sent+bytes-arrived)
				mu.Unlock()
				time.Sleep(time.Millisecond)
				mu.Lock()
				defer mu.Unlock()
				arrived += bytes
				return nil
			}))
		})
	}
	files.Wait()
	require.Equal(n.t, 200*piece, arrived)
	return most
}

func TestLessIsOnItsWayToTheDiskWhileSyncsAreSlow(t *testing.T) {
	onNode(t, true, func(n *node) {
		for _, c := range []struct {
			sync, lasts time.Duration
			room        int64
		}{
			{time.Millisecond, period, 2 << 20},
			{50 * time.Millisecond, period, 1344 << 10}, // One slow sync counts,
			{50 * time.Millisecond, 5 * period, 256 << 10},
			{time.Millisecond, time.Second, 320 << 10}, // and the room comes back slowly.
			{time.Millisecond, 9 * time.Second, 2 << 20},
		} {
			for began := time.Now(); time.Since(began) < c.lasts; time.Sleep(period) {
				n.Synced(c.sync)
			}
			require.Equal(n.t, max(c.room/PieceBytes*PieceBytes, min(c.room, PieceBytes)), n.mostOnItsWay(PieceBytes))
			require.Equal(n.t, c.room, n.mostOnItsWay(leastPieceBytes), "small pieces go side by side")
			require.Equal(n.t, c.room/leastPieceBytes, n.mostOnItsWay(1))
		}
	})
}

func TestTheDiskLeavesRoomForCommitsThatComeSecondsApart(t *testing.T) {
	onNode(t, false, func(n *node) {
		require.EqualValues(n.t, diskBytes, n.mostOnItsWay(PieceBytes))
		n.Arrived("relay", 0, true)
		time.Sleep(10 * quietAfter)
		require.EqualValues(n.t, liveBytes, n.mostOnItsWay(PieceBytes))
		time.Sleep(nextCommitWithin)
		require.EqualValues(n.t, diskBytes, n.mostOnItsWay(PieceBytes))
	})
}
