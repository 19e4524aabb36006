package tap_test

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

type event struct {
	ID       uint64
	Record   struct{ DID string }
	Identity struct{ DID, Status string }
}

type channel struct {
	*websocket.Conn
	t *testing.T
}

func connect(t *testing.T, m *mirrortest.Mirror) channel {
	conn, resp, err := websocket.DefaultDialer.Dial("ws://"+m.Addr()+"/channel", nil)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	t.Cleanup(func() { conn.Close() })
	return channel{conn, t}
}

func (c channel) next() (e event) {
	require.NoError(c.t, c.SetReadDeadline(time.Now().Add(testenv.Patience)))
	_, text, err := c.ReadMessage()
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(text, &e))
	return e
}

func (c channel) ack(e event) {
	require.NoError(c.t, c.WriteJSON(map[string]any{"type": "ack", "id": e.ID}))
}

func order(t *testing.T, m *mirrortest.Mirror, method, path, body string) {
	req, err := http.NewRequest(method, m.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	require.Equal(t, http.StatusOK, resp.StatusCode)
}

func erase(t *testing.T, m *mirrortest.Mirror, did string) {
	order(t, m, http.MethodPost, "/v1/repos/erase", `{"dids":["`+did+`"]}`)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.True(c, mirrortest.JSON[erasure.Report](m, "/v1/repos/"+did+"/erasure").Done)
	}, 30*time.Second+testenv.Patience, 50*time.Millisecond)
}

// fillQueue leaves more events waiting than a hub reads ahead, and returns the id of one.
func fillQueue(t *testing.T) (*mirrortest.Mirror, uint64) {
	t.Parallel()
	m := mirrortest.Start(t, sim.Config{Seed: 5, Repos: sim.ReposConfig{Count: 1, BigRecords: 3000}}, atmirror.Config{Shards: 1})
	c := connect(t, m)
	e := c.next()
	for e.Record.DID == "" {
		c.ack(e)
		e = c.next()
	}
	require.NoError(t, c.Close())
	return m, e.ID
}

func TestAfterADropTheChannelSendsNothingOfTheOldConsumer(t *testing.T) {
	m, old := fillQueue(t)
	order(t, m, http.MethodDelete, "/v1/consumers/tap", "")
	e := connect(t, m).next()
	require.Equal(t, "active", e.Identity.Status)
	require.Greater(t, e.ID, old+3000)
}

func TestAfterAnErasureTheChannelSendsOnlyTheDeletion(t *testing.T) {
	if testing.Short() {
		t.Skip("consumers get half a minute to read a purge")
	}
	m, _ := fillQueue(t)
	erase(t, m, m.Net.Repo(0).DID())
	c := connect(t, m)
	for e := c.next(); e.Identity.Status != "deleted"; e = c.next() {
		require.Empty(t, e.Record.DID)
		c.ack(e)
	}
}

func TestNoIDNamesAnotherEventAfterAnErasure(t *testing.T) {
	if testing.Short() {
		t.Skip("consumers get half a minute to read a purge")
	}
	t.Parallel()
	const repos = 6
	m := mirrortest.Start(t, sim.Config{Seed: 6, Repos: sim.ReposConfig{Count: repos}}, atmirror.Config{Shards: 1})
	named := map[uint64]string{}
	readEach := func(c channel, left int) (first string) {
		for seen := map[string]bool{}; len(seen) < left; {
			e := c.next()
			did := e.Identity.DID + e.Record.DID
			require.Equal(t, cmp.Or(named[e.ID], did), did, "id %d", e.ID)
			named[e.ID], seen[did], first = did, true, cmp.Or(first, did)
		}
		require.NoError(t, c.Close())
		return first
	}
	erase(t, m, readEach(connect(t, m), repos))
	readEach(connect(t, m), repos-1)
}

func TestANewChannelMustWantSomethingThatTheMirrorKeepsNow(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 1}}, atmirror.Config{Shards: 1, TapCollections: []string{"app.bsky.feed.like"}})
	order(t, m, http.MethodPost, "/v1/collections", `{"collections":["app.bsky.feed.post"]}`)
	_, resp, err := websocket.DefaultDialer.Dial("ws://"+m.Addr()+"/channel", nil)
	require.ErrorIs(t, err, websocket.ErrBadHandshake)
	require.NoError(t, resp.Body.Close())
	require.Equal(t, http.StatusBadRequest, resp.StatusCode)
}
