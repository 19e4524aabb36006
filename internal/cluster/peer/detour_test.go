package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// triangle is a caller, a target and a node that reaches both.
type triangle struct {
	caller      *Pool
	target, via string
	broken      atomic.Bool  // the link from the caller to the target
	carried     atomic.Int32 // connections that the third has made
}

var bulk = bytes.Repeat([]byte("bulk"), window)

func newTriangle(t *testing.T, silent bool, knownToThird func(*triangle) []string) *triangle {
	r, target := new(triangle), echo(new(atomic.Int32))
	target.HandleStream("get", func(_ context.Context, _ Header, s *Stream) error {
		_, err := s.Write(bulk)
		return errors.Join(err, s.EndWrite())
	})
	target.HandleStream("wait", func(ctx context.Context, _ Header, s *Stream) error {
		err := s.Send(nil)
		<-ctx.Done()
		return err
	})
	r.target = serve(t, target)

	var third Service
	newPool(t, mustTLS(t, secret), func(ctx context.Context, addr string) (net.Conn, error) {
		r.carried.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}).AllowDetours(&third, Detours{Members: func() []string { return knownToThird(r) }})
	r.via = serve(t, &third)

	r.caller = newPool(t, mustTLS(t, secret), func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == r.target && r.broken.Load() && !silent {
			return nil, errors.New("no route")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil && addr == r.target {
			conn = lossyConn{conn, &r.broken}
		}
		return conn, err
	})
	r.caller.AllowDetours(new(Service), Detours{Members: func() []string { return []string{r.target, r.via} }, Taken: func(string, string) {}})
	r.broken.Store(true)
	return r
}

func (r *triangle) open(t *testing.T, lane Lane, name string) (s *Stream) {
	require.Eventually(t, func() bool {
		var err error
		s, err = r.caller.Open(t.Context(), r.target, lane, Header{}, name)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	return s
}

func TestABrokenLinkIsBypassedUntilItIsMended(t *testing.T) {
	t.Parallel()
	for name, silent := range map[string]bool{"packets are dropped": true, "connections are refused": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTriangle(t, silent, func(r *triangle) []string { return []string{r.target} })
			require.Eventually(t, func() bool {
				resp, _ := r.caller.Call(t.Context(), r.target, Header{}, "echo", []byte("hello"))
				return string(resp) == "hello"
			}, time.Minute, 10*time.Millisecond)
			got, err := io.ReadAll(r.open(t, Bulk, "get"))
			require.NoError(t, err)
			require.True(t, bytes.Equal(bulk, got))

			votes := r.open(t, Votes, "wait")
			_, err = votes.Recv()
			require.NoError(t, err)
			r.broken.Store(false)
			_, err = votes.Recv()
			require.ErrorIs(t, err, ErrUnreachable, "Raft's stream must leave the detour")
			carried := r.carried.Load()
			_, err = r.open(t, Votes, "wait").Recv()
			require.NoError(t, err)
			require.Equal(t, carried, r.carried.Load())
		})
	}
}

func TestADetourLeadsOnlyToMembers(t *testing.T) {
	t.Parallel()
	r := newTriangle(t, false, func(*triangle) []string { return nil })
	s, err := r.caller.Open(t.Context(), r.via, Bulk, Header{}, tunnelMethod)
	require.NoError(t, err)
	require.NoError(t, s.Send([]byte(r.target)))
	_, err = s.Recv()
	require.ErrorContains(t, err, "no member")
	require.Zero(t, r.carried.Load())
}
