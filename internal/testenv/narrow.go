package testenv

import (
	"context"
	"net"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/machine"
)

// Narrow is a network on which what comes from one server passes a limiter, a burst at a time.
type Narrow struct {
	machine.Network
	To      string // the server's origin
	Limiter *rate.Limiter
}

// Dial implements machine.Network.
func (n Narrow) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, dialer, address)
	if err != nil || !strings.HasSuffix(n.To, "//"+address) {
		return conn, err
	}
	return narrowConn{conn, n.Limiter}, nil
}

type narrowConn struct {
	net.Conn
	limiter *rate.Limiter
}

func (c narrowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.limiter.Burst())])
	time.Sleep(c.limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}
