//go:build !linux

package server

import (
	"net"

	"golang.org/x/sys/unix"
)

const pollHungUp = unix.POLLHUP

func limitUnsent(*net.TCPListener) {}
