//go:build !linux

package sim

import (
	"errors"
	"net"
)

func listenOnLoopback(int, string) (net.Listener, error) { return nil, errors.ErrUnsupported }
