package sim

import (
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// listenOnLoopback takes a port of every loopback address, and of no other. A port that refuses is
// bound and does not listen, so that no other program can take it. A silent one drops every packet.
func listenOnLoopback(port int, dead string) (net.Listener, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "hosts")
	defer file.Close()
	err = unix.BindToDevice(fd, "lo")
	if err == nil && dead != DeadRefuses {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	if err == nil && dead == DeadSilent {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}
	if err == nil {
		err = unix.Bind(fd, &unix.SockaddrInet4{Port: port})
	}
	if err == nil && dead != DeadRefuses {
		err = unix.Listen(fd, unix.SOMAXCONN)
	}
	if err != nil {
		return nil, fmt.Errorf("open port %d for the hosts: %w", port, err)
	}
	return net.FileListener(file)
}
