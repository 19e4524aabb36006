// Package apptest runs an app in a test: write chosen records and account events, then read the app's state.
//
//	func TestLikesAreCounted(t *testing.T) {
//		m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{myApp}})
//		post := m.Account("alice").Create("app.bsky.feed.post", `{"text": "hello"}`)
//		m.Account("bob").Create("app.bsky.feed.like", map[string]any{"subject": map[string]any{"uri": post}})
//		sums, err := m.Reader(myApp.Name).Sum(t.Context(), [][]byte{[]byte(post)})
//		...
//	}
//
// The app runs in a real node, whose disk and connections are in memory. Each write is signed, sent to the node
// and verified there, and the call returns once the app's rows can be read. So a test never waits or retries.
// It fails if the app returns an error or panics.
package apptest

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/nodeapi"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard/apps"
)

const (
	// Several shards show an app that it must not rely on an order across repos.
	usualShards = 2
	// patience only ends a test that has failed.
	patience = 2 * time.Minute
)

// Mirror is a node, and the accounts that it mirrors. It ends with its test. Use it from the test's goroutine.
type Mirror struct {
	*atmirror.Engine
	// Client reaches the node's routes, at URL.
	Client *http.Client
	URL    string

	t        testing.TB
	machine  machine.Machine
	server   *server
	password string
	owners   sync.Map // handle -> DID
	keys     int      // made so far
}

// Start runs a node with cfg's Apps and Routes. Settings such as Collections, Shards and Password apply too.
// Start chooses the directory, the addresses and the repos itself.
func Start(t testing.TB, cfg atmirror.Config) *Mirror {
	t.Helper()
	process := memnet.New(memnet.Config{}).Process(0)
	t.Cleanup(process.End)
	server, err := startServer(process)
	if err != nil {
		t.Fatalf("apptest: %v", err)
	}
	t.Cleanup(server.close)
	m := &Mirror{t: t, server: server, machine: machine.Machine{FS: vfs.NewMem(), Net: process, EntrySpacing: time.Millisecond, RankAfresh: true}}
	m.machine.HandleOwner = m.ownerOf
	m.Client = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return process.Dial(ctx, new(net.Dialer), address)
	}}}
	t.Cleanup(m.stop)
	m.start(cfg)
	return m
}

// Restart stops the node and starts it on the same data with another configuration, as an upgrade
// does. It returns once the newest version of each app has been given all that the mirror holds, and is live.
func (m *Mirror) Restart(cfg atmirror.Config) {
	m.t.Helper()
	m.stop()
	m.start(cfg)
}

func (m *Mirror) start(cfg atmirror.Config) {
	m.t.Helper()
	cfg.Dir, cfg.Listen, cfg.Relays, cfg.PLC = "/data", nodeAddress, []string{relayURL}, directoryURL
	cfg.PLCExport, cfg.SeedFrom, cfg.PeerListen, cfg.Join = "", "", "", nil
	cfg.Chosen, cfg.WholeNetwork, cfg.DIDs = true, false, nil
	cfg.AllowNet = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	cfg.Shards, cfg.CacheBytes = cmp.Or(cfg.Shards, usualShards), cmp.Or(cfg.CacheBytes, 8<<20)
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.NewTextHandler(m.t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	}
	engine, err := atmirror.Start(machine.With(m.t.Context(), m.machine), cfg)
	m.check(err)
	m.Engine, m.URL, m.password = engine, "http://"+engine.Addr(), cfg.Password
	m.await(engine.Ready)
	m.await(m.server.subscribed)
	for _, app := range cfg.Apps {
		m.await(func() error {
			isLive := func(v query.AppVersion) bool { return v.Name == app.Name && v.Version >= app.Version && v.Live }
			if versions := m.checkVersions(); !slices.ContainsFunc(versions, isLive) {
				return fmt.Errorf("version %d of app %s is not live yet: %+v", app.Version, app.Name, versions)
			}
			reader := engine.Reader(app.Name)
			if version, err := reader.Version(m.t.Context()); err != nil || version < app.Version {
				return fmt.Errorf("app %s is not at version %d yet: %w", app.Name, app.Version, cmp.Or(err, atmirror.ErrLoading))
			}
			_, err := reader.Sum(m.t.Context(), nil)
			return err
		})
	}
}

// checkVersions lists the apps' versions, and fails the test if one has failed. One that is not live parks no repo.
func (m *Mirror) checkVersions() (versions []query.AppVersion) {
	m.t.Helper()
	m.Get("/v1/apps", &versions)
	for _, v := range versions {
		if strings.HasPrefix(v.WaitingFor, apps.FailedOn) {
			m.t.Fatalf("apptest: version %d of app %s: %s", v.Version, v.Name, v.WaitingFor)
		}
	}
	return versions
}

func (m *Mirror) stop() {
	m.Client.CloseIdleConnections()
	if m.Engine == nil {
		return
	}
	if err := m.Close(); err != nil {
		m.t.Errorf("apptest: %v", err)
	}
}

// Get asks one of the node's routes, with the Password if there is one. It decodes
// the JSON into reply unless that is nil, and returns the status code.
func (m *Mirror) Get(path string, reply any) int {
	m.t.Helper()
	req, err := nodeapi.NewRequest(m.t.Context(), http.MethodGet, m.URL, path, m.password, nil)
	m.check(err)
	return m.do(req, reply)
}

func (m *Mirror) do(req *http.Request, reply any) int {
	m.t.Helper()
	resp, err := m.Client.Do(req)
	m.check(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if m.check(err); reply != nil && json.Unmarshal(body, reply) != nil {
		m.t.Fatalf("apptest: the reply to %s is no %T: %s %.200q", req.URL.Path, reply, resp.Status, body)
	}
	return resp.StatusCode
}

func (m *Mirror) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatalf("apptest: %v", err)
	}
}

// await returns once done does not fail.
func (m *Mirror) await(done func() error) {
	m.t.Helper()
	began := time.Now()
	for err := done(); err != nil; err = done() {
		if time.Since(began) > patience {
			m.check(err)
		}
		time.Sleep(min(time.Since(began)/8, 20*time.Millisecond))
	}
}
