package sweep

import (
	"context"
	"log/slog"
	"math"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

// shardedMirror has each row in the shard that its DID names, as repo 1 of 5. Shard 9 has no leader.
type shardedMirror struct {
	Mirror
	ends chan map[int]End
}

func (shardedMirror) Committed() []string { return nil }

func (shardedMirror) Listed(_ context.Context, _ string, rows []Listed) (_ map[int]Shown, err error) {
	shown := map[int]Shown{}
	for _, row := range rows {
		shard, _ := strconv.Atoi(row.DID)
		if shown[shard] = (Shown{Repos: []uint32{1}, Last: 5}); shard == 9 {
			shown[shard], err = Shown{}, ErrSkipped
		}
	}
	return shown, err
}

func (m shardedMirror) Ended(ctx context.Context, _ string, ends map[int]End) error {
	select {
	case m.ends <- ends:
	case <-ctx.Done():
	}
	return nil
}

func withShards(t *testing.T, rows []Listed, test func(*testing.T, *Node, Owner, <-chan map[int]End)) {
	synctest.Test(t, func(t *testing.T) {
		m := shardedMirror{ends: make(chan map[int]End)}
		n := NewNode(Config{Mirror: m, Log: slog.New(slog.DiscardHandler), List: func(context.Context, string, string, priority.Class) (Page, error) {
			return Page{Repos: rows}, nil
		}})
		o := newOwner(n, func() Outlook { return Outlook{Hosts: 30_000} })
		defer o.stop()
		test(t, n, o, m.ends)
	})
}

func TestAListingEndsOnlyAtItsHostsShardsAndAccusesNoneThatWasLeftOut(t *testing.T) {
	withShards(t, []Listed{{DID: "3"}, {DID: "9"}}, func(t *testing.T, n *Node, o Owner, ends <-chan map[int]End) {
		n.Host(o, "h", Saved{}).NamedBy(7)
		require.Equal(t, map[int]End{3: {Shown: roaring.BitmapOf(1), Last: 5}, 7: {Last: math.MaxUint32}, 9: {Shown: roaring.New()}}, <-ends)
		time.Sleep(time.Second)
		returned := time.Now()
		n.Relist()
		<-ends
		require.Less(t, time.Since(returned), time.Second)
	})
}

func TestAListingThatAnEarlierOwnerBeganAccusesNobody(t *testing.T) {
	withShards(t, []Listed{{DID: "3"}}, func(t *testing.T, n *Node, o Owner, ends <-chan map[int]End) {
		n.Host(o, "h", Saved{Shards: []int{7}, Ranges: []Range{{Cursor: "2", Pages: 1}}, Opened: true})
		require.Equal(t, map[int]End{3: {}, 7: {}}, <-ends)
		require.Equal(t, End{Last: math.MaxUint32}, (<-ends)[7])
	})
}

func TestHostsOfALostLeadHoldUpNoLine(t *testing.T) {
	withShards(t, nil, func(t *testing.T, n *Node, o Owner, ends <-chan map[int]End) {
		dead := Saved{Failing: time.Now().Add(-time.Hour)}
		hosts := make([]*Host, 100*slowStarts)
		for i := range hosts {
			hosts[i] = n.Host(o, strconv.Itoa(i), dead)
		}
		time.Sleep(time.Second)
		for _, h := range hosts {
			h.Forget()
		}
		synctest.Wait()
		began := time.Now()
		n.Host(o, "h", dead)
		<-ends
		require.Less(t, time.Since(began), time.Second)
	})
}
