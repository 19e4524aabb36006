package guard

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARequestThatIsGivenUpLeavesNoHandshakeRunning(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	go NewClient(prefixes("127.0.0.0/8"), 2).Do(req, false, 1) //nolint:errcheck // There is no reply.
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	giveUp()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(dialTimeout-time.Second)))
	_, err = io.Copy(io.Discard, conn)
	require.NoError(t, err)
}
