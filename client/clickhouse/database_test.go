package clickhouse

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func runAt(t *testing.T, database string) error {
	err := Sink{Database: database, Nodes: []string{"127.0.0.1:0"}, Consumer: "a", Logger: slog.New(slog.DiscardHandler)}.Run(t.Context())
	require.NotContains(t, fmt.Sprint(err), "secret")
	return err
}

func TestABadAddressIsNotQuoted(t *testing.T) {
	for _, address := range []string{"clickhouse://me:secret@localhost:9000/x", "http://me:secret%@localhost", "localhost:8123", "http://localhost/?password=secret"} {
		require.ErrorContains(t, runAt(t, address), "must be named like")
	}
}

func TestABusyServerIsTriedAgainButNotAWrongPassword(t *testing.T) {
	replies := []struct {
		status     int
		code, text string
	}{{502, "", "a proxy's"}, {500, "252", "TOO_MANY_PARTS"}, {403, "516", "AUTHENTICATION_FAILED"}}
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		user, password, _ := r.BasicAuth()
		assert.Equal(t, "me secret/ x", user+" "+password+" "+r.URL.Query().Get("database"))
		reply := replies[requests.Add(1)-1]
		w.Header().Set("X-ClickHouse-Exception-Code", reply.code)
		http.Error(w, reply.text, reply.status)
	}))
	defer server.Close()
	require.ErrorContains(t, runAt(t, "http://me:secret%2F@"+server.Listener.Addr().String()+"/x"), "AUTHENTICATION_FAILED")
}
