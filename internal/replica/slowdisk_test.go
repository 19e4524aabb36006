package replica

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// No one sync is slow enough to count, but a write waits for two.
func TestALeaderWithASlowDiskHandsOverWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		net.configure = func(c *Config) { c.Tick = 100 * time.Millisecond }
		var syncTime atomic.Int64
		slow := net.addOn(errorfs.Wrap(memdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/log/") {
				time.Sleep(time.Duration(syncTime.Load()))
			}
			return nil
		})), "/node")
		slow.start()
		found(t, 1, append([]*machine{slow}, net.add(2)...)...)
		net.eventually("the first leads", func() bool { return slow.up().Lead(0) != nil })
		write := func(d time.Duration) {
			for range d / (20 * time.Millisecond) {
				if l := slow.up().Lead(0); l != nil {
					l.Propose(setting(0, "a", []byte("1")), nil)
				}
				time.Sleep(20 * time.Millisecond)
			}
		}

		syncTime.Store(int64(stalledAfter / 5))
		write(10 * time.Second)
		require.NotNil(t, slow.up().Lead(0), "a disk that is only a little slow causes no election")

		syncTime.Store(int64(stalledAfter * 4 / 5))
		write(time.Second)
		require.True(t, slow.up().Stalled())
		leader, _ := net.leader(0)
		require.NotSame(t, slow, leader)
		syncTime.Store(0)
		net.eventually("the stall ends", func() bool { return !slow.up().Stalled() })
	})
}
