// Package syncx holds the few tools for concurrency that the standard library lacks.
package syncx

import (
	"context"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Sleep waits for d or for the end of ctx, and reports whether ctx still lasts.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Within returns a child of ctx that is also canceled when lifetime ends. As with
// [context.WithCancel], the caller must call cancel.
func Within(ctx, lifetime context.Context) (_ context.Context, cancel context.CancelFunc) {
	ctx, end := context.WithCancel(ctx)
	unlink := context.AfterFunc(lifetime, end)
	return ctx, func() { unlink(); end() }
}

// Signal wakes one goroutine. Wake-ups that it has not seen yet merge.
type Signal chan struct{}

// NewSignal returns a Signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Lower forgets a wake-up that has not been seen.
func (s Signal) Lower() {
	select {
	case <-s:
	default:
	}
}

// Wait reports whether the signal was raised before ctx ended.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

// LoadOrNew returns the *V that m holds for key, and stores a new one if there is none.
func LoadOrNew[V any, K comparable](m *sync.Map, key K) *V {
	v, ok := m.Load(key)
	if !ok {
		v, _ = m.LoadOrStore(key, new(V))
	}
	return v.(*V)
}

// Doubling returns waits that double from first up to most, with no jitter.
func Doubling(first, most time.Duration) *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: first, Multiplier: 2, MaxInterval: most}
}
