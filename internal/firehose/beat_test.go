package firehose

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/memnet"
)

// readOnTheBeat sends a piece each millisecond for a second. It returns the longest wait of one, and when the reader had caught up.
func readOnTheBeat(t *testing.T, pieceBytes int) (longest time.Duration, caughtUp []time.Time) {
	const pieces = 1000
	machines := memnet.New(memnet.Config{})
	listener, err := machines.Process(0).Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := machines.Process(1).Dial(t.Context(), new(net.Dialer), listener.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := listener.Accept()
	require.NoError(t, err)
	began := time.Now()
	go func() {
		defer far.Close()
		for i := range pieces {
			_, _ = far.Write(bytes.Repeat([]byte{byte(i)}, pieceBytes))
			time.Sleep(time.Until(began.Add(time.Duration(i+1) * ms)))
		}
	}()
	in := &socket{Conn: near, time: &defaultTiming, open: true, caughtUp: func() { caughtUp = append(caughtUp, time.Now()) }}
	for read, buf := 0, make([]byte, readBufferBytes); ; {
		n, err := in.Read(buf)
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, pieces*pieceBytes, read, "the end comes after all that was read ahead")
			return longest, caughtUp
		}
		require.True(t, buf[0] == byte(read/pieceBytes) && buf[n-1] == byte((read+n-1)/pieceBytes))
		longest, read = max(longest, time.Since(began)-time.Duration(read/pieceBytes)*ms), read+n
	}
}

func TestABusyStreamIsReadOnTheBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		longest, caughtUp := readOnTheBeat(t, 10<<10)
		require.LessOrEqual(t, longest, defaultTiming.beat)
		for _, at := range caughtUp[len(caughtUp)-20:] {
			sinceBeat := (time.Duration(clock.Steady(at).UnixNano()) + defaultTiming.ahead) % defaultTiming.beat
			require.LessOrEqual(t, sinceBeat, ms)
		}
	})
}

func TestASlowStreamWaitsForNoBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		longest, _ := readOnTheBeat(t, 1<<10)
		require.LessOrEqual(t, longest, defaultTiming.gather)
	})
}
