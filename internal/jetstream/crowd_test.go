package jetstream

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
)

func TestHandshakesShareAReadingThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared readings
		var made uint64
		var crowd sync.WaitGroup
		for i := range uint64(100) {
			crowd.Go(func() {
				logs := shared.next(t.Context(), i, func(_ context.Context, position uint64) []store.ChangeLog {
					made++
					time.Sleep(time.Second)
					return []store.ChangeLog{{Start: made, Head: position}}
				})
				assert.Equal(t, min(i+1, 2), logs[0].Start)
				assert.GreaterOrEqual(t, logs[0].Head, i)
			})
			synctest.Wait()
		}
		crowd.Wait()
	})
}

func TestANewClientIsRefusedBeforeAnOldOneLacksMemory(t *testing.T) {
	f := start(t, -1)
	f.commit(0, create(post, "first", ""))
	old := f.dial("cursor=1")
	old.next()
	f.pool.Open().Add(f.pool.Stats().Size*3/4 - 8*mib)
	_, resp, err := websocket.DefaultDialer.Dial(f.url, nil)
	require.ErrorIs(t, err, websocket.ErrBadHandshake)
	defer resp.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, resp.StatusCode)
	f.commit(0, create(post, "second", ""))
	require.Equal(t, "second", old.next().Commit.RKey)
}
