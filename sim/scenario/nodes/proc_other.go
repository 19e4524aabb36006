//go:build !linux

package nodes

import (
	"errors"
	"net"
	"syscall"
)

func childAttr() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func procUsage(int) Usage { return Usage{} }

func frozen(int) bool { return true }

func evict(string) error { return errors.New("dropping the page cache needs Linux") }

func dialler(net.Conn, map[int]int) (int, bool) { return 0, false }
