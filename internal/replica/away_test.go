package replica

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeIsAwayAfterTenSecondsHoweverSlowTheTicks(t *testing.T) {
	for _, tick := range []time.Duration{DefaultTick, 10 * DefaultTick} {
		synctest.Test(t, func(t *testing.T) {
			p, began := (&Host{cfg: Config{Tick: DefaultTick}}).peer(2), time.Now()
			for silence := int64(1); !p.away.Load(); silence++ {
				time.Sleep(tick)
				p.noteSilence(silence)
			}
			require.Equal(t, 10*time.Second, time.Since(began))
			p.noteSilence(0)
			require.False(t, p.away.Load())
		})
	}
}

func TestALeaderWhoseEntriesDoNotArriveGivesUpItsLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		var slow atomic.Uint64 // the sender's boot
		net.sending = func(_ *machine, lane Lane, batch []byte) {
			for e, _, _ := decodeBatch(0, batch); lane == LaneEntries && slow.Load() == e.boot; {
				time.Sleep(testTick)
			}
		}
		defer slow.Store(0)
		machines := net.add(3)
		found(t, 1, machines...)
		net.set(0, "a", []byte("1"))
		for _, m := range machines {
			m.shows(0, "a", "1")
		}
		leader, lead := net.leader(0)
		slow.Store(leader.up().boot)
		lead.Propose(setting(0, "a", []byte("2")), nil)
		leader.up().wait(1)
		require.Error(t, leader.up().Transfer(t.Context(), 0, 0))
		net.eventually("another is elected", func() bool { return !slices.Contains([]uint64{0, leader.up().ID()}, leader.up().Leader(0)) })
	})
}
