package guard

import (
	"cmp"
	"context"
	"net"
	"net/netip"

	"github.com/larkfeed/atmirror/internal/machine"
)

// Network returns one that dials only the addresses that a request may go to, and within the client's sockets.
func (c *Client) Network(tls bool) machine.Network {
	return guarded{cmp.Or(c.Net, machine.TCP), c, newDialer(func(a netip.AddrPort) error { return c.allow.Check(a, tls) })}
}

type guarded struct {
	machine.Network
	client *Client
	dialer *net.Dialer
}

func (g guarded) Dial(ctx context.Context, _ *net.Dialer, address string) (net.Conn, error) {
	return g.client.dial(ctx, g.dialer, address)
}
