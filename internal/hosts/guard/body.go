package guard

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

const (
	// A body may keep us waiting this long, and earns the time back at minSpeed
	// bytes a second. Only time spent in Read counts.
	maxStall = 30 * time.Second
	minSpeed = 4 << 10
)

// Errors from reading a body.
var (
	ErrTooSlow  = errors.New("host stalled, or sent less than 4 KiB a second")
	ErrTooLarge = errors.New("host's reply is over the size limit")
)

func watch(ctx context.Context, transport http.RoundTripper, req *http.Request, maxBytes int64) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	resp, err := transport.RoundTrip(req.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	timer := time.AfterFunc(maxStall, func() { cancel(ErrTooSlow) })
	timer.Stop()
	resp.Body = &body{inner: resp.Body, ctx: ctx, cancel: cancel, timer: timer, patience: maxStall, room: maxBytes}
	return resp, nil
}

type body struct {
	inner    io.ReadCloser
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	patience time.Duration
	room     int64
}

func (b *body) Read(p []byte) (int, error) {
	if b.room < 0 {
		return 0, ErrTooLarge
	}
	start := time.Now()
	b.timer.Reset(b.patience)
	n, err := b.inner.Read(p)
	b.timer.Stop()
	b.patience = min(b.patience-time.Since(start)+time.Duration(n)*time.Second/minSpeed, maxStall)
	if b.room -= int64(n); b.room < 0 {
		return n + int(b.room), ErrTooLarge
	}
	if err != nil && !errors.Is(err, io.EOF) && b.ctx.Err() != nil {
		err = context.Cause(b.ctx)
	}
	return n, err
}

func (b *body) Close() error {
	defer b.cancel(nil)
	return b.inner.Close()
}
