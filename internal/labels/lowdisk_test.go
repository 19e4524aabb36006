package labels_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/labels/labelstest"
)

func TestABurstOnALowDiskHoldsUpNoLaterLabelOrRetraction(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.Send(label{URI: post(0), Val: "spam", CreatedAt: labelstest.In(-time.Hour)})
		w.await(post(0) + " spam")
		w.nodes[0].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 3 << 30, TotalBytes: 1 << 40})
		time.Sleep(time.Second)
		w.Send(slices.Repeat([]label{{URI: post(10), Val: "burst"}}, 2000)...)
		time.Sleep(5 * time.Second)
		w.Send(label{URI: post(1), Val: "spam"}, label{URI: post(0), Val: "spam", Negated: new(true)})
		w.await(post(1) + " spam")
	})
}
