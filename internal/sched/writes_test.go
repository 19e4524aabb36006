package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func noStrain() string { return "" }

// partsThatFit counts how many of 64 KB may be in the log at once.
func (n *node) partsThatFit() (parts int) {
	ctx, cancel := context.WithTimeout(n.For(n.ctx, Load), time.Second)
	defer cancel()
	for ; ; parts++ {
		release, err := Propose(ctx, noStrain, 0, 64<<10)
		if err != nil {
			return parts
		}
		defer release()
	}
}

func TestLessGoesIntoTheLogWhileFlushesLag(t *testing.T) {
	onNode(t, true, func(n *node) {
		require.Equal(n.t, 81, n.partsThatFit())
		n.FlushesLag(true)
		require.Equal(n.t, 20, n.partsThatFit())
		n.FlushesLag(false)
		require.Equal(n.t, 81, n.partsThatFit(), "the room is back at once")
	})
	onNode(t, false, func(n *node) { require.Equal(n.t, 244, n.partsThatFit()) })
}

// entryTime is how long a part stays in the log.
const entryTime = 50 * time.Millisecond

// keepProposing has 200 tasks put parts of 1 MB into the log, and counts those.
func (n *node) keepProposing(c Class, hurried bool) (parts *atomic.Int64) {
	parts = new(atomic.Int64)
	for range 200 {
		ctx := n.For(n.ctx, c)
		n.running.Go(func() {
			for ctx.Err() == nil {
				if release, err := Propose(ctx, noStrain, 0, 1<<20); err == nil {
					time.Sleep(entryTime)
					release()
					parts.Add(1)
				}
			}
		})
		if hurried {
			Hurry(ctx)
		}
	}
	return parts
}

func TestARepairWaitsForOneEntryHoweverManyLoadsDo(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.keepProposing(Load, false)
		n.keepProposing(Load, true)
		for range 10 {
			time.Sleep(time.Second + time.Millisecond)
			began := time.Now()
			release, err := Propose(n.For(n.ctx, Repair), noStrain, 10, 1<<10)
			require.NoError(n.t, err)
			release()
			require.LessOrEqual(n.t, time.Since(began), entryTime)
		}
	})
}

func TestTheClassesShareTheLogByTheirWeights(t *testing.T) {
	onNode(t, true, func(n *node) {
		repairs, hurried, loads, upkeep := n.keepProposing(Repair, false), n.keepProposing(Load, true), n.keepProposing(Load, false), n.keepProposing(Upkeep, false)
		time.Sleep(time.Minute)
		unit := float64(upkeep.Load()) / shares[Upkeep].weight
		require.InEpsilon(n.t, shares[Repair].weight*unit, repairs.Load(), 0.1)
		require.InEpsilon(n.t, shares[Rebuild].weight*unit, hurried.Load(), 0.1)
		require.InEpsilon(n.t, shares[Load].weight*unit, loads.Load(), 0.1)
	})
}

func TestAClaimThatIsGivenUpHoldsNobodyUp(t *testing.T) {
	onNode(t, true, func(n *node) {
		release, err := Propose(n.For(n.ctx, Load), noStrain, 0, 1)
		require.NoError(n.t, err)
		defer release()
		ctx, cancel := context.WithTimeout(n.For(n.ctx, Load), time.Second/2)
		defer cancel()
		n.running.Go(func() {
			_, err := Propose(ctx, noStrain, 0, 1<<30)
			assert.ErrorIs(n.t, err, context.DeadlineExceeded)
		})
		time.Sleep(time.Millisecond)
		require.Equal(n.t, 81, n.partsThatFit())
	})
}

// mostOnItsWay has 200 files send a piece each.
func (n *node) mostOnItsWay(piece int64) (most int64) {
	var mu sync.Mutex
	var files sync.WaitGroup
	var sent, arrived int64
	for range 200 {
		files.Go(func() {
			assert.NoError(n.t, n.WriteBack(Merge, piece, func() error {
				mu.Lock()
				sent, most = sent+piece, max(most, sent+piece-arrived)
				mu.Unlock()
				time.Sleep(time.Millisecond)
				mu.Lock()
				defer mu.Unlock()
				arrived += piece
				return nil
			}))
		})
	}
	files.Wait()
	require.Equal(n.t, 200*piece, arrived)
	return most
}

func TestLittleIsOnItsWayToTheDiskWhileCommitsCome(t *testing.T) {
	onNode(t, true, func(n *node) {
		require.EqualValues(n.t, 2<<20, n.mostOnItsWay(PieceBytes))
		require.EqualValues(n.t, 2<<20, n.mostOnItsWay(leastPieceBytes), "small pieces go side by side")
		require.EqualValues(n.t, 2<<20/leastPieceBytes, n.mostOnItsWay(1))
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
