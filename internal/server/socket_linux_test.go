package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/atmirror/internal/machine"
)

// Without the limit, a write to a slow client wakes only after megabytes, which outlasts its deadline.
func TestAcceptedConnectionsHaveTheLimitOnUnsentBytes(t *testing.T) {
	socket, err := machine.TCP.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	limitUnsent(socket.(*net.TCPListener))
	near, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := socket.Accept()
	require.NoError(t, err)
	defer far.Close()
	raw, err := far.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		limit, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		require.NoError(t, err)
		require.Equal(t, unsentBytes, limit)
	}))
}
