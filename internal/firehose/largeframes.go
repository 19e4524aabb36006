package firehose

import (
	"container/list"
	"context"
	"sync"
)

// LargeFrames bounds the memory of the large frames that hosts are sending. A frame counts for the bytes that have come, and
// none waits for room: the one that began first is given up. So hosts that drip frames, however many, hold up only themselves.
type LargeFrames struct {
	// Bytes is the room for all together.
	Bytes int

	mu     sync.Mutex
	used   int
	frames list.List // of *largeFrame, oldest first
}

type largeFrame struct {
	bytes  int
	giveUp func() // nil once it has ended
}

// begin returns a context that ends if the frame must be given up. grow takes room for more of it, and end frees all.
func (l *LargeFrames) begin(ctx context.Context) (_ context.Context, grow func(bytes int), end func()) {
	ctx, cancel := context.WithCancel(ctx)
	f := &largeFrame{giveUp: cancel}
	l.mu.Lock()
	defer l.mu.Unlock()
	place := l.frames.PushBack(f)
	return ctx, func(bytes int) { l.grow(f, bytes) }, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.endLocked(place)
	}
}

func (l *LargeFrames) grow(f *largeFrame, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f.giveUp == nil {
		return
	}
	for f.bytes, l.used = f.bytes+bytes, l.used+bytes; l.used > l.Bytes; {
		l.endLocked(l.frames.Front())
	}
}

func (l *LargeFrames) endLocked(place *list.Element) {
	if f := l.frames.Remove(place).(*largeFrame); f.giveUp != nil {
		f.giveUp()
		f.giveUp, l.used = nil, l.used-f.bytes
	}
}
