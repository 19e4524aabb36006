package replica

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAFollowerAcknowledgesAnEntryOnceUnlessThatIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		var acks atomic.Int64
		net.sending = func(_ *machine, _ Lane, batch []byte) {
			_, messages, err := decodeBatch(0, batch)
			must(err)
			for _, m := range messages {
				if m.GetType() == pb.MsgAppResp {
					acks.Add(1)
				}
			}
		}
		machines := net.add(3)
		found(t, 1, machines...)
		write := func(value string) {
			net.set(0, "a", []byte(value))
			for _, m := range machines {
				m.shows(0, "a", value)
			}
		}
		write("first")
		leader, _ := net.leader(0)
		leader.up().wait(3)
		const entries = 50
		before := acks.Load()
		for n := range entries {
			write(fmt.Sprint(n))
		}
		require.Less(t, acks.Load()-before, int64(3*entries), "two followers would send four for each")

		net.sever(others(machines, leader)[0], leader)
		write("unheard")
		net.heal()
		g := leader.up().group(0)
		net.eventually("the leader knows that all have it", func() bool { return g.replicated.Load() == g.committed.Load() })
	})
}
