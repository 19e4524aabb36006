// Package guard makes HTTP requests to servers that strangers have named.
//
// An address is judged when it is dialled, after name resolution, so neither a
// redirect nor a DNS answer that changes can lead inside. For the same reason
// no proxy is ever used.
package guard

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/machine"
)

// ErrRefused means that a request was not allowed to leave.
var ErrRefused = errors.New("host refused by the address guard")

const (
	dialTimeout   = 10 * time.Second
	idleTimeout   = 30 * time.Second
	maxHeaderSize = 64 << 10
)

var (
	globalIPv6 = netip.MustParsePrefix("2000::/3")
	notPublic  = prefixes(
		"0.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16", "172.16.0.0/12",
		"192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "192.168.0.0/16", "198.18.0.0/15",
		"198.51.100.0/24", "203.0.113.0/24", "224.0.0.0/4", "240.0.0.0/4",
		"2001::/23", "2002::/16", // Teredo and 6to4 can wrap a private IPv4 address.
		"2001:db8::/32", "3fff::/20",
	)
)

func prefixes(texts ...string) (out []netip.Prefix) {
	for _, text := range texts {
		out = append(out, netip.MustParsePrefix(text))
	}
	return out
}

// AllowNet lists the addresses that are exempt from the guard.
type AllowNet []netip.Prefix

// Contains says whether addr is exempt.
func (a AllowNet) Contains(addr netip.Addr) bool {
	return slices.ContainsFunc(a, func(p netip.Prefix) bool { return p.Contains(addr.Unmap()) })
}

// Check says why target may not be dialled, or returns nil. Outside a, only
// HTTPS to port 443 of a public address may.
func (a AllowNet) Check(target netip.AddrPort, tls bool) error {
	addr := target.Addr().Unmap()
	switch {
	case a.Contains(addr):
		return nil
	case !addr.Is4() && !globalIPv6.Contains(addr), AllowNet(notPublic).Contains(addr):
		return fmt.Errorf("%w: %s is not a public address, and --allow-net does not cover it", ErrRefused, addr)
	case !tls:
		return fmt.Errorf("%w: plain HTTP to %s needs --allow-net", ErrRefused, addr)
	case target.Port() != 443:
		return fmt.Errorf("%w: port %d of %s needs --allow-net", ErrRefused, target.Port(), addr)
	}
	return nil
}

// Client sends requests. It follows no redirects.
type Client struct {
	// Net is the real network if nil. Set it before the first request.
	Net machine.Network

	allow                  AllowNet
	secure, plain, trusted *http.Transport
	sockets                *semaphore.Weighted
}

// NewClient returns a client that also reaches the addresses in allow. It has at
// most so many sockets open, which is enough for one request in every DialSockets.
func NewClient(allow AllowNet, sockets int) *Client {
	c := &Client{allow: allow, sockets: semaphore.NewWeighted(int64(sockets))}
	c.secure = c.newTransport(func(a netip.AddrPort) error { return allow.Check(a, true) })
	c.plain = c.newTransport(func(a netip.AddrPort) error { return allow.Check(a, false) })
	c.trusted = c.newTransport(func(netip.AddrPort) error { return nil })
	return c
}

func newDialer(check func(netip.AddrPort) error) *net.Dialer {
	return &net.Dialer{Timeout: dialTimeout, Control: func(_, address string, _ syscall.RawConn) error {
		target, err := netip.ParseAddrPort(address)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		return check(target)
	}}
}

func (c *Client) newTransport(check func(netip.AddrPort) error) *http.Transport {
	dialer := newDialer(check)
	return &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return connect(ctx, func(ctx context.Context) (net.Conn, error) { return c.dial(ctx, dialer, address) })
		},
		Proxy:                  refuseRepeat,
		ForceAttemptHTTP2:      true,
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: idleTimeout},
		TLSHandshakeTimeout:    dialTimeout,
		MaxResponseHeaderBytes: maxHeaderSize,
		IdleConnTimeout:        idleTimeout,
		MaxIdleConns:           4096,
		MaxIdleConnsPerHost:    1024,
	}
}

// Precheck refuses what can be refused without resolving a name. It saves
// waiting for a permit; Do does not depend on it.
func (c *Client) Precheck(u *url.URL) error {
	tls, port := u.Scheme == "https", u.Port()
	if port == "" {
		port = "443" // Check looks at the port only for HTTPS.
	}
	if target, err := netip.ParseAddrPort(net.JoinHostPort(u.Hostname(), port)); err == nil {
		return c.allow.Check(target, tls)
	}
	if len(c.allow) == 0 && (!tls || port != "443") {
		return fmt.Errorf("%w: plain HTTP and ports other than 443 need --allow-net", ErrRefused)
	}
	return nil
}

// Do sends req, past the guard if trusted. Reading the body fails beyond
// maxBytes after decompression. Only its context bounds the wait for the reply.
// A trace in its context must be its alone, and have neither WroteHeaders nor TLSHandshakeDone.
func (c *Client) Do(req *http.Request, trusted bool, maxBytes int64) (*http.Response, error) {
	transport := c.plain
	if trusted {
		transport = c.trusted
	} else if req.URL.Scheme == "https" {
		transport = c.secure
	}
	ctx, abandon := newAttempt(req)
	resp, err := transport.RoundTrip(req.WithContext(ctx))
	if err != nil {
		abandon()
		return nil, err
	}
	resp.Body = &cappedBody{resp.Body, maxBytes}
	return resp, nil
}

// Close drops the idle connections.
func (c *Client) Close() {
	for _, t := range []*http.Transport{c.secure, c.plain, c.trusted} {
		t.CloseIdleConnections()
	}
}
