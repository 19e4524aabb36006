package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/machine"
)

// ErrNoSocket means that a request did not leave for want of a socket, which is no fault of its host.
var ErrNoSocket = errors.New("no socket is free")

const (
	// DialSockets is how many sockets a dial may have open at once: for two DNS
	// queries, and then for two address families.
	DialSockets = 2
	socketWait  = 100 * time.Millisecond
)

// dial connects within the client's sockets. If all are taken it closes the idle
// connections, since the transports cannot bound those that speak HTTP/2.
func (c *Client) dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	if !c.sockets.TryAcquire(DialSockets) {
		wait, cancel := context.WithTimeout(context.WithoutCancel(ctx), socketWait)
		defer cancel()
		if c.Close(); c.sockets.Acquire(wait, DialSockets) != nil {
			return nil, ErrNoSocket
		}
	}
	conn, err := cmp.Or(c.Net, machine.TCP).Dial(ctx, dialer, address)
	if err == nil {
		c.sockets.Release(DialSockets - 1)
		return &socket{conn, sync.OnceFunc(func() { c.sockets.Release(1) })}, nil
	}
	if c.sockets.Release(DialSockets); files.Short(err) {
		c.Close()
		err = fmt.Errorf("%w: %w", ErrNoSocket, err)
	}
	return nil, err
}

type socket struct {
	net.Conn
	release func()
}

func (s *socket) Close() error {
	defer s.release()
	return s.Conn.Close()
}
