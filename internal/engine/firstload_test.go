package engine

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/sim"
)

// gated passes on the requests that allow lets through, and keeps the others waiting.
func gated(t *testing.T, target string, allow func(*http.Request) <-chan struct{}) string {
	u, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(u)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-allow(r):
			proxy.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func never(*http.Request) <-chan struct{} { return nil }

// The export's oldest entries, which have retired keys, are held back. So is every lookup.
func TestReposLoadUnderTheirCurrentKeysWhileTheExportIsStillRead(t *testing.T) {
	network := sim.Config{Seed: 89, Repos: sim.ReposConfig{Count: 300, MaxRecords: 2}}
	network.Directory = sim.DirectoryConfig{Junk: 8000, Rotated: true, Page: 50, Stream: true}
	open, oldest := make(chan struct{}), make(chan struct{})
	close(open)
	export := func(r *http.Request) <-chan struct{} {
		if after := r.FormValue("after"); len(after) == 2 {
			return oldest
		}
		return open
	}
	w := newWorld(t, network, func(c *Config) { c.PLC, c.PLCExport = gated(t, c.PLC, never), gated(t, c.PLC, export) })
	w.converge()
	require.Equal(t, identity.Reading, w.node.Resolver().Progress().State)
	keys := map[string]actor.State{}
	for _, repo := range w.repos() {
		keys[repo.DID()] = w.storedState(repo.DID())
	}

	close(oldest)
	w.eventually(func() error {
		for did, was := range keys {
			s := w.storedState(did)
			if require.Equal(t, was.Key, s.Key); s.FormerKeys == "" {
				return fmt.Errorf("the older key of %s has not been seen", did)
			}
		}
		if p := w.node.Resolver().Progress(); p.State != identity.Following || !p.Streaming {
			return fmt.Errorf("the export stands at %+v", p)
		}
		return nil
	})
	w.injectEach(sim.Fault{Kind: "rotate-key", Silent: true}, w.repos()[:3])
	w.eventually(func() error {
		if did := w.repos()[2].DID(); w.storedState(did).Key == keys[did].Key {
			return fmt.Errorf("the new key of %s has not been seen", did)
		}
		return nil
	})
}

func TestLookupsLoadTheReposWhileTheExportDoesNotAnswer(t *testing.T) {
	w := newWorld(t, small(90, 60), func(c *Config) {
		c.PLCExport = gated(t, c.PLC, never)
	})
	w.converge()
	w.audit()
}
