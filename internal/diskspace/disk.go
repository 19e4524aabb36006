// Package diskspace shares out a node's free disk among the work that can take much of it: large fetches, and inboxes.
//
// All marks come from the disk's reserve, under which backfill stops:
//
//	twice the reserve  inboxes stop growing past their share
//	the reserve        large loads do not begin, or give up
//	half of it         large repairs do not begin, or give up
//	a quarter          the node takes no more writes
//
// So the last part is left to live commits, labels and the operator's orders, and no work waits for room that it holds itself.
package diskspace

import (
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is the one under a node's data. The zero value sets no limit.
type Disk struct {
	FS  vfs.FS
	Dir string
	// Reserve gives the free space under which the disk is nearly full.
	Reserve func(vfs.DiskUsage) uint64

	mu       sync.Mutex
	promised int64 // to the open claims
	waiting  map[string]shortage
}

// look returns the free space and the reserve. A disk that does not tell its size has plenty.
func (d *Disk) look() (free, reserve int64) {
	if d.FS != nil {
		if usage, err := d.FS.GetDiskUsage(d.Dir); err == nil && usage.TotalBytes > 0 {
			return int64(min(usage.AvailBytes, math.MaxInt64)), int64(d.Reserve(usage))
		}
	}
	return math.MaxInt64, math.MaxInt64 / 4
}
