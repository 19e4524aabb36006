// Package spare keeps the simulator's bulk work to the cores that its timed work does not need.
//
// One process stands in for a thousand hosts, a relay and the consumers. Go has no priorities, so hundreds
// of exports being made, or being checked on the feed, would stand in the run queues in front of the commits
// that are due and of the clock that stamps their arrival. That delay would count as the mirror's lag.
package spare

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// coreRate is how many commits a second one core makes, sends and times, with room to spare.
const coreRate, mostTimedCores = 5000, 3

// leastSpare is how many cores bulk work always has.
const leastSpare = 2

// A pool holds a token for each core in use. Timed work gets its tokens ahead of those who wait.
type pool struct {
	tokens chan struct{}

	mu           sync.Mutex
	wanted, kept int // by timed work
}

// cores is one for the process, as the cores are.
var cores atomic.Pointer[pool]

func init() { Resize() }

// Resize must be called when GOMAXPROCS has changed.
func Resize() {
	cores.Store(&pool{tokens: make(chan struct{}, max(leastSpare, runtime.GOMAXPROCS(0)-1))})
}

// Expect leaves the cores for so many commits a second, and at least one.
func Expect(rate float64) { cores.Load().reserve(min(int(max(rate-1, 0)/coreRate), mostTimedCores-1)) }

func (p *pool) reserve(cores int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.wanted = min(cores, cap(p.tokens)-leastSpare); p.kept > p.wanted; p.kept-- {
		<-p.tokens
	}
	for ; p.kept < p.wanted; p.kept++ {
		select {
		case p.tokens <- struct{}{}:
		default:
			return // The next that are given back are kept.
		}
	}
}

func (p *pool) give() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept < p.wanted {
		p.kept++
	} else {
		<-p.tokens
	}
}

// spare returns how many cores bulk work may have, and has.
func (p *pool) spare() (all, busy int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cap(p.tokens) - p.kept, len(p.tokens) - p.kept
}

// Busy returns the share of the spare cores that are in use.
func Busy() float64 {
	all, busy := cores.Load().spare()
	return float64(busy) / float64(all)
}

// Core is one goroutine's use of a spare core. The zero value holds none.
type Core struct{ from *pool }

// Take waits for a core. The caller must give it back before it waits for anything else but a mutex.
func (c *Core) Take() {
	c.from = cores.Load()
	c.from.tokens <- struct{}{}
	giveWay()
}

// Give returns the core, if one is held.
func (c *Core) Give() {
	if c.from != nil {
		c.from.give()
		c.from = nil
	}
}
