package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// holdApplier lets a replica store entries and apply none, until release is called.
func (n *node) holdApplier(group uint16) (release func()) {
	g := n.group(group)
	a, held := &g.applier, make(chan struct{})
	start := make(chan struct{})
	g.call(func() {
		a.wait()
		a.wake, a.done = syncx.NewSignal(), make(chan struct{})
		go func(wake syncx.Signal, done chan struct{}) {
			<-start
			a.run(wake, done)
		}(a.wake, a.done)
		close(held)
	})
	<-held
	return sync.OnceFunc(func() { close(start) })
}

// The leader holds its proposals from an offer until the voter takes over, or for quorumTicks.
func TestNoLeadIsOfferedToAVoterThatHasYetToApplyAChangeOfMembers(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	var offers atomic.Int64
	net.sending = func(_ *machine, _ Lane, batch []byte) {
		_, messages, err := decodeBatch(0, batch)
		must(err)
		for _, m := range messages {
			if m.GetType() == pb.MsgTimeoutNow {
				offers.Add(1)
			}
		}
	}
	machines := net.add(4)
	voters, slow := machines[:3], machines[2]
	slow.up().SetCanLead(false)
	found(t, 1, voters...)
	net.set(0, "before", []byte("1"))
	slow.shows(0, "before", "1")
	release := slow.up().holdApplier(0)
	defer release()

	net.onLeader(0, func(ctx context.Context, n *node) error { return n.AddLearner(ctx, 0, machines[3].up().ID()) })
	net.eventually("the slow voter knows of the change", func() bool { return len(slow.status(0).Learners) == 1 })
	slow.up().SetCanLead(true)
	for range 5 {
		net.onLeader(0, func(ctx context.Context, n *node) error {
			n.wait(2)
			if err := transferTo(slow)(ctx, n); errors.Is(err, ErrNotLeader) {
				return err
			}
			return nil
		})
	}
	require.Zero(t, offers.Load())

	release()
	net.onLeader(0, transferTo(slow))
	net.leader(0, slow)
}

func TestALeadThatTwoReplicasCannotUseReachesTheThird(t *testing.T) {
	for sound := range 3 {
		synctest.Test(t, func(t *testing.T) {
			net := newNetwork(t)
			machines := slices.Clone(net.add(3))
			slices.SortFunc(machines, func(a, b *machine) int { return cmp.Compare(a.up().ID(), b.up().ID()) })
			found(t, 1, machines...)
			net.onLeader(0, transferTo(machines[(sound+1)%3]))
			for passes := 0; ; passes++ {
				machines[0].up().wait(2 * idleTicks)
				leader, _ := net.leader(0)
				if leader == machines[sound] {
					return
				}
				require.Less(t, passes, 3, "the lead goes to and fro")
				require.NoError(t, leader.up().Transfer(t.Context(), 0, 0))
			}
		})
	}
}
