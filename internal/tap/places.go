package tap

import (
	"sync"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// maxPlaces bounds what one event without an ack makes a shard remember. Fewer places only mean more repeats after a restart.
const maxPlaces = 1 << 12

// places is the positions between changes that one shard's reader has passed, and that are not yet acked.
type places struct {
	mu   sync.Mutex
	list []changelog.Position
}

func (ps *places) add(p changelog.Position) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if n := len(ps.list); n > 0 && ps.list[n-1].NextSlot() == p.NextSlot() {
		ps.list = ps.list[:n-1]
	}
	if len(ps.list) == maxPlaces {
		for i := range maxPlaces / 2 {
			ps.list[i] = ps.list[2*i]
		}
		ps.list = ps.list[:maxPlaces/2]
	}
	ps.list = append(ps.list, p)
}

// before returns the last position that no item from a slot on precedes, and that is before one of the log, or zero, and forgets those up to it.
func (ps *places) before(slot, at uint64) (p changelog.Position) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for len(ps.list) > 0 && ps.list[0].NextSlot() <= slot && ps.list[0].Log < at {
		p, ps.list = ps.list[0], ps.list[1:]
	}
	return p
}
