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

// sendRequests writes each host's log in parts, of which the last is short.
func (n *Network) sendRequests(w io.Writer) error {
	out := gob.NewEncoder(w)
	for _, h := range n.hosts {
		if !n.servesHost(h) {
			continue
		}
		var part []Request
		for _, request := range h.Log().All() {
			if part = append(part, request); len(part) == logChunk {
				if err := out.Encode(part); err != nil {
					return err
				}
				part = part[:0]
			}
		}
		if err := out.Encode(part); err != nil {
			return err
		}
	}
	return nil
}

// lostCommit is a commit that only its host is to know of.
type lostCommit struct {
	Repo int
	At   time.Time
}

// loseRemotely has the remote hosts make the commits that a lose-last fault has just made in the truth.
func (n *Network) loseRemotely(f *fault) error {
	return n.eachRemote(n.ctx, func(ctx context.Context, _ int, r *remote) error { return r.call(ctx, losePath, f.lost) })
}

func (n *Network) lose(commits []lostCommit) error {
	for _, c := range commits {
		if c.Repo < 0 || c.Repo >= len(n.accounts) {
			return fmt.Errorf("the network has no repo %d", c.Repo)
		}
		if n.plays(c.Repo) {
			a := n.account(c.Repo)
			a.locked(func() { n.commitAs(a, c.At, "lose-last", nil) })
		}
	}
	return nil
}

// CollectRequests fetches the logs of remote hosts, which are empty until then. Call it once.
func (n *Network) CollectRequests(ctx context.Context) error {
	if !n.cfg.RemoteHosts {
		return nil
	}
	return n.eachRemote(ctx, func(ctx context.Context, part int, r *remote) error {
		return r.post(ctx, requestsPath, nil, func(body io.Reader) error {
			in := gob.NewDecoder(body)
			for _, h := range n.hosts {
				if !n.relays[part].carries(h.Index) {
					continue
				}
				for more := true; more; {
					var requests []Request
					if err := in.Decode(&requests); err != nil {
						return err
					}
					for _, request := range requests {
						h.Log().addRequest(request)
					}
					more = len(requests) == logChunk
				}
			}
			return nil
		})
	})
}
