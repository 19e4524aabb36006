package server_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// patternsIn finds a router's patterns, which it has no method for. So the test sees a route however it was added.
func patternsIn(v reflect.Value) (patterns []string) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() && v.Type().Elem().Name() == "pattern" {
			return []string{v.Elem().FieldByName("str").String()}
		}
		return patternsIn(v.Elem())
	case reflect.Struct:
		for i := range v.NumField() {
			patterns = append(patterns, patternsIn(v.Field(i))...)
		}
	case reflect.Slice, reflect.Map:
		for _, item := range v.Seq2() {
			patterns = append(patterns, patternsIn(item)...)
		}
	default:
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

func startGuarded(t *testing.T, public ...string) (m *mirrortest.Mirror, patterns []string) {
	m = mirrortest.Start(t, mirrortest.Small(8, 0), atmirror.Config{
		Password: "root", ReadPassword: "look", TapPassword: "tap", Public: public,
		Routes: func(mux *http.ServeMux, _ *atmirror.Engine) {
			ok := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
			for _, pattern := range []string{"GET /app/", "POST /app/write", "GET /apple", "GET /{name}", "GET /stats/mine", "GET /info/mine", "GET /resolve/mine"} {
				mux.Handle(pattern, ok)
			}
			mux.Handle("POST /app/read", atmirror.ReadOnly(ok))
			patterns = append(patternsIn(reflect.ValueOf(mux)), "/xrpc/{method}")
		},
	})
	return m, patterns
}

// ask returns a reply's status and headers. It hangs up on the body, which for a profile takes long.
func ask(t *testing.T, method, url, login string, header ...string) (int, http.Header) {
	req, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	if user, password, ok := strings.Cut(login, ":"); ok {
		req.SetBasicAuth(user, password)
	}
	for pair := range slices.Chunk(header, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := http.DefaultTransport.RoundTrip(req)
	require.NoError(t, err)
	resp.Body.Close()
	return resp.StatusCode, resp.Header
}

func TestEveryRouteAgainstEveryCredential(t *testing.T) {
	t.Parallel()
	// Any route that is not named here must need the admin.
	protocol := []string{
		"GET /xrpc/com.atproto.sync.getRepo", "GET /xrpc/com.atproto.sync.listRepos", "GET /xrpc/com.atproto.sync.getLatestCommit",
		"GET /xrpc/com.atproto.sync.getRepoStatus", "GET /xrpc/com.atproto.repo.getRecord", "GET /xrpc/com.atproto.repo.listRecords", "/xrpc/{method}",
		"GET /xrpc/com.atproto.repo.describeRepo", "GET /xrpc/com.atproto.identity.resolveHandle", "GET /xrpc/com.atproto.label.queryLabels",
		"GET /xrpc/com.atproto.sync.listReposByCollection", "GET /xrpc/network.bsky.jetstream.subscribeEvents", "GET /xrpc/network.bsky.jetstream.getZstdDictionary",
	}
	app, otherApp, files := []string{"GET /app/", "POST /app/read"}, []string{"GET /apple", "GET /{name}", "GET /stats/mine", "GET /info/mine", "GET /resolve/mine"}, []string{"GET /ui/"}
	stream := []string{"GET /subscribe"}
	taps := []string{"GET /channel", "POST /repos/add", "POST /repos/remove", "GET /resolve/{did}", "GET /info/{did}", "GET /stats/{name}", "GET /health"}
	reads := slices.Concat(protocol, stream, app, otherApp, files, []string{
		"GET /status/", "GET /metrics", "GET /v1/status", "GET /v1/history", "GET /v1/cluster", "GET /v1/hosts", "GET /v1/consumers", "GET /v1/apps", "GET /v1/collections", "GET /v1/partial",
		"GET /v1/repos", "GET /v1/repos/{did}", "GET /v1/repos/{did}/handle", "GET /v1/repos/{did}/erasure", "POST /v1/identities", "GET /health", "GET /info/{did}", "GET /stats/{name}",
	})
	for name, c := range map[string]struct{ paths, public []string }{
		"closed":       {},
		"the protocol": {[]string{"/xrpc/"}, slices.Concat(protocol, files)},
		"an app":       {[]string{"/app"}, slices.Concat(app, files)},
		"the root":     {[]string{"/"}, slices.Concat(protocol, stream, app, otherApp, files)},
		"Jetstream":    {[]string{"/subscribe"}, slices.Concat(stream, files)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, patterns := startGuarded(t, c.paths...)
			require.Subset(t, patterns, append([]string{"GET /v1/backup", "GET /channel", "POST /app/write"}, c.public...))
			for _, pattern := range patterns {
				method, path, ok := strings.Cut(pattern, " ")
				if !ok {
					method, path = http.MethodGet, pattern
				}
				url := m.URL + regexp.MustCompile(`{.*?}`).ReplaceAllString(path, "x") + "?seconds=1&node=none"
				public, probe := slices.Contains(c.public, pattern), path == "/readyz" || path == "/restartz"
				for login, refusal := range map[string]int{
					"": 401, "admin:": 401, "admin:wrong": 401, "reader:root": 401, "reader:look": 403, "admin:look": 403, "admin:root": 0, "admin:tap": 401, "reader:tap": 401,
				} {
					code, header := ask(t, method, url, login)
					if public || probe || refusal == 0 || refusal == 403 && slices.Contains(reads, pattern) || login == "admin:tap" && slices.Contains(taps, pattern) {
						assert.NotContains(t, []int{401, 403}, code, "%s as %q", pattern, login)
					} else {
						assert.Equal(t, refusal, code, "%s as %q", pattern, login)
					}
					assert.Equal(t, public, header.Get("Access-Control-Allow-Origin") == "*", "CORS of %s as %q", pattern, login)
				}
				code, _ := ask(t, method, url, "admin:root", "Origin", "https://other.test")
				assert.Equal(t, public, code != 403, "%s from another origin", pattern)
				code, _ = ask(t, http.MethodOptions, url, "", "Origin", "https://other.test", "Access-Control-Request-Method", method)
				assert.Equal(t, public, code == 204, "the preflight of %s", pattern)
			}
		})
	}
}

