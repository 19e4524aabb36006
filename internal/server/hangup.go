package server

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasHungUp asks the kernel whether a client has closed its end, whatever is still unread.
func hasHungUp(socket net.Conn) (gone bool) {
	kernels, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := kernels.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			for again := true; again; {
				n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: pollHungUp}}, 0)
				gone, again = n > 0, errors.Is(err, unix.EINTR)
			}
		})
	}
	return gone || err != nil
}
