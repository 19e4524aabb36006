package fitness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// alone returns the verdict on a node with one long wait, whose peers have none.
func alone(kind Kind, wait, lasts time.Duration, load Load) (v Verdict) {
	var own Waits
	if own[kind] = wait; kind == Delay {
		own[Distance] = wait
	}
	var judge Judge
	for at := time.Duration(0); at < lasts && v.Unfit == ""; at += 100 * time.Millisecond {
		v, _ = judge.Step(time.Unix(0, 0).Add(at), own, load, []Peer{{}, {}})
	}
	return v
}

func TestWaitsThatItsOwnRunQueueExplainsAreNoFlawOfANode(t *testing.T) {
	for _, kind := range []Kind{Disk, Links, Delay, Commits, Distance} {
		require.Zero(t, alone(kind, 3*time.Second, time.Minute, Load{CoresFull: true, Queueing: queueTrips * time.Second}), rules[kind].flaw)
	}
}

func TestFullCoresDoNotDelayAVerdictOnBrokenHardware(t *testing.T) {
	for kind := range Distance {
		require.Equal(t, rules[kind].flaw, alone(kind, 2*time.Second, 2*time.Second, Load{CoresFull: true, Queueing: 50 * time.Millisecond}).Unfit)
	}
}

func TestLateTimersAreAFlawOnlyIfTheProcessDidNotGetItsCores(t *testing.T) {
	const asked, took = 50 * time.Millisecond, 100 * time.Millisecond
	for used, want := range map[time.Duration]time.Duration{took: 0, took / 10: time.Second} {
		var c Cores
		for range c.naps {
			c.note(asked, took, used, time.Second)
		}
		require.Equal(t, want, c.Withheld())
		require.Equal(t, want > 0, alone(CPU, c.Withheld(), time.Second, Load{Queueing: c.Queueing()}).Unfit != "")
	}
}

func TestAFewVeryLateTimersAreNoShortageOfCPU(t *testing.T) {
	var c Cores
	for i := range c.naps {
		c.note(50*time.Millisecond, time.Duration(50+i%3/2*100)*time.Millisecond, 0, 0)
	}
	require.Zero(t, c.Withheld())
}

func TestJitterThatAllShareMakesNoNodeDistant(t *testing.T) {
	const jitter = 20 * time.Millisecond
	g, r := newGroup(3), testenv.Rand(t)
	trip := func() time.Duration { return time.Duration(r.Int64N(int64(jitter)) + r.Int64N(int64(jitter))) }
	g.pass(time.Hour, Distance, func(node int) time.Duration {
		require.Zero(t, g.verdicts[node])
		return min(trip(), trip())
	})
}
