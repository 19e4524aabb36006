package fitness

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// group is some nodes that judge themselves ten times a second.
type group struct {
	now      time.Time
	judges   []Judge
	told     []Peer
	verdicts []Verdict
}

func newGroup(nodes int) *group {
	return &group{time.Now(), make([]Judge, nodes), make([]Peer, nodes), make([]Verdict, nodes)}
}

func (g *group) pass(d time.Duration, kind Kind, wait func(node int) time.Duration) {
	for end := g.now.Add(d); g.now.Before(end); g.now = g.now.Add(100 * time.Millisecond) {
		for node := range g.judges {
			var own Waits
			if own[kind] = wait(node); kind == Delay {
				own[Distance] = own[Delay]
			}
			peers := append(g.told[:node:node], g.told[node+1:]...)
			g.verdicts[node], g.told[node].Waits = g.judges[node].Step(g.now, own, Load{}, peers)
			g.told[node].Unfit = g.verdicts[node].Unfit != ""
		}
	}
}

func none(int) time.Duration { return 0 }

// growing returns a wait that begins now, at the first nodes.
func (g *group) growing(nodes int) func(int) time.Duration {
	began := g.now
	return func(node int) time.Duration {
		if node < nodes {
			return g.now.Sub(began)
		}
		return 0
	}
}

func TestAFaultIsAFlawOnlyIfMostNodesLackIt(t *testing.T) {
	for kind := range Distance {
		g := newGroup(5)
		g.pass(3*time.Second, kind, g.growing(2))
		flawed := Verdict{Unfit: rules[kind].flaw, Failing: true, Distant: kind == Delay}
		require.Equal(t, []Verdict{flawed, flawed, {}, {}, {}}, g.verdicts)
		g.pass(nearAfter, kind, none)
		require.Equal(t, make([]Verdict, 5), g.verdicts)

		if rules[kind].margin > 0 { // Reach compares the others by itself.
			g.pass(3*time.Second, kind, g.growing(5))
			require.False(t, slices.ContainsFunc(g.told, func(p Peer) bool { return p.Unfit }), flawed.Unfit)
		}
	}
}

func TestAStallOfAllNodesIsNoFlawOfTheFirstToWake(t *testing.T) {
	for _, kind := range []Kind{Disk, CPU, Links, Commits} {
		g := newGroup(3)
		g.pass(time.Second, kind, func(int) time.Duration { return 2 * time.Second })
		require.Equal(t, make([]Verdict, 3), g.verdicts)
	}
}

func TestOnlyANodeThatIsFurtherThanMostIsDistant(t *testing.T) {
	for _, tt := range []struct {
		millis []time.Duration
		want   []int
	}{
		{[]time.Duration{1, 1, 80}, []int{2}},
		{[]time.Duration{10, 10, 1, 1, 1}, []int{0, 1}},
		{[]time.Duration{1, 1, 4}, nil},
		{[]time.Duration{60, 80, 90}, nil},
		{[]time.Duration{-1, -1, 80}, nil}, // The others have yet to measure.
	} {
		g := newGroup(len(tt.millis))
		g.pass(5*time.Second, Distance, func(node int) time.Duration { return max(tt.millis[node]*1e6, Unknown) })
		var got []int
		for node, v := range g.verdicts {
			if require.Empty(t, v.Unfit); v.Distant {
				got = append(got, node)
			}
		}
		require.Equal(t, tt.want, got, "%d", tt.millis)
	}
}

func TestAFlawThatShowsOnlyUnderWorkBringsLongerAndLongerRests(t *testing.T) {
	g, returns, working := newGroup(3), 0, false
	g.pass(30*time.Minute, Disk, func(node int) time.Duration {
		was := working
		if working = g.verdicts[0].Unfit == ""; working && !was {
			returns++
		}
		if node == 0 && working {
			return time.Second
		}
		return 0
	})
	require.Equal(t, 7, returns, "after 0, 5, 25, 105, 425, 1,025 and 1,625 s")
	require.False(t, g.verdicts[0].Failing, "without leads it can serve")

	g.pass(time.Second, Hosts, func(node int) time.Duration { return time.Duration(node%2) * time.Second })
	require.Empty(t, g.verdicts[0].Unfit, "the rest ends when another node is worse")
}

func TestOnlyAServerThatAPeerReachesCutsANodeOff(t *testing.T) {
	const never = time.Hour
	for name, tt := range map[string]struct {
		own, peers time.Duration
		cutOff     bool
	}{
		"a quiet server": {0, 0, false}, "a far one": {700 * time.Millisecond, 600 * time.Millisecond, false},
		"a dead one": {never, never, false}, "a lost way out": {never, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mended atomic.Bool
			var dials atomic.Int32
			began := time.Now()
			r := &Reach{
				Silence: func() Silence { return Silence{Since: began} },
				Dial: func(ctx context.Context, _ []string) bool {
					dials.Add(1)
					return mended.Load() || syncx.Sleep(ctx, tt.own)
				},
				PeerDials: func(ctx context.Context, _ []string) bool { return tt.peers != never && syncx.Sleep(ctx, tt.peers) },
			}
			go r.Run(t.Context())
			for time.Sleep(time.Second); time.Since(began) < 10*time.Minute; time.Sleep(reachPoll) {
				require.Equal(t, tt.cutOff, r.Wait() > 0, name)
			}
			require.True(t, tt.cutOff || dials.Load() < 12, "%s was dialled %d times", name, dials.Load())
			mended.Store(true)
			time.Sleep(2 * recheckEvery)
			require.Zero(t, r.Wait(), name)
		})
	}
}

func TestOneHostThatShutsANodeOutDoesNotCutItOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hosts Answers
		r := &Reach{
			Silence: hosts.Silence, Others: hosts.Answered,
			Dial:      func(_ context.Context, addrs []string) bool { return slices.Contains(addrs, "kind") },
			PeerDials: func(context.Context, []string) bool { return true },
		}
		go r.Run(t.Context())
		hosts.noteRequest("hostile")
		time.Sleep(time.Minute)
		require.NotZero(t, r.Wait(), "no other host is known")

		for _, addr := range []string{"kind", "hostile", "hostile", "hostile"} {
			hosts.noteAnswer(addr)
		}
		hosts.noteRequest("hostile")
		time.Sleep(time.Minute)
		require.Zero(t, r.Wait())
	})
}

func TestADistanceThatComesAndGoesChangesTheVerdictOnce(t *testing.T) {
	g, distant, changes := newGroup(3), false, 0
	for range 10 {
		for _, phase := range []struct{ lasts, trip time.Duration }{{20 * time.Second, 0}, {5 * time.Second, 80 * time.Millisecond}} {
			g.pass(phase.lasts, Distance, func(node int) time.Duration {
				if g.verdicts[1].Distant != distant {
					distant, changes = !distant, changes+1
				}
				return time.Duration(node%2) * phase.trip
			})
		}
	}
	require.Equal(t, 1, changes)
	g.pass(time.Minute, Distance, none)
	require.False(t, g.verdicts[1].Distant)
}
