package slots

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
)

var patience = [Ranks]time.Duration{time.Second, time.Second, 10 * time.Second}

var endless = Patience{First: time.Hour, Stall: time.Hour, Behind: time.Hour}

func ignore(Timing, error) {}

// hang runs a request that gets no reply, and returns its context.
func hang(t *testing.T, s *Slot) context.Context {
	ctx := s.Begin(t.Context(), endless)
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
		quick := p.TryTake("a")
		hang(t, quick)
		body := quick.Replied(http.NoBody, 0, ignore)
		time.AfterFunc(time.Second/2, func() { body.Close() })
		waitFor(t, p, 0)
		require.NoError(t, slow.Err())
	})
}

func TestATrickleIsCutButNotASlowReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(2, patience)
		idle, trickling := p.TryTake("a"), p.TryTake("b")
		unread, ctx := idle.Begin(t.Context(), endless), trickling.Begin(t.Context(), endless)
		idle.Replied(http.NoBody, 0, ignore)
		r, w := io.Pipe()
		context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
		go func() {
			for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = w.Write([]byte{0})
			}
		}()
		go func() { _, _ = io.Copy(io.Discard, trickling.Replied(r, 0, ignore)) }()
		require.LessOrEqual(t, waitFor(t, p, 0), 2*time.Second)
		require.NoError(t, unread.Err())
		time.Sleep(time.Second)
	})
}

func TestHostsThatAreAliveKeepHalfOfTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(2, patience)
		var ctxs []context.Context
		for _, host := range []string{"a", "b"} {
			s := p.TryTake(host)
			ctxs = append(ctxs, s.Begin(t.Context(), Patience{time.Hour, time.Hour, time.Hour, true}))
			context.AfterFunc(s.ctx, s.Release)
		}
		waitFor(t, p, 0)
		require.NoError(t, ctxs[0].Err())
		require.ErrorIs(t, context.Cause(ctxs[1]), ErrCut)
	})
}

// drip is a host that waits, and then sends a chunk of so many bytes after each gap, 100 times.
type drip struct {
	wait, gap time.Duration
	bytes     int
}

func (d drip) body(ctx context.Context) io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		for i, gap := 0, d.wait; i < 100 && syncx.Sleep(ctx, gap); i, gap = i+1, d.gap {
			_, _ = w.Write(make([]byte, d.bytes))
		}
		w.CloseWithError(ctx.Err())
	}()
	return r
}

func TestStallsAndTricklesEndButSlowHostsAndReadersDoNot(t *testing.T) {
	const s = time.Second
	for d, ends := range map[drip]time.Duration{
		{time.Hour, s, 1 << 20}: 120 * s, {0, time.Hour, 1 << 20}: 30 * s, {0, s, 100}: 38 * s,
		{0, 10 * s, 64 << 10}: 0, {0, s, 1 << 10}: 0, {100 * s, s, 1 << 10}: 0,
	} {
		for _, unread := range []time.Duration{0, 10 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				slot, ended := New(1, patience).TryTake("a"), Timing{}
				ctx := slot.Begin(t.Context(), Patience{First: 120 * s, Stall: 30 * s, Behind: 30 * s})
				slot.Sent()
				body := slot.Replied(d.body(ctx), 0, func(t Timing, _ error) { ended = t })
				time.Sleep(unread)
				start := time.Now()
				_, err := io.Copy(io.Discard, body)
				require.Equal(t, time.Since(start), ended.Took)
				if ends == 0 {
					require.NoError(t, err, d)
				} else {
					require.ErrorIs(t, err, map[bool]error{true: ErrTrickle, false: ErrSilent}[d.bytes == 100], d)
					require.InDelta(t, ends, ended.Took, float64(2*s), d)
				}
			})
		}
	}
}

func TestARequestWaitsWhileItsHostAnswersThoseAheadOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 20 * time.Second
		p := New(100, patience)
		serve := func(after time.Duration) {
			s := p.TryTake("a")
			s.Begin(t.Context(), Patience{First: 30 * time.Second, Stall: 30 * time.Second})
			s.Sent()
			time.AfterFunc(after, func() {
				assert.NoError(t, s.ctx.Err())
				s.Replied(http.NoBody, after, ignore).Close()
			})
		}
		for i := range 10 {
			serve(time.Duration(i+1) * each)
		}
		last := p.TryTake("a")
		lost := last.Begin(t.Context(), Patience{First: 30 * time.Second, Stall: 30 * time.Second})
		last.Sent()
		time.Sleep(11 * each)
		require.NoError(t, lost.Err())
		serve(5 * time.Second) // A later one shows nothing of its queue.
		time.Sleep(each / 2)
		synctest.Wait()
		require.ErrorIs(t, context.Cause(lost), ErrSilent)
	})
}
