package jetstream

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
)

const mib = 1 << 20

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // Pools last for one more.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// large has half a megabyte, and six times that as JSON.
func large() atp.Op {
	record := append(dagcbor.AppendHead([]byte("\xa1\x61t"), dagcbor.Text, 500_000), strings.Repeat("\x01", 500_000)...)
	return atp.Op{Action: atp.Create, Path: post + "/large", CID: atp.SumCID(atp.CodecCBOR, record), Record: record}
}

// These two measure the heap, so they do not run beside others.

func TestAnIdleClientKeepsNothingOfALargeEvent(t *testing.T) {
	f := serve(t, -1)
	f.commit(0, large())
	f.commit(0, create(post, "small", ""))
	before := liveBytes()
	for range 20 {
		require.Equal(t, "small", f.dial("cursor=1&maxMessageSizeBytes=400").next().Commit.RKey)
	}
	require.Less(t, liveBytes()-before, f.pool.Stats().Held+20*mib)
}

func TestAFilterIsChargedWhileItIsInForceAndAMessageNoLonger(t *testing.T) {
	f := serve(t, -1)
	dids := make([]string, maxDIDs)
	for i := range dids {
		dids[i] = fmt.Sprintf("did:web:%d%d.test", i%4, i)
	}
	dids[0] = didOf(0)
	f.commit(0, create(post, "first", ""))
	before := liveBytes()
	var clients []client
	for range 10 {
		c := f.dial("cursor=1&requireHello=true")
		require.NoError(t, c.WriteJSON(map[string]any{"type": "options_update", "payload": wishes{DIDs: dids}}))
		c.next()
		clients = append(clients, c)
	}
	require.Less(t, liveBytes()-before, f.pool.Stats().Held+5*mib)

	for _, c := range clients {
		require.NoError(t, c.WriteJSON(map[string]any{"type": strings.Repeat("x", 900_000)}))
		require.NoError(t, c.WriteJSON(map[string]any{"type": "options_update", "payload": wishes{}}))
	}
	require.Eventually(t, func() bool { return f.pool.Stats().Held < mib }, time.Minute, 10*time.Millisecond)
}

func TestAStrangerIsNotSentWhatTheBudgetLacksRoomFor(t *testing.T) {
	f := start(t, -1)
	f.commit(0, create(post, "small", ""))
	c := f.dial("cursor=1")
	c.next()
	f.pool.Open().Add(f.pool.Stats().Size/2 - 3*mib) // It leaves room to read the record, and not for its JSON.
	f.commit(0, large())
	_, _, err := c.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.CloseTryAgainLater), err)
}
