package sim

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"time"
)

// server is something to serve. Its place decides its port, and its origin is written to url.
type server struct {
	place   int
	url     *string
	handler http.Handler // nil gives the port up again
}

// firstHost is the place of host 0, after the relay, the spare relay and the directory.
const firstHost = 3

func (n *Network) startServers(ctx context.Context) (err error) {
	if n.cfg.TLS {
		if n.authority, err = newAuthority(); err != nil {
			return err
		}
	}
	n.directory = &directory{net: n, latest: map[int]*operation{}}
	n.directory.gate.setLimits(n.cfg.Directory.Limits)
	servers := []server{{0, &n.relays[0].url, n.relays[0]}, {1, &n.spare.url, n.spare}, {2, &n.directory.url, n.directory}}
	serveHosts := func() {}
	if !n.sharesPorts {
		servers = append(servers, n.hostServers()...)
	} else if serveHosts, err = n.openSharedPorts(); err != nil {
		return err
	}
	firstRelay := firstHost + len(n.hosts)
	if n.cfg.RemoteHosts {
		firstRelay = firstHost
	}
	for i, r := range n.relays[1:] {
		servers = append(servers, server{firstRelay + i, &r.url, r})
	}
	if err = n.open(servers, func() error { return n.loadRemotes(ctx) }); err == nil {
		serveHosts()
	}
	return err
}

// hostServers gives the hosts that this process serves consecutive places.
func (n *Network) hostServers() (servers []server) {
	for _, h := range n.hosts {
		switch {
		case !n.servesHost(h):
		case h.Group.Dead == DeadRefuses:
			servers = append(servers, server{firstHost + len(servers), &h.URL, nil})
		default:
			servers = append(servers, server{firstHost + len(servers), &h.URL, http.HandlerFunc(h.serve)})
		}
	}
	return servers
}

// open listens for all the servers, calls prepare, and only then serves them. So every address is
// known before the first request is answered, as documents and redirects name them.
func (n *Network) open(servers []server, prepare func() error) (err error) {
	var listeners []net.Listener
	defer func() {
		for i, listener := range listeners {
			if err == nil && servers[i].handler != nil {
				n.serve(n.secure(listener), servers[i].handler, nil)
			} else {
				listener.Close()
			}
		}
	}()
	for _, s := range servers {
		listener, err := n.listen(s.place)
		if err != nil {
			return err
		}
		*s.url, listeners = n.origin(listener.Addr().String()), append(listeners, listener)
	}
	return prepare()
}

// listen opens the listener of server i. Hosts get 127.1.0.1 and so on, where the system has those addresses.
func (n *Network) listen(i int) (net.Listener, error) {
	port := strconv.Itoa(n.port(i))
	address := n.cfg.Address
	if address == "" {
		address = "127.0.0.1"
		if h := i - firstHost; h >= 0 {
			if listener, err := n.cfg.Listen(net.JoinHostPort(loopbackOf(h).String(), port)); err == nil {
				return listener, nil
			}
		}
	}
	return n.cfg.Listen(net.JoinHostPort(address, port))
}

func (n *Network) serve(listener net.Listener, handler http.Handler, onState func(net.Conn, http.ConnState)) {
	server := &http.Server{
		Handler:           handler,
		ConnState:         onState,
		ReadHeaderTimeout: time.Minute,
		IdleTimeout:       90 * time.Second,
		BaseContext:       func(net.Listener) context.Context { return n.ctx },
	}
	if n.cfg.TLS { // It would tell of each client that gives up during a handshake.
		server.ErrorLog = log.New(io.Discard, "", 0)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.servers = append(n.servers, server)
	go server.Serve(listener) //nolint:errcheck // It returns only when Close has closed the listener.
}

// port returns the port of the server in a place, or 0 for any.
func (n *Network) port(place int) int {
	if n.cfg.BasePort == 0 {
		return 0
	}
	return n.cfg.BasePort + place
}

// origin returns the URL of the server at an IP address and port.
func (n *Network) origin(address string) string {
	if n.cfg.TLS {
		return "https://" + address
	}
	return "http://" + address
}

// hostNamed returns the host at an IP address and port, or nil.
func (n *Network) hostNamed(address string) *Host {
	n.indexHosts.Do(func() {
		n.hostsByURL = make(map[string]*Host, len(n.hosts))
		for _, h := range n.hosts {
			n.hostsByURL[h.URL] = h
		}
	})
	return n.hostsByURL[n.origin(address)]
}
