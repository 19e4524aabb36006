package server

import (
	"net"

	"golang.org/x/sys/unix"
)

const pollHungUp = unix.POLLRDHUP

// limitUnsent applies unsentBytes to every connection that the socket will accept.
// A kernel that refuses only spends more memory on slow clients.
func limitUnsent(socket *net.TCPListener) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}
