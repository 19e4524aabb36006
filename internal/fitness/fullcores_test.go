package fitness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// amongFullCores returns the verdict on a node with one long wait, while all nodes' cores are full.
func amongFullCores(kind Kind, wait, lasts time.Duration) (v Verdict) {
	var own, theirs Waits
	if own[kind], theirs[CPU] = wait, 50*time.Millisecond; kind == Delay {
		own[Distance] = wait
	}
	var judge Judge
	for at := time.Duration(0); at < lasts && v.Unfit == ""; at += 100 * time.Millisecond {
		v, _ = judge.Step(time.Unix(0, 0).Add(at), own, true, []Peer{{Waits: theirs, CoresFull: true}, {Waits: theirs, CoresFull: true}})
	}
	return v
}

func TestLateTimersOnFullCoresMoveNoLeadsToPeersThatAreFullToo(t *testing.T) {
	for _, kind := range []Kind{CPU, Disk, Links, Delay, Distance} {
		require.Zero(t, amongFullCores(kind, 700*time.Millisecond, time.Minute), rules[kind].flaw)
	}
}

func TestOnFullCoresOnlyAFlawThatLastsMovesLeads(t *testing.T) {
	for kind := range Commits {
		require.Zero(t, amongFullCores(kind, 2*time.Second, recheckEvery+dialPatience), rules[kind].flaw)
		require.Equal(t, rules[kind].flaw, amongFullCores(kind, 2*time.Second, 5*time.Second).Unfit)
	}
}
