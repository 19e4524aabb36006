package raftlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestNewSegmentsAndTrimsDoNotLookLikeASlowerDisk(t *testing.T) {
	const syncTime = 40 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		l := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				time.Sleep(syncTime)
			}
			return nil
		})))
		done := make(chan struct{})
		go func() {
			defer close(done)
			for round := range uint64(3) {
				appendN(l.Group(0), 100)
				l.Group(0).Release(100 * (round + 1))
				trimNow(l, 0)
			}
		}()
		var longest time.Duration
		for tick := time.Tick(syncTime / 7); ; longest = max(longest, l.Stalled()) {
			select {
			case <-tick:
			case <-done:
				require.Greater(t, longest, syncTime)
				require.LessOrEqual(t, longest, 4*syncTime)
				return
			}
		}
	})
}
