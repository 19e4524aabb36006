package syncx

import "sync"

// Crew starts functions as the go statement does, for work that comes in a steady flow and waits on its way.
// A goroutine that has finished one waits for the next with its stack grown, but only while more are at work
// than are waiting. So an idle crew has none. The zero value is ready.
type Crew struct {
	mu      sync.Mutex
	working int
	spare   []chan func()
}

// Go has fn run.
func (c *Crew) Go(fn func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.working++; len(c.spare) > 0 {
		c.takeLocked() <- fn
	} else {
		go c.work(fn)
	}
}

func (c *Crew) takeLocked() (next chan func()) {
	last := len(c.spare) - 1
	next, c.spare[last], c.spare = c.spare[last], nil, c.spare[:last]
	return next
}

func (c *Crew) work(fn func()) {
	GrowStack()
	for next := make(chan func(), 1); fn != nil; fn = <-next {
		fn()
		c.rest(next)
	}
}

func (c *Crew) rest(next chan func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.working--
	for c.spare = append(c.spare, next); len(c.spare) > c.working; {
		close(c.takeLocked())
	}
}
