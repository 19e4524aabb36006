package tap

import (
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// flow keeps a hub from filling the stream to a client's node, where a live event would wait behind minutes of backfill.
// It lets two batches be on their way, and as much again as was written to the client in the last second or two.
type flow struct {
	client   *client
	reported syncx.Signal
	// These are the client's written bytes as the last period began, and as this one did.
	earlier, later uint64
	period         time.Time
}

// await returns once the client may be sent another batch, or false once it has left.
func (f *flow) await(left <-chan struct{}) bool {
	for {
		written := f.client.written.Load()
		if time.Since(f.period) >= time.Second {
			f.earlier, f.later, f.period = f.later, written, time.Now()
		}
		if f.client.taken < written+2*batchBytes+(written-f.earlier) {
			return true
		}
		select {
		case <-f.reported:
		case <-left:
			return false
		}
	}
}
