package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

const secret = "sixteen or more characters"

func mustTLS(t testing.TB, secret string) *tls.Config {
	conf, err := TLS(secret, "")
	require.NoError(t, err)
	return conf
}

func serve(t testing.TB, s *Service) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(s.Serve(l, mustTLS(t, secret)))
	return l.Addr().String()
}

func newPool(t testing.TB, conf *tls.Config, dial Dialer) *Pool {
	p := NewPool(conf, dial)
	t.Cleanup(p.Close)
	return p
}

func echo(calls *atomic.Int32) *Service {
	var s Service
	s.Handle("echo", func(_ context.Context, _ Header, req []byte) ([]byte, error) {
		calls.Add(1)
		return req, nil
	})
	return &s
}

func TestCallsCarryHeadersAndErrors(t *testing.T) {
	t.Parallel()
	var s Service
	headers := make(chan Header, 1)
	s.Handle("fail", func(_ context.Context, h Header, req []byte) ([]byte, error) {
		headers <- h
		return nil, errors.New(string(req))
	})
	s.Handle("refuse", func(context.Context, Header, []byte) ([]byte, error) { return nil, Refuse(errors.New("not me")) })
	addr, p := serve(t, &s), newPool(t, mustTLS(t, " "+secret+"\r\n"), nil)

	for _, h := range []Header{{}, {Cluster: "c", Addr: "[::1]:1", From: 1<<64 - 1, To: 2}} {
		_, err := p.Call(t.Context(), addr, h, "fail", []byte("naïve\n100%"))
		require.EqualError(t, err, "naïve\n100%")
		require.Equal(t, h, <-headers)
	}
	for _, name := range []string{"refuse", "unknown"} {
		_, err := p.Call(t.Context(), addr, Header{}, name, nil)
		require.ErrorIs(t, err, ErrUnreachable)
	}
}

func TestOnlyHoldersOfTheSecretGetIn(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	addr := serve(t, echo(&calls))

	wrong := mustTLS(t, "a different secret altogether")
	_, err := newPool(t, wrong, nil).Call(t.Context(), addr, Header{}, "echo", nil)
	require.ErrorIs(t, err, ErrWrongSecret)
	require.NotContains(t, err.Error(), "altogether")

	// The server checks for itself, even if the caller is content with the server.
	for _, certs := range [][]tls.Certificate{wrong.Certificates, nil} {
		conf := mustTLS(t, secret)
		conf.Certificates = certs
		_, err = newPool(t, conf, nil).Call(t.Context(), addr, Header{}, "echo", nil)
		require.ErrorIs(t, err, ErrUnreachable)
	}
	require.Zero(t, calls.Load())

	_, err = TLS("too short      \n", "")
	require.ErrorContains(t, err, "at least 16")
}

func TestAnHTTPPortIsNamedAsSuch(t *testing.T) {
	t.Parallel()
	web := httptest.NewServer(http.NotFoundHandler())
	defer web.Close()
	_, err := newPool(t, mustTLS(t, secret), nil).Call(t.Context(), web.Listener.Addr().String(), Header{}, "echo", nil)
	require.ErrorIs(t, err, ErrNotPeer)
}

func TestAStreamEndsWellOnlyAfterEndWrite(t *testing.T) {
	t.Parallel()
	data := make([]byte, 3*window+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var s Service
	s.HandleStream("get", func(_ context.Context, h Header, stream *Stream) error {
		if _, err := stream.Write(data); err != nil || h.To == 0 {
			return err
		}
		return stream.EndWrite()
	})
	addr, p := serve(t, &s), newPool(t, mustTLS(t, secret), nil)
	for to, want := range []error{io.ErrUnexpectedEOF, nil} {
		stream, err := p.Open(t.Context(), addr, Bulk, Header{To: uint64(to)}, "get")
		require.NoError(t, err)
		got, err := io.ReadAll(stream)
		require.Equal(t, want, err)
		require.True(t, bytes.Equal(data, got))
		require.NoError(t, stream.Close())
	}
}

// lossyConn discards what it is given while lost is set.
type lossyConn struct {
	net.Conn
	lost *atomic.Bool
}

func (c lossyConn) Write(p []byte) (int, error) {
	if c.lost.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestASilentPeerFailsCallsUntilItAnswersAgain(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	var lost atomic.Bool
	addr := serve(t, echo(&calls))
	p := newPool(t, mustTLS(t, secret), func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return lossyConn{conn, &lost}, err
	})
	call := func() error {
		_, err := p.Call(t.Context(), addr, Header{}, "echo", nil) // no deadline of its own
		return err
	}
	require.NoError(t, call())
	lost.Store(true)
	require.ErrorIs(t, call(), ErrSilent)
	require.ErrorIs(t, call(), ErrSilent)
	lost.Store(false)
	require.Eventually(t, func() bool { return call() == nil }, time.Minute, 10*time.Millisecond)
}

func TestASlowHandlerIsNotASilentPeer(t *testing.T) {
	t.Parallel()
	var s Service
	s.Handle("slow", func(context.Context, Header, []byte) ([]byte, error) {
		time.Sleep(2 * patience[Calls])
		return nil, nil
	})
	_, err := newPool(t, mustTLS(t, secret), nil).Call(t.Context(), serve(t, &s), Header{}, "slow", nil)
	require.NoError(t, err)
}

// slowConn receives at about 1 Gbit/s.
type slowConn struct {
	net.Conn
	limit *rate.Limiter
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	_ = c.limit.WaitN(context.Background(), n)
	return n, err
}

// BenchmarkBesideBulk times a small round trip while four streams fill a link, on
// their connection and on one of its own.
func BenchmarkBesideBulk(b *testing.B) {
	var s Service
	s.HandleStream("flood", func(_ context.Context, _ Header, stream *Stream) (err error) {
		for chunk := make([]byte, writeChunk); err == nil; {
			_, err = stream.Write(chunk)
		}
		return err
	})
	s.HandleStream("echo", func(_ context.Context, _ Header, stream *Stream) error {
		for {
			msg, err := stream.Recv()
			if err != nil {
				return err
			}
			_ = stream.Send(msg)
		}
	})
	addr := serve(b, &s)
	for name, lane := range map[string]Lane{"shared": Bulk, "own": Votes} {
		b.Run(name, func(b *testing.B) {
			limit := rate.NewLimiter(125e6, 1<<20)
			p := newPool(b, mustTLS(b, secret), func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				return slowConn{conn, limit}, err
			})
			for range 4 {
				flood, err := p.Open(b.Context(), addr, Bulk, Header{}, "flood")
				require.NoError(b, err)
				go func() { _, _ = io.Copy(io.Discard, flood) }()
			}
			stream, err := p.Open(b.Context(), addr, lane, Header{}, "echo")
			require.NoError(b, err)
			var times []time.Duration
			for b.Loop() {
				began := time.Now()
				require.NoError(b, stream.Send([]byte("vote")))
				_, err := stream.Recv()
				require.NoError(b, err)
				times = append(times, time.Since(began))
			}
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)*99/100].Microseconds())/1e3, "ms-p99")
		})
	}
}
