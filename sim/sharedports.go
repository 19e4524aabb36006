package sim

// A process may have about 20,000 files open, which is too few for a listener on each of 30,000 hosts.
// So a large network's hosts share four ports, and are told apart by the loopback address that was dialled.

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync/atomic"
)

const (
	// maxOwnPorts is the most hosts that get a listener each.
	maxOwnPorts = 1000
	// maxHanging is the most connections that dead hosts accept. Further ones wait in the kernel, which feels the same.
	maxHanging = 6000
	// With more connections than maxKeptAlive, hosts of up to smallHostRepos hang up after each reply.
	maxKeptAlive   = 6000
	smallHostRepos = 100

	hostsPerSubnet = 250
)

// The ways in which a host can be dead from the start.
const (
	DeadRefuses = "refuse" // connections are refused
	DeadHangs   = "hang"   // connections are accepted, and never answered
	DeadSilent  = "silent" // attempts to connect get no answer
)

func (c Config) sharesPorts() bool {
	hosts := 0
	for _, g := range c.Hosts {
		hosts += max(g.Count, 1)
	}
	return hosts > maxOwnPorts && c.Address == "" && c.Listen == nil && runtime.GOOS == "linux" && (!c.RemoteHosts || len(c.RemoteRelays) == 0)
}

// loopbackOf returns a host's own address: 127.1.0.1 for host 0, and so on.
func loopbackOf(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, byte(host / hostsPerSubnet), byte(1 + host%hostsPerSubnet)})
}

// openSharedPorts gives every host its URL, and returns a function that begins to serve them.
func (n *Network) openSharedPorts() (serve func(), err error) {
	listeners := map[string]net.Listener{}
	for i, dead := range []string{"", DeadRefuses, DeadHangs, DeadSilent} {
		listener, err := listenOnLoopback(n.port(firstHost+i), dead)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(n.ctx, func() { listener.Close() })
		listeners[dead] = listener
	}
	for _, h := range n.hosts {
		port := listeners[h.Group.Dead].Addr().(*net.TCPAddr).AddrPort().Port()
		h.URL = n.origin(netip.AddrPortFrom(loopbackOf(h.Index), port).String())
	}
	return func() {
		n.serveLive(n.secure(listeners[""]))
		n.serveHanging(n.secure(listeners[DeadHangs]))
	}, nil
}

// dialled returns the host whose address a request came to. It breaks the connection if there is none.
func (n *Network) dialled(r *http.Request) *Host {
	h := n.hostNamed(r.Context().Value(http.LocalAddrContextKey).(net.Addr).String())
	if h == nil {
		panic(http.ErrAbortHandler)
	}
	return h
}

func (n *Network) serveLive(listener net.Listener) {
	var open atomic.Int64
	n.serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := n.dialled(r)
		if open.Load() > maxKeptAlive && h.Repos <= smallHostRepos {
			w.Header().Set("Connection", "close")
		}
		h.serve(w, r)
	}), func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			open.Add(1)
		case http.StateClosed:
			open.Add(-1)
		}
	})
}

func (n *Network) serveHanging(listener net.Listener) {
	open := make(chan struct{}, maxHanging)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.dialled(r).serve(w, r) })
	n.serve(listener, handler, func(_ net.Conn, state http.ConnState) {
		var enter, leave chan struct{}
		switch state {
		case http.StateNew: // The server accepts no other meanwhile.
			enter = open
		case http.StateClosed:
			leave = open
		default:
			return
		}
		select {
		case enter <- struct{}{}:
		case <-leave:
		case <-n.ctx.Done():
		}
	})
}
