package jetstream

import (
	"context"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// advanceAfter is how far into each second an idle shard is advanced. A busy one has an
// entry by then, and a leader whose clock is a little behind has begun the second too.
const advanceAfter = 100 * time.Millisecond

// clock keeps the heads of the shards' logs within the current second while it has users.
type clock struct {
	mu    sync.Mutex
	users int
	stop  func()
}

func (c *clock) use(node Node) (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users++; c.users == 1 {
		c.stop = startAdvancing(node)
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.users--; c.users == 0 {
			c.stop()
		}
	}
}

func startAdvancing(node Node) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	for shard := range node.Shards() {
		done.Go(func() {
			for going := true; going; {
				began := time.Now().Truncate(time.Second)
				_ = node.AdvanceLog(ctx, shard, began) // A failure only holds time_us back until the next turn.
				going = syncx.Sleep(ctx, time.Until(began.Add(time.Second+advanceAfter)))
			}
		})
	}
	return func() {
		cancel()
		done.Wait()
	}
}
