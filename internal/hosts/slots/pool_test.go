package slots

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var patience = [Ranks]time.Duration{time.Second, time.Second, 10 * time.Second}

// hang runs a request that gets no reply, and returns its context.
func hang(t *testing.T, s *Slot) context.Context {
	ctx := s.Begin(t.Context())
	context.AfterFunc(ctx, s.Release)
	return ctx
}

func waitFor(t *testing.T, p *Pool, rank int) time.Duration {
	start := time.Now()
	s, err := p.Take(t.Context(), "other", rank)
	require.NoError(t, err)
	s.Release()
	return time.Since(start)
}

func TestASilentRequestIsCutOnlyForAWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(2, patience)
		oldest, newest := hang(t, p.TryTake("a")), hang(t, p.TryTake("b"))
		require.Nil(t, p.TryTake("c"))
		time.Sleep(time.Minute)
		require.NoError(t, oldest.Err())
		require.Zero(t, waitFor(t, p, 0))
		require.ErrorIs(t, context.Cause(oldest), ErrCut)
		require.NoError(t, newest.Err())
	})
}

func TestEachRankHasItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for rank, want := range patience {
			p := New(1, patience)
			hang(t, p.TryTake("a"))
			require.Equal(t, want, waitFor(t, p, rank))
		}
	})
}

func TestASlowRequestIsSparedWhileItsHostAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(2, patience)
		slow := hang(t, p.TryTake("a"))
		time.Sleep(5 * time.Second)
		body := p.TryTake("a").Replied(http.NoBody)
		time.AfterFunc(time.Second/2, func() { body.Close() })
		waitFor(t, p, 0)
		require.NoError(t, slow.Err())
	})
}

func TestATrickleIsCutButNotASlowReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(2, patience)
		idle, trickling := p.TryTake("a"), p.TryTake("b")
		unread, ctx := idle.Begin(t.Context()), trickling.Begin(t.Context())
		idle.Replied(http.NoBody)
		r, w := io.Pipe()
		context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
		go func() {
			for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = w.Write([]byte{0})
			}
		}()
		go func() { _, _ = io.Copy(io.Discard, trickling.Replied(r)) }()
		require.LessOrEqual(t, waitFor(t, p, 0), 2*time.Second)
		require.NoError(t, unread.Err())
		time.Sleep(time.Second)
	})
}
