package engine

import (
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// headerEvery is how often a follower looks at the header that a shard's entry writes.
const headerEvery = 250 * time.Millisecond

// followedStreams tells the scheduler that commits flow in shards that other nodes lead.
type followedStreams struct {
	node *Node
	mu   sync.Mutex
	seen map[uint16]streamedTo
}

type streamedTo struct {
	date actor.Time
	at   time.Time
}

func (f *followedStreams) wrote(s uint16, batch []byte) {
	if _, leads := f.node.leaders.Load(int(s)); leads {
		return
	}
	f.mu.Lock()
	last := f.seen[s]
	f.mu.Unlock()
	if time.Since(last.at) < headerEvery {
		return
	}
	h, found := store.Shard(s).HeaderIn(batch)
	if !found {
		return
	} else if !last.at.IsZero() && h.StreamedTo > last.date {
		f.node.env.Sched.Applied()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seen[s] = streamedTo{h.StreamedTo, time.Now()}
}