func TestAPublicPathOpensNothingBesideIt(t *testing.T) {
	t.Parallel()
	m, _ := startGuarded(t, "/app/")
	for _, path := range []string{"/app/../v1/backup", "/app/%2e%2e/apple", "/app%2Fx", "//app/../metrics", "/", "/nothing/here"} {
		code, _ := ask(t, http.MethodGet, m.URL+path, "")
		require.Equal(t, 401, code, path)
	}
}

func TestAccessThatCannotWorkIsRefused(t *testing.T) {
	t.Parallel()
	empty := httptest.NewServer(http.NotFoundHandler())
	defer empty.Close()
	for want, cfg := range map[string]atmirror.Config{
		"set ATMIRROR_PASSWORD":     {ReadPassword: "look"},
		"password for everything":   {Public: []string{"/xrpc/"}},
		"must differ":               {Password: "root", ReadPassword: "root"},
		"like /xrpc/":               {Password: "root", Public: []string{"xrpc"}},
		"no wildcard":               {Password: "root", Public: []string{"/xrpc/*"}},
		"/metrics cannot be public": {Password: "root", Public: []string{"/metrics"}},
		"/v1/feed/{name} cannot":    {Password: "root", Public: []string{"/v1/feed/x"}},
		"/channel cannot be public": {Password: "root", Public: []string{"/channel"}},
	} {
		cfg.Dir, cfg.Listen, cfg.Shards, cfg.Relays, cfg.PLC = t.TempDir(), "127.0.0.1:0", 1, []string{empty.URL}, empty.URL
		cfg.Logger = slog.New(slog.DiscardHandler)
		_, err := atmirror.Start(t.Context(), cfg)
		require.ErrorContains(t, err, want)
		require.ErrorContains(t, cfg.Validate(), want)
		written, err := os.ReadDir(cfg.Dir)
		require.NoError(t, err)
		require.Empty(t, written, "the refused start has founded or joined a cluster")
	}
}

func TestTheReadPasswordSeedsAMirror(t *testing.T) {
	t.Parallel()
	seed, _ := startGuarded(t)
	exports := seed.Net.Stats().Exports
	for i := range seed.Net.Hosts() { // So that nothing can come from them.
		require.NoError(t, seed.Net.Inject(sim.Fault{Kind: "host-down", Host: strconv.Itoa(i)}))
	}
	node, err := atmirror.Start(t.Context(), atmirror.Config{
		Dir: t.TempDir(), Listen: "127.0.0.1:0", Shards: 2, Relays: []string{seed.Net.RelayURL()}, PLC: seed.Net.DirectoryURL(),
		AllowNet: []netip.Prefix{netip.MustParsePrefix(seed.Net.AllowNet())}, Logger: slog.New(slog.DiscardHandler),
		SeedFrom: seed.URL, SeedPassword: "look",
	})
	require.NoError(t, err)
	defer node.Close()
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		repo, err := node.Reader("").Repo(t.Context(), seed.Net.Repo(0).DID())
		require.NoError(c, err)
		require.True(c, repo.Loaded)
	})
	require.Equal(t, exports, seed.Net.Stats().Exports)
}

func TestAnAppMayServeTheRoot(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(8, 0), atmirror.Config{Password: "root", Routes: func(mux *http.ServeMux, _ *atmirror.Engine) {
		for _, pattern := range []string{"GET /", "POST /xrpc/com.example.own", "app.test/"} {
			mux.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })
		}
	}})
	for request, want := range map[string]int{
		"GET /": 418, "GET /about": 418, "POST /xrpc/com.example.own": 418, "GET /v1/hosts": 200,
		"GET /xrpc/com.example.other": 501, "POST /xrpc/com.atproto.repo.createRecord": 501, "POST /xrpc/com.atproto.repo.getRecord": 501,
	} {
		method, path, _ := strings.Cut(request, " ")
		code, _ := ask(t, method, m.URL+path, "admin:root")
		require.Equal(t, want, code, request)
	}
	probe, err := http.NewRequestWithContext(t.Context(), http.MethodGet, m.URL+"/readyz", nil)
	require.NoError(t, err)
	probe.Host = "app.test"
	resp, err := http.DefaultClient.Do(probe)
	require.NoError(t, err)
	resp.Body.Close()
	require.Equal(t, http.StatusUnauthorized, resp.StatusCode, "a probe's path opens nothing of an app's")
}

func TestARouteThatClashesFailsTheStart(t *testing.T) {
	t.Parallel()
	cfg := atmirror.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Shards: 1, Relays: []string{"http://127.0.0.1:1"}, PLC: "http://127.0.0.1:1", Logger: slog.New(slog.DiscardHandler)}
	for _, pattern := range []string{"GET /health", "GET /{user}/posts", "GET no/{path"} {
		cfg.Routes = func(mux *http.ServeMux, _ *atmirror.Engine) { mux.Handle(pattern, http.NotFoundHandler()) }
		_, err := atmirror.Start(t.Context(), cfg) // The last one has let go of the directory.
		require.ErrorContains(t, err, "give it a path of its own")
		require.ErrorContains(t, err, pattern)
	}
}
