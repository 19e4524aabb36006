package server

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memnet"
)

func TestGuard(t *testing.T) {
	type header = map[string]string
	const local, auth = "http://127.0.0.1:2480", "Basic YWRtaW46cHc=" // admin:pw
	for _, c := range []struct {
		name, password, method, url string
		header                      header
		want                        int
	}{
		{"a program", "", "GET", local + "/v1/status", nil, 200},
		{"by name", "", "GET", "http://localhost:2480/v1/status", nil, 200},
		{"by IPv6", "", "GET", "http://[::1]:2480/v1/status", nil, 200},
		{"our own page", "", "POST", local + "/v1/x", header{"Origin": local, "Sec-Fetch-Site": "same-origin"}, 200},
		{"a link to our page", "", "GET", local + "/status/", header{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document"}, 200},
		{"a link to the API", "", "GET", local + "/v1/backup", header{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document"}, 403},
		{"a frame", "", "GET", local + "/status/", header{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "iframe"}, 403},
		{"a form", "", "POST", local + "/status/", header{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document"}, 403},
		{"a WebSocket", "", "GET", local + "/v1/feed/a", header{"Origin": "https://other.test"}, 403},
		{"another port", "", "GET", local + "/v1/feed/a", header{"Origin": "http://127.0.0.1:3000"}, 403},
		{"the same site", "", "GET", local + "/v1/status", header{"Sec-Fetch-Site": "same-site"}, 403},
		{"a sandbox", "", "POST", local + "/v1/x", header{"Origin": "null"}, 403},
		{"a rebound name", "", "GET", "http://other.test:2480/v1/status", header{"Sec-Fetch-Site": "same-origin"}, 403},
		{"a lookalike", "", "GET", "http://localhost.other.test/v1/status", nil, 403},

		{"no password", "pw", "GET", local + "/debug/pprof/", nil, 401},
		{"a wrong password", "pw2", "GET", local + "/v1/status", header{"Authorization": auth}, 401},
		{"the password", "pw", "GET", "http://mirror.test/v1/status", header{"Authorization": auth}, 200},
		{"a remembered password", "pw", "GET", local + "/v1/feed/a", header{"Authorization": auth, "Origin": "https://other.test"}, 403},
		{"a probe", "pw", "GET", "http://mirror.test/readyz", nil, 200},
	} {
		r, w := httptest.NewRequest(c.method, c.url, nil), httptest.NewRecorder()
		for name, value := range c.header {
			r.Header.Set(name, value)
		}
		reached := false
		route := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached = true })
		guard{access: Access{Password: c.password}, needs: func(Access, *http.Request) level { return admin }, known: route}.ServeHTTP(w, r)
		require.Equal(t, c.want, w.Code, c.name)
		require.Equal(t, c.want == 200, reached, c.name)
	}
}

func TestListen(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	for _, addr := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := Listen(machine.TCP, addr, Access{}, logger)
		require.ErrorContains(t, err, "ATMIRROR_PASSWORD", addr)
	}
	_, err := Listen(machine.TCP, "2480", Access{}, logger)
	require.ErrorContains(t, err, "HOST:PORT")

	l, err := Listen(machine.TCP, "127.0.0.1:0", Access{}, logger)
	require.NoError(t, err)
	defer l.Close()
	_, err = Listen(machine.TCP, l.Addr().String(), Access{}, logger)
	require.ErrorContains(t, err, "--listen")

	for path, want := range map[string]int{"/healthz": 200, "/readyz": 503} {
		resp, err := http.Get("http://" + l.Addr().String() + path)
		require.NoError(t, err)
		resp.Body.Close()
		require.Equal(t, want, resp.StatusCode, "%s while starting", path)
	}
}

func TestARefusedRequestIsNotAwaitedForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Config{}).Process(0)
		l, err := Listen(network, "127.0.0.1:0", Access{Password: "root"}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer l.Close()
		near, err := network.Dial(t.Context(), &net.Dialer{}, l.Addr().String())
		require.NoError(t, err)
		defer near.Close()
		require.NoError(t, near.SetDeadline(time.Now().Add(2*headPatience)))
		_, err = io.WriteString(near, "POST /v1/repos/erase HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n{")
		require.NoError(t, err)
		reply, err := io.ReadAll(near)
		require.NoError(t, err)
		require.Contains(t, string(reply), "401 Unauthorized")
	})
}
