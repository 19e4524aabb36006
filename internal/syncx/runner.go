package syncx

import "sync"

// Runner starts functions as the go statement does, but a goroutine that has finished one
// takes the next, with a stack that is grown and in the cache. None waits for another:
// while any is queued, one more goroutine is on its way. The zero value is ready.
type Runner struct {
	mu       sync.Mutex
	queue    []func()
	starting bool
}

// Go has fn run.
func (r *Runner) Go(fn func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queue = append(r.queue, fn)
	r.startLocked()
}

func (r *Runner) startLocked() {
	if len(r.queue) > 0 && !r.starting {
		r.starting = true
		go r.work()
	}
}

func (r *Runner) work() {
	fn := r.next(true)
	if fn != nil {
		GrowStack()
	}
	for ; fn != nil; fn = r.next(false) {
		fn()
	}
}

func (r *Runner) next(justStarted bool) (fn func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.starting = r.starting && !justStarted
	if len(r.queue) > 0 {
		fn, r.queue[0] = r.queue[0], nil
		r.queue = r.queue[1:]
	}
	r.startLocked()
	return fn
}

// GrowStack gives a new goroutine the stack that a commit or a read of the store needs.
// Growing it now moves two frames once, where growing it on the way moves dozens, three times.
func GrowStack() { largeFrame(-1) }

//go:noinline
func largeFrame(index int) byte { // The result keeps the frame from being optimized away.
	if index >= 0 {
		var frame [24 << 10]byte
		return frame[index]
	}
	return 0
}
