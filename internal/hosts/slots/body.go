package slots

import (
	"io"
	"time"
)

// A host counts as silent until it has sent this many more bytes, or a trickle could keep a slot.
const signOfLife = 4 << 10

// Replied says that the reply has begun. The body that it returns releases the slot once it has ended or is closed.
func (s *Slot) Replied(inner io.ReadCloser) io.ReadCloser {
	s.silent.Store(nil)
	s.host.replied.Store(new(time.Now()))
	return &body{ReadCloser: inner, slot: s}
}

type body struct {
	io.ReadCloser
	slot *Slot

	// Since the last sign of life:
	waited time.Duration
	bytes  int
}

func (b *body) Read(p []byte) (int, error) {
	since := time.Now().Add(-b.waited)
	b.slot.silent.Store(&since)
	n, err := b.ReadCloser.Read(p)
	b.slot.silent.Store(nil)
	if b.waited, b.bytes = time.Since(since), b.bytes+n; b.bytes >= signOfLife {
		b.waited, b.bytes = 0, 0
	}
	if err != nil {
		b.slot.Release()
	}
	return n, err
}

func (b *body) Close() error {
	defer b.slot.Release()
	return b.ReadCloser.Close()
}
