package sim

// One machine cannot send the exports that a large cluster loads. So with Config.RemoteHosts each
// RelayServer also serves the hosts whose commits it makes, and keeps their logs until they are collected.

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"time"
)

// addressOf returns the IP address in a remote relay's origin, on which its hosts are served too.
func addressOf(origin string) (netip.Addr, error) {
	u, err := url.Parse(origin)
	if err != nil {
		return netip.Addr{}, err
	}
	addr, err := netip.ParseAddr(u.Hostname())
	if err != nil {
		return addr, fmt.Errorf("with remote hosts, a relay must be named by its IP address: %w", err)
	}
	return addr, nil
}

// servesHost reports whether this process answers a host's requests.
func (n *Network) servesHost(h *Host) bool {
	if n.only != nil {
		return n.cfg.RemoteHosts && n.only.carries(h.Index)
	}
	return !n.cfg.RemoteHosts
}

// startHosts serves a RelayServer's hosts, and returns their origins by number.
func (n *Network) startHosts() (map[int]string, error) {
	addr, err := addressOf(n.cfg.RemoteRelays[n.only.part])
	if err != nil {
		return nil, err
	}
	n.cfg.Address = addr.String()
	if err := n.open(n.hostServers(), func() error { return nil }); err != nil {
		return nil, err
	}
	urls := map[int]string{}
	for _, h := range n.hosts {
		if n.servesHost(h) {
			urls[h.Index] = h.URL
		}
	}
	return urls, nil
}

// sendRequests writes each host's log, with its times moved to the clock of the machine that asked at now.
// They come out early by the time that the question took, so none seems to follow what it caused.
func (n *Network) sendRequests(w io.Writer, now time.Time) error {
	ahead, out := time.Since(now), gob.NewEncoder(w)
	for _, h := range n.hosts {
		if !n.servesHost(h) {
			continue
		}
		requests := h.Requests()
		for i := range requests {
			requests[i].At = requests[i].At.Add(-ahead)
		}
		if err := out.Encode(requests); err != nil {
			return err
		}
	}
	return nil
}

// CollectRequests fetches the logs of remote hosts. Until then, their Requests are empty.
func (n *Network) CollectRequests(ctx context.Context) error {
	if !n.cfg.RemoteHosts {
		return nil
	}
	return n.eachRemote(ctx, func(ctx context.Context, part int, r *remote) error {
		return r.post(ctx, requestsPath, time.Now(), func(body io.Reader) error {
			in := gob.NewDecoder(body)
			for _, h := range n.hosts {
				if !n.relays[part].carries(h.Index) {
					continue
				}
				var requests []Request
				if err := in.Decode(&requests); err != nil {
					return err
				}
				h.collected.Store(&requests)
			}
			return nil
		})
	})
}
