package syncx

import "sync"

// Gate is a WaitGroup that admits nobody once it is being waited for. The zero value is open.
type Gate struct {
	mu     sync.RWMutex
	closed bool
	inside sync.WaitGroup
}

// Enter reports whether the gate is open. If it is, the caller must Leave.
func (g *Gate) Enter() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if !g.closed {
		g.inside.Add(1)
	}
	return !g.closed
}

// Leave ends an Enter.
func (g *Gate) Leave() { g.inside.Done() }

// Go runs fn in a goroutine inside the gate, and reports whether the gate was open.
func (g *Gate) Go(fn func()) bool {
	if !g.Enter() {
		return false
	}
	go func() {
		defer g.Leave()
		fn()
	}()
	return true
}

// Close shuts the gate, and waits until all have left.
func (g *Gate) Close() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.inside.Wait()
}
