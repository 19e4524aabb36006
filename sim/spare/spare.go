// Package spare keeps the simulator's bulk work to the cores that its timed work does not need.
//
// One process stands in for a thousand hosts, a relay and the consumers. Go has no priorities, so hundreds
// of exports being made, or being checked on the feed, would stand in the run queues in front of the commits
// that are due and of the clock that stamps their arrival. That delay would count as the mirror's lag.
package spare

import (
	"runtime"
	"sync/atomic"
)

// coreRate is how many commits a second one core makes, sends and times, with room to spare.
const coreRate, mostTimedCores = 5000, 3

// cores holds a token for each core in use. It is one for the process, as the cores are.
var cores atomic.Pointer[chan struct{}]

func init() { Resize() }

// Resize must be called when GOMAXPROCS has changed.
func Resize() { Expect(0) }

// Expect leaves the cores for so many commits a second, and at least one.
func Expect(rate float64) {
	timed := min(1+int(max(rate-1, 0)/coreRate), mostTimedCores)
	if size, old := max(2, runtime.GOMAXPROCS(0)-timed), cores.Load(); old == nil || cap(*old) != size {
		cores.Store(new(make(chan struct{}, size)))
	}
}

// Busy returns the share of the spare cores that are in use.
func Busy() float64 {
	tokens := *cores.Load()
	return float64(len(tokens)) / float64(cap(tokens))
}

// Core is one goroutine's use of a spare core. The zero value holds none.
type Core struct{ tokens chan struct{} }

// Take waits for a core. The caller must give it back before it waits for anything else but a mutex.
func (c *Core) Take() {
	c.tokens = *cores.Load()
	c.tokens <- struct{}{}
}

// Give returns the core, if one is held.
func (c *Core) Give() {
	if c.tokens != nil {
		<-c.tokens
		c.tokens = nil
	}
}
