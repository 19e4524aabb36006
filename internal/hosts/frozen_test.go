package hosts

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// windowedHost allows windowLimit requests in each ten seconds, and says so.
type windowedHost struct {
	mu            sync.Mutex
	end           time.Time
	used, refused int
}

const windowLimit = 20

func (h *windowedHost) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	defer time.Sleep(20 * time.Millisecond)
	h.mu.Lock()
	defer h.mu.Unlock()
	if !time.Now().Before(h.end) {
		h.end, h.used = time.Now().Add(10*time.Second), 0
	}
	h.used++
	w.Header().Set("RateLimit-Limit", fmt.Sprint(windowLimit))
	w.Header().Set("RateLimit-Policy", fmt.Sprint(windowLimit, ";w=10"))
	w.Header().Set("RateLimit-Remaining", fmt.Sprint(max(0, windowLimit-h.used)))
	w.Header().Set("RateLimit-Reset", fmt.Sprint(h.end.Unix()))
	if h.used > windowLimit {
		h.refused++
		w.WriteHeader(http.StatusTooManyRequests)
	}
}

func (h *windowedHost) state() (spent bool, refused int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.used >= windowLimit && time.Until(h.end) > 50*time.Millisecond, h.refused
}

// refusalsOfALateRequest holds a node's request for a minute between its permit and its first byte, while
// another node uses the host. The request then goes out at the worst moment that the next minute offers.
func refusalsOfALateRequest(t *testing.T, nodeFreezes bool) (refused int) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(1_800_000_000, 0))) // An earlier reset would be read as a duration.
		sockets, host := memnet.New(memnet.Config{}).Process(0), new(windowedHost)
		t.Cleanup(func() { sockets.End(); time.Sleep(time.Minute) })
		listener, err := sockets.Listen("127.0.0.1:0")
		require.NoError(t, err)
		go http.Serve(listener, host) //nolint:errcheck,gosec // It ends with the sockets.
		url, cfg := "http://"+listener.Addr().String(), Config{AllowNet: loopback, Net: sockets}

		c := startCluster(t, 1, cfg)
		ctx, stop := context.WithCancel(t.Context())
		thawed, thaw := context.WithCancel(ctx)
		var held atomic.Bool
		var asking sync.WaitGroup
		defer func() { thaw(); stop(); asking.Wait() }()
		late := newService(cfg, c, c)
		late.limiter.ToLeaders = permit.Timed(func(ctx context.Context, reqs map[int]permit.TimedRequest) (map[int]permit.TimedReply, error) {
			if nodeFreezes && held.Load() {
				<-thawed.Done()
			}
			return route(c, exchange).CallEach(ctx, reqs)
		})
		late.start()
		t.Cleanup(late.Close)

		for range 8 {
			asking.Go(func() {
				for ctx.Err() == nil {
					_, _ = get(ctx, c.nodes[0], url+"/other")
				}
			})
		}
		time.Sleep(time.Minute)
		asking.Go(func() {
			hold := &httptrace.ClientTrace{GetConn: func(string) { held.Store(true); <-thawed.Done() }}
			_, err := get(httptrace.WithClientTrace(ctx, hold), late, url+"/late")
			assert.NoError(t, err)
		})
		require.Eventually(t, held.Load, time.Minute, 10*time.Millisecond)
		time.Sleep(time.Minute)
		spent, early := host.state()
		for end := time.Now().Add(time.Minute); !spent && time.Now().Before(end); spent, early = host.state() {
			time.Sleep(10 * time.Millisecond)
		}
		require.Zero(t, early)
		thaw()
		time.Sleep(time.Minute)
		_, refused = host.state()
	})
	return refused
}

func TestRoomIsKeptForALateRequestOfANodeThatRuns(t *testing.T) {
	require.Zero(t, refusalsOfALateRequest(t, false))
}

// The host's owner cannot tell a frozen node from a dead one, whose permits it must give out again.
func TestRequestsOfAFrozenNodeAreNotRefused(t *testing.T) {
	refused := refusalsOfALateRequest(t, true)
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Zero(t, refused) })
}
