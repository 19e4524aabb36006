package shard

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/shard/vouching"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
	"github.com/stretchr/testify/require"
)

func TestTheLookupQueueIsBoundedAndKeepsEachDIDOnce(t *testing.T) {
	var q lookupQueue
	add := func(did string) [2]bool {
		placed, start := q.add(did, 0, 2, 1)
		return [2]bool{placed, start}
	}
	require.Equal(t, [][2]bool{{true, true}, {true, false}, {true, false}, {false, false}}, [][2]bool{add("a"), add("a"), add("b"), add("c")})
	var order []string
	for did, _, ok := q.next(); ok; did, _, ok = q.next() {
		order = append(order, did)
	}
	require.Equal(t, []string{"a", "b"}, order)
	require.Equal(t, [2]bool{true, true}, add("a"), "the worker has ended, so another must start")
}

// counting notes when each DID is looked up.
type counting struct {
	directory
	mu sync.Mutex
	at map[string]time.Time
}

func (c *counting) Operations(_ context.Context, did string, _ bool) ([]identity.Operation, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.at[did] = time.Now()
	return []identity.Operation{{Doc: identity.Doc{Gone: true}, Made: time.Now()}}, nil
}

func (c *counting) sofar() map[string]time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.at)
}

func listByRelay(t *testing.T, l *Leader, repos int) {
	rows := make([]hosts.Listed, repos)
	for i := range rows {
		rows[i] = hosts.Listed{DID: verifytest.DID(i), Active: true}
	}
	require.NoError(t, l.Relayed(t.Context(), "https://relay.test", rows, true, 0))
}

func TestLookupsKeepToTheBudgetAndUrgentOnesGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repos = 3000
		c := &counting{at: map[string]time.Time{}}
		l, _ := leadAlone(t, mute{}, c)
		require.NoError(t, l.Export(t.Context(), nil, true, false))
		listByRelay(t, l, repos)
		time.Sleep(5 * time.Second)
		began := time.Now()
		var urgent sync.WaitGroup
		for i := range lookupRate {
			urgent.Go(func() { _ = l.refresh(t.Context(), verifytest.DID(repos+i), true) })
		}
		urgent.Wait()
		require.Less(t, time.Since(began), 1100*time.Millisecond)
		time.Sleep(10 * time.Second)
		bySecond := map[int64]int{}
		for _, at := range c.sofar() {
			bySecond[at.Unix()]++
			require.LessOrEqual(t, bySecond[at.Unix()], 1+lookupRate*5/4)
		}
		require.Len(t, c.sofar(), repos+lookupRate)
	})
}

func TestReposThatOnlyARelayListsWaitForTheExportsFirstReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &counting{at: map[string]time.Time{}}
		l, _ := leadAlone(t, mute{}, c)
		listByRelay(t, l, 100)
		for range 60 {
			require.NoError(t, l.Export(t.Context(), nil, true, true))
			l.Directory.Vouch(vouching.Poll{Asked: l.Directory.ReadClock(), Newest: l.world().Wall()})
			time.Sleep(vouching.ExportNoticeEvery)
		}
		require.Empty(t, c.sofar())
	})
}

func TestReposWithoutAPlaceInTheQueueEachGetATurn(t *testing.T) {
	var q lookupQueue
	first := q.book(1000, time.Second)
	require.InDelta(t, first+time.Second, q.book(1000, time.Second), float64(time.Millisecond))
}

func TestALookupSpendsTheBudgetOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &counting{at: map[string]time.Time{}}
		l, _ := leadAlone(t, mute{}, c)
		require.NoError(t, l.Export(t.Context(), nil, true, false))
		limiter := &l.env.lookups.limiter
		time.Sleep(time.Second)
		listByRelay(t, l, 1)
		for len(c.sofar()) == 0 {
			time.Sleep(time.Millisecond)
		}
		require.Greater(t, limiter.Tokens(), float64(limiter.Burst()-2))
	})
}
