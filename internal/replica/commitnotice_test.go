package replica

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/memdisk"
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

func TestNewsOfACommitCostsASlowFollowerNoSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		net.configure = func(c *Config) { c.Tick = 100 * time.Millisecond }
		var syncs atomic.Int64
		slow := net.addOn(errorfs.Wrap(memdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				syncs.Add(1)
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})), "/node")
		slow.start()
		machines := append(net.add(2), slow)
		found(t, 1, machines...)
		net.set(0, "a", []byte("first"))
		leader, _ := net.leader(0)
		require.NotSame(t, slow, leader)
		leader.up().wait(3)
		const entries = 20
		before := syncs.Load()
		for n := range entries {
			net.set(0, "a", []byte(fmt.Sprint(n)))
			time.Sleep(100 * time.Millisecond)
		}
		slow.shows(0, "a", fmt.Sprint(entries-1))
		require.InDelta(t, entries, syncs.Load()-before, entries/4)
	})
}
