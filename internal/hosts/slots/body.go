package slots

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// ErrSilent ends a request whose host has used up its patience.
var ErrSilent = errors.New("host kept silent for too long, or sent under 512 bytes a second")

const (
	// A host's silence grows while we wait for it, and what it sends pays that off at minSpeed bytes a second.
	minSpeed = 512
	// A reply has begun after so many bytes. Some hosts send the headers, and an export's, before they set to work.
	opening = 256
	// A reply that took longer than this shows a host that is working through a queue.
	queued = time.Second
)

// Begin says that the request is leaving. It must use the context that is returned, which
// ends once the host has been silent for first, or for stall after the reply has begun.
func (s *Slot) Begin(ctx context.Context, first, stall time.Duration, alive bool) context.Context {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	ctx, s.cancel = context.WithCancelCause(ctx)
	s.ctx, s.began, s.first, s.stall, s.alive = ctx, time.Now(), first, stall, alive
	s.silent.Store(&s.began)
	s.timer = time.AfterFunc(min(first, stall), s.check)
	return ctx
}

// Sent says that the request has been written. Connecting has limits of its own, so patience counts from here.
func (s *Slot) Sent() { s.sent.Store(new(time.Now())) }

// check ends the request if its patience is over. It starts anew whenever the host answers one that was ahead in its queue.
func (s *Slot) check() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	if s.place == nil {
		return
	}
	left := s.first
	if s.opened.Load() {
		left = s.stall
	}
	if since, sent := s.silent.Load(), s.sent.Load(); since != nil && sent != nil {
		if sent.After(*since) {
			since = sent
		}
		if served := s.host.served.Load(); served != nil && served.at.After(*since) && served.began.Sub(s.began) < queued {
			since = &served.at
		}
		left -= time.Since(*since)
	}
	if left <= 0 {
		s.cancel(ErrSilent)
	} else {
		s.timer.Reset(min(left, s.stall/4)) // Silence that was owed already may come to count with the next read.
	}
}

// Err returns ErrSilent or ErrCut in place of the error that either has caused.
func (s *Slot) Err(err error) error {
	if cause := context.Cause(s.ctx); err != nil && !errors.Is(err, io.EOF) && (errors.Is(cause, ErrSilent) || errors.Is(cause, ErrCut)) {
		return cause
	}
	return err
}

// Timing is how long a host has kept a request waiting: in all, and at a stretch.
type Timing struct{ Took, Silence time.Duration }

// Replied says that the headers have come, after so long. Once the body that it returns has
// ended or is closed, the slot is released and ended is called, with nil unless reading has failed.
func (s *Slot) Replied(inner io.ReadCloser, took time.Duration, ended func(Timing, error)) io.ReadCloser {
	s.silent.Store(nil)
	s.host.replied.Store(new(time.Now()))
	return &body{ReadCloser: inner, slot: s, ended: ended, timing: Timing{took, took}}
}

type body struct {
	io.ReadCloser
	slot  *Slot
	ended func(Timing, error)

	mu      sync.Mutex // A body may be closed during a read.
	timing  Timing
	silence time.Duration
	bytes   int
}

func (b *body) Read(p []byte) (int, error) {
	start := time.Now()
	b.slot.silent.Store(new(start.Add(-b.silence)))
	n, err := b.ReadCloser.Read(p)
	b.slot.silent.Store(nil)

	waited := time.Since(start)
	b.mu.Lock()
	b.timing = Timing{b.timing.Took + waited, max(b.timing.Silence, b.silence+waited)}
	b.mu.Unlock()
	b.silence = max(0, b.silence+waited-time.Duration(n)*time.Second/minSpeed)
	if b.bytes += n; b.bytes >= opening && !b.slot.opened.Swap(true) {
		b.silence = 0
	}
	if err = b.slot.Err(err); errors.Is(err, io.EOF) {
		b.end(nil)
	} else if err != nil {
		b.end(err)
	}
	return n, err
}

func (b *body) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}

func (b *body) end(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended == nil {
		return
	}
	if err == nil && b.timing.Took > queued {
		b.slot.host.served.Store(&served{b.slot.began, time.Now()})
	}
	b.ended(b.timing, err)
	b.ended = nil
	b.slot.Release()
}
