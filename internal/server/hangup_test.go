package server

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestAHangUpIsSeenBehindAnUnreadRequest(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	near, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	far, err := socket.Accept()
	require.NoError(t, err)
	defer far.Close()
	_, err = near.Write([]byte("POST"))
	require.NoError(t, err)
	_, err = far.Read(make([]byte, 1))
	require.NoError(t, err)
	require.False(t, hasHungUp(far))
	require.NoError(t, near.Close())
	require.Eventually(t, func() bool { return hasHungUp(far) }, testenv.Patience, time.Millisecond)
}
