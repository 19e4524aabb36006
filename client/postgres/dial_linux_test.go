//go:build interop

package postgres

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/atmirror/client"
)

// A machine's death takes a network namespace to stage, so this asks the two kernels' sockets.
func TestBothEndsGiveUpOnDataThatIsNotAcknowledged(t *testing.T) {
	s := startScripted(t)
	var server, own int
	seen := errors.New("seen")
	err := Sink{
		Database: s.database, Nodes: []string{s.node}, Feed: client.Feed{Name: "a"}, Apply: WriteRecords,
		Setup: func(ctx context.Context, tx pgx.Tx) error {
			socket, err := tx.Conn().PgConn().Conn().(*net.TCPConn).SyscallConn()
			require.NoError(t, err)
			require.NoError(t, socket.Control(func(fd uintptr) { own, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) }))
			require.NoError(t, tx.QueryRow(ctx, `SELECT current_setting('tcp_user_timeout')::int`).Scan(&server))
			return seen
		},
	}.Run(t.Context())
	require.ErrorIs(t, err, seen)
	require.Equal(t, []int{20_000, 25_000}, []int{server, own})
}
