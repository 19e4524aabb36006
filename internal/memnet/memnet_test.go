package memnet

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

const delay = 10 * time.Millisecond

// pair connects machine 0 to machine 1, in a bubble.
func pair(t *testing.T, test func(t *testing.T, n *Network, server *Process, near, far net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		n := New(Config{Delay: delay, Jitter: delay})
		server := n.Process(1)
		l, err := server.Listen("127.0.0.1:80")
		require.NoError(t, err)
		near, err := n.Process(0).Dial(t.Context(), new(net.Dialer), "localhost:80")
		require.NoError(t, err)
		far, err := l.Accept()
		require.NoError(t, err)
		test(t, n, server, near, far)
	})
}

func TestBytesArriveWholeAndInOrderThroughCuts(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, _ *Process, near, far net.Conn) {
		sent, rng := make([]byte, 8*window), testenv.Rand(t)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		go func() {
			defer near.Close()
			for rest := sent; len(rest) > 0; {
				written, _ := near.Write(rest[:1+rng.IntN(min(len(rest), window/4))])
				if rest = rest[written:]; rng.IntN(4) == 0 {
					time.AfterFunc(time.Second, n.Cut(0, 1))
				}
			}
		}()
		got, err := io.ReadAll(far)
		require.NoError(t, err)
		require.True(t, bytes.Equal(sent, got))
	})
}

func TestACutHoldsOneDirectionAndEvenAClose(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, server *Process, near, far net.Conn) {
		mend := n.Cut(1, Anyone)
		_, err := near.Write([]byte{1})
		require.NoError(t, err)
		began := time.Now()
		_, err = far.Read(make([]byte, 1))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(began), delay)

		server.End()
		require.NoError(t, near.SetDeadline(time.Now().Add(time.Minute)))
		_, err = near.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		_, err = n.Process(0).Dial(t.Context(), &net.Dialer{Timeout: time.Second}, "127.0.0.1:80")
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Positive(t, n.Held(1))

		mend()
		require.NoError(t, near.SetDeadline(time.Time{}))
		_, err = near.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		_, err = near.Write([]byte{1})
		require.ErrorIs(t, err, syscall.EPIPE)
		_, err = n.Process(0).Dial(t.Context(), new(net.Dialer), "127.0.0.1:80")
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestAResetEndsBothSides(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, _ *Process, near, far net.Conn) {
		time.AfterFunc(time.Second, n.ResetOne)
		_, err := near.Write(make([]byte, 2*window))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		_, err = far.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestADialersControlCanRefuse(t *testing.T) {
	refused := errors.New("refused")
	dialer := &net.Dialer{Control: func(string, string, syscall.RawConn) error { return refused }}
	_, err := New(Config{}).Process(0).Dial(t.Context(), dialer, "127.0.0.1:80")
	require.ErrorIs(t, err, refused)
}
