package handles

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChecksTakeHalfOfASitesLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, window = 100, 5
		var mu sync.Mutex
		var checking sync.WaitGroup
		ss, used := newSites(), map[int64]int{}
		for i := range 400 {
			checking.Go(func() {
				for ; ; time.Sleep(time.Second) {
					s, err := ss.enter(t.Context(), fmt.Sprintf("user%d.pds.com", i))
					if err != nil {
						continue
					}
					mu.Lock()
					now := time.Now().Unix() / window
					used[now]++
					header := http.Header{"Ratelimit-Limit": {fmt.Sprint(limit)}, "Ratelimit-Remaining": {fmt.Sprint(limit - used[now])}, "Ratelimit-Reset": {fmt.Sprint((now + 1) * window)}}
					mu.Unlock()
					time.Sleep(20 * time.Millisecond)
					ss.leave(s, &http.Response{StatusCode: http.StatusOK, Header: header})
					return
				}
			})
		}
		checking.Wait()
		for _, n := range used {
			require.LessOrEqual(t, n, limit/2)
		}
	})
}

func TestARefusalPausesOnlyItsSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ss := newSites()
		s, err := ss.enter(t.Context(), "a.one.co.uk")
		require.NoError(t, err)
		ss.leave(s, &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {"60"}}})
		time.Sleep(59 * time.Second)
		_, err = ss.enter(t.Context(), "b.one.co.uk")
		require.ErrorIs(t, err, errSiteLimit)
		_, err = ss.enter(t.Context(), "other.co.uk")
		require.NoError(t, err)
		time.Sleep(time.Second)
		_, err = ss.enter(t.Context(), "b.one.co.uk")
		require.NoError(t, err)
	})
}
