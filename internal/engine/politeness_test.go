package engine

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/sim"
)

func tinyRepos(seed uint64, repos int, group sim.HostGroup) sim.Config {
	return sim.Config{Seed: seed, Repos: sim.ReposConfig{Count: repos, MedianRecords: 1, MaxRecords: 2, Active: 1}, Hosts: []sim.HostGroup{group}}
}

func (w *world) hostStatus(host string) (h hosts.HostStatus) {
	w.eventually(func() error {
		sum, err := w.node.Hosts().Hosts(w.t.Context(), hosts.Query{Host: host})
		if err == nil && len(sum.Hosts) != 1 {
			return fmt.Errorf("%s is not known", host)
		} else if err == nil {
			h = sum.Hosts[0]
		}
		return err
	})
	return h
}

// tapped passes requests on to target, after showing them to see.
func tapped(t *testing.T, target string, see func(*http.Request)) string {
	u, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(u)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		see(r)
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAccountsThatAreTurnedAwayDoNotSlowTheirHost(t *testing.T) {
	for name, c := range map[string]struct {
		kind   string
		limits sim.Limits
	}{
		"429":              {"account-429", sim.Limits{}},
		"429, with limits": {"account-429", sim.Limits{Limit: 3000, RepoLimit: 6000, Window: sim.Duration(time.Minute)}},
		"503":              {"account-503", sim.Limits{}},
	} {
		t.Run(name, func(t *testing.T) {
			network := tinyRepos(131, 200, sim.HostGroup{Limits: c.limits})
			for i := range 20 {
				network.Faults = append(network.Faults, sim.Fault{Kind: c.kind, Repo: fmt.Sprint(i), Early: true})
			}
			w := newWorld(t, network)
			w.converge(w.repos()[20:]...)
			w.eventually(func() error {
				if h := w.hostStatus(w.net.Hosts()[0].URL); h.FetchRate > 0 && h.FetchRate < 20 || h.State == "unreachable" || h.PausedSeconds > 0 {
					return fmt.Errorf("the host is misjudged: %+v", h)
				}
				return nil
			})
		})
	}
}

func TestOneRetryAfterIsWaitedOutAndForgotten(t *testing.T) {
	const pause = 3 * time.Second
	network := tinyRepos(132, 100, sim.HostGroup{})
	network.Faults = []sim.Fault{{Kind: "host-retry-after", Early: true, For: sim.Duration(pause)}}
	w := newWorld(t, network)
	w.converge()
	host := w.net.Hosts()[0]
	require.GreaterOrEqual(t, host.Requests()[1].At.Sub(host.Requests()[0].At), pause)
	require.Zero(t, w.hostStatus(host.URL).FetchRate, "a limit was learnt")
}

func TestAHiddenCountIsSharedByListingAndFetching(t *testing.T) {
	w := newWorld(t, tinyRepos(133, 400, sim.HostGroup{Limits: sim.Limits{Limit: 30, RepoLimit: 60, HiddenLimit: 30, Window: sim.Duration(time.Second)}}))
	host := w.net.Hosts()[0].URL
	w.eventually(func() error {
		if err := w.node.Hosts().Sweep(t.Context(), host); err != nil {
			return err
		}
		if h := w.hostStatus(host); !h.SharedLimit || h.ListRate != h.FetchRate || h.ListRate < 25 || h.ListRate > 31 {
			return fmt.Errorf("have %+v", h)
		}
		return nil
	})
}

func TestEveryRequestNamesTheOperator(t *testing.T) {
	var agents sync.Map // by the first part of the path
	see := func(r *http.Request) {
		kind, _, _ := strings.Cut(r.URL.Path, ":")
		agents.Store(kind+" "+r.UserAgent(), true)
	}
	w := newWorld(t, tinyRepos(134, 5, sim.HostGroup{NeedsContact: true}), func(c *Config) {
		c.Contact, c.PLC, c.Relays = "ops@example.test (Sam)", tapped(t, c.PLC, see), []string{tapped(t, c.Relays[0], see)}
	})
	w.converge()
	const agent = ` atmirror (+https://github.com/larkfeed/atmirror; contact: ops@example.test \(Sam\))`
	w.eventually(func() error {
		for _, path := range []string{"/export", "/xrpc/com.atproto.sync.subscribeRepos", "/xrpc/com.atproto.sync.listHosts"} {
			if _, ok := agents.Load(path + agent); !ok {
				return fmt.Errorf("no request for %s has named the operator", path)
			}
		}
		return nil
	})
	for key := range agents.Range {
		require.True(t, strings.HasSuffix(key.(string), agent), key)
	}
}

func TestARelayThatADIDNamesIsNotListed(t *testing.T) {
	for name, maxPages := range map[string]int{"our own": 0, "another": 1} {
		t.Run(name, func(t *testing.T) {
			network := tinyRepos(135, 600, sim.HostGroup{})
			network.Faults = []sim.Fault{{Kind: "name-relay", Repo: "0", Early: true}}
			w := newWorld(t, network, func(c *Config) {
				if name == "another" {
					c.Relays = []string{tapped(t, c.Relays[0], func(*http.Request) {})}
				}
			})
			w.eventually(func() error {
				if info, err := w.node.Repo(t.Context(), w.net.Repo(0).DID()); err != nil || info.Host != w.net.RelayURL() {
					return fmt.Errorf("have %+v: %w", info, err)
				}
				return nil
			})
			named := time.Now()
			w.eventually(func() error { // By a later listing of the true host, the relay's would have begun.
				if h := w.hostStatus(w.net.Hosts()[0].URL); h.LastSweep.Before(named.Add(time.Second)) {
					return fmt.Errorf("have %+v: %w", h, w.node.Hosts().Sweep(t.Context(), h.Host))
				}
				if err := w.node.Hosts().Sweep(t.Context(), w.net.RelayURL()); err == nil {
					return errors.New("the relay is listed")
				}
				return nil
			})
			pages := slices.DeleteFunc(w.net.RelayRequests(), func(r sim.Request) bool { return r.Endpoint != "listRepos" })
			require.LessOrEqual(t, len(pages), maxPages+1, "beside the one page that is read for takedowns")
		})
	}
}
