package slots

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// These end a request whose host has used up its patience.
var (
	ErrSilent  = errors.New("host kept silent for too long")
	ErrTrickle = errors.New("host sent under 512 bytes a second")
)

const (
	// A reply falls behind while we wait for it, by up to longestGap at a time, and catches up a second with each minSpeed bytes.
	minSpeed, longestGap = 512, 10 * time.Second
	// A reply has begun after so many bytes. Some hosts send the headers, and an export's, before they set to work.
	opening = 256
	// A reply that took longer than this shows a host that is working through a queue.
	queued = time.Second
)

// Patience is how long a request is waited for.
type Patience struct {
	First, Stall time.Duration // of silence before the reply has begun, and after
	Behind       time.Duration // minSpeed
	// Alive says that its host is likely to be at work, so that others should be cut off first.
	Alive bool
}

// Begin says that the request is leaving. It must use the context that is returned.
func (s *Slot) Begin(ctx context.Context, p Patience) context.Context {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	ctx, s.cancel = context.WithCancelCause(ctx)
	s.ctx, s.began, s.patience = ctx, time.Now(), p
	s.silent.Store(&s.began)
	s.timer = time.AfterFunc(min(p.First, p.Stall), s.check)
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
	left := s.patience.First
	if s.opened.Load() {
		left = s.patience.Stall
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
		s.timer.Reset(min(left, s.patience.Stall)) // The reply may begin meanwhile.
	}
}

// Err returns why the slot has ended a request, in place of the error that this has caused.
func (s *Slot) Err(err error) error {
	if cause := context.Cause(s.ctx); err != nil && !errors.Is(err, io.EOF) && (errors.Is(cause, ErrSilent) || errors.Is(cause, ErrTrickle) || errors.Is(cause, ErrCut)) {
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

	mu     sync.Mutex // A body may be closed during a read.
	timing Timing
	bytes  int
}

func (b *body) Read(p []byte) (int, error) {
	start := time.Now()
	b.slot.silent.Store(&start)
	n, err := b.ReadCloser.Read(p)
	b.slot.silent.Store(nil)

	waited := time.Since(start)
	b.mu.Lock()
	b.timing = Timing{b.timing.Took + waited, max(b.timing.Silence, waited)}
	b.mu.Unlock()
	behind := max(0, time.Duration(b.slot.behind.Load())+min(waited, longestGap)-time.Duration(n)*time.Second/minSpeed)
	b.slot.behind.Store(int64(behind))
	b.bytes += n
	if b.slot.opened.Store(b.bytes >= opening); behind > b.slot.patience.Behind && err == nil {
		err = ErrTrickle
		b.slot.cancel(err)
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
