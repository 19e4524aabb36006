package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestACrowdOfStrangersWorksInTurnsAndTheAdminDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var working atomic.Int64
		done := make(chan struct{})
		defer close(done)
		l := &Listener{access: Access{Password: "pw", Public: []string{"/"}}, conns: newConnections(files.Clients, memory.Clients), crowded: func() bool { return true }}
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

func TestStrangersWhoWaitForAShardHoldNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var crowded atomic.Bool
		crowded.Store(true)
		routes := inTurns(crowded.Load, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/down" {
				<-t.Context().Done()
			}
		}))
		for range 50 * strangersTurns() {
			go routes.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/down", nil))
		}
		synctest.Wait()
		crowded.Store(false)
		began := time.Now()
		routes.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/healthy", nil))
		require.LessOrEqual(t, time.Since(began), lookEvery)
	})
}

func TestOnlyGoroutinesThatWantACoreCrowdThem(t *testing.T) {
	var rest atomic.Bool
	defer rest.Store(true)
	for range 2 * strangersTurns() {
		go func() {
			for !rest.Load() {
				runtime.Gosched()
			}
			<-t.Context().Done()
		}()
	}
	require.Eventually(t, coresCrowded, testenv.Patience, time.Millisecond)
	rest.Store(true)
	require.Eventually(t, func() bool { return !coresCrowded() }, testenv.Patience, time.Millisecond)
}
