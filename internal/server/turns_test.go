package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/memory"
)

func TestACrowdOfStrangersWorksInTurnsAndTheAdminDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var working atomic.Int64
		done := make(chan struct{})
		defer close(done)
		l := &Listener{access: Access{Password: "pw", Public: []string{"/"}}, conns: newConnections(files.Clients, memory.Clients)}
		l.route(func(Access, *http.Request) level { return anyone }, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			working.Add(1)
			<-done
		}))
		ask := func(n int64, password string) {
			for range n {
				r := httptest.NewRequest(http.MethodGet, "/search", nil)
				r.SetBasicAuth("admin", password)
				r = r.WithContext(context.WithValue(r.Context(), connKey{}, new(conn)))
				go l.guard.Load().ServeHTTP(httptest.NewRecorder(), r)
			}
			synctest.Wait()
		}
		turns := strangersTurns()
		ask(turns+3, "")
		require.Equal(t, turns, working.Load())
		ask(1, "pw")
		require.Equal(t, turns+1, working.Load())
		time.Sleep(turnLasts)
		synctest.Wait()
		require.Equal(t, turns+4, working.Load(), "those that wait for long make way")
	})
}
