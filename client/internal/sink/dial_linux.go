package sink

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged covers the time in which data is on its way, when no keepalives are sent.
func limitUnacknowledged(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds())) // A Unix socket needs none.
	})
}
