package upgrades_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// outsider is a client of one node after another.
type outsider struct {
	*mirrortest.Mirror
	t      *testing.T
	lastID uint64 // the highest that /channel has given
}

func (o *outsider) order(method, path string) {
	req, err := http.NewRequestWithContext(o.t.Context(), method, o.URL+path, nil)
	require.NoError(o.t, err)
	resp, err := http.DefaultClient.Do(req)
	require.NoError(o.t, err)
	resp.Body.Close()
	require.Equal(o.t, http.StatusOK, resp.StatusCode)
}

// restore moves to a new node, which is restored from a backup.
func (o *outsider) restore(backup []byte) {
	require.NoError(o.t, o.Close())
	cfg := atmirror.Config{
		Dir: o.t.TempDir(), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		Relays: []string{o.Net.RelayURL()}, PLC: o.Net.DirectoryURL(), AllowNet: []netip.Prefix{netip.MustParsePrefix(o.Net.AllowNet())},
	}
	cfg.NoExclusions = true
	require.NoError(o.t, atmirror.Restore(o.t.Context(), cfg, bytes.NewReader(backup)))
	engine, err := atmirror.Start(o.t.Context(), cfg)
	require.NoError(o.t, err)
	o.t.Cleanup(func() { assert.NoError(o.t, engine.Close()) })
	o.Engine, o.URL = engine, "http://"+engine.Addr()
	o.Converge()
}

// first returns the first changes of a connection and a cursor after them, or the name of its refusal.
// It reads until it has caught up, since an earlier cursor has no place yet in a shard that is slow to open.
func (o *outsider) first(name, cursor string) (got client.Message, refusal string) {
	mirrortest.Eventually(o.t, func(c *assert.CollectT) {
		conn, err := client.Feed{Name: name}.Dial(o.t.Context(), o.Addr(), cursor)
		require.NoError(c, err)
		defer conn.Close()
		for got = (client.Message{}); err == nil && (len(got.Changes) == 0 || got.Cursor == "" || !got.CaughtUp); {
			var msg client.Message
			msg, err = conn.Next()
			got = client.Message{Changes: append(got.Changes, msg.Changes...), Cursor: msg.Cursor, CaughtUp: got.CaughtUp || msg.CaughtUp}
		}
		if refused := new(client.Refusal); err == nil || assert.ErrorAs(c, err, &refused) {
			refusal = refused.Name
		}
	})
	return got, refusal
}

// channel acks all that /channel has, or returns the name of its refusal. Each
// id must be above those of earlier calls, and fit a JavaScript number.
func (o *outsider) channel() (refusal string) {
	var conn *websocket.Conn
	mirrortest.Eventually(o.t, func(c *assert.CollectT) {
		var resp *http.Response
		conn, resp, _ = websocket.DefaultDialer.Dial("ws://"+o.Addr()+"/channel", nil)
		require.NotNil(c, resp)
		defer resp.Body.Close()
		if conn == nil {
			var reply struct{ Error string }
			body, _ := io.ReadAll(resp.Body)
			require.Equal(c, http.StatusGone, resp.StatusCode)
			require.NoError(c, json.Unmarshal(body, &reply))
			refusal = reply.Error
		}
	})
	if conn == nil {
		return refusal
	}
	ids := make(chan []uint64, 1)
	began := make(chan struct{})
	go func() {
		var all []uint64
		for event := new(struct{ ID uint64 }); conn.ReadJSON(event) == nil && conn.WriteJSON(map[string]any{"type": "ack", "id": event.ID}) == nil; {
			if all = append(all, event.ID); len(all) == 1 {
				close(began)
			}
		}
		ids <- all
	}()
	select {
	case <-began:
	case <-time.After(testenv.Patience):
		o.t.Fatal("no event came")
	}
	mirrortest.Eventually(o.t, func(c *assert.CollectT) {
		tap := o.consumer("tap")
		require.True(c, tap.Backlog == 0 && !tap.Loading)
	})
	conn.Close()
	floor := o.lastID
	for _, id := range <-ids {
		require.Greater(o.t, id, floor)
		require.Less(o.t, id, uint64(1)<<53)
		o.lastID = max(o.lastID, id)
	}
	return ""
}

type consumerState struct {
	Name              string
	Backlog           uint64 `json:"backlog_bytes"`
	Loading, Restored bool
}

func (o *outsider) consumer(name string) consumerState {
	for _, c := range mirrortest.JSON[[]consumerState](o.Mirror, "/v1/consumers") {
		if c.Name == name {
			return c
		}
	}
	return consumerState{}
}

func TestARestoreStopsEveryConsumerUntilItSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	o := &outsider{Mirror: mirrortest.Start(t, mirrortest.Small(3, 300*time.Millisecond), atmirror.Config{}), t: t}
	require.Empty(t, o.channel())
	o.first("dropped", "")
	before, _ := o.first("resumed", "")
	_, backup := o.Get("/v1/backup")
	require.NoError(t, o.Net.Play(t.Context()))
	o.Converge()
	after, _ := o.first("later", "")
	// Events of one life are not in the order of their ids.
	seen := o.lastID
	o.lastID = 0
	require.Empty(t, o.channel())
	o.lastID = max(o.lastID, seen)

	stopped := func() {
		t.Helper()
		for _, name := range []string{"dropped", "resumed"} {
			_, refusal := o.first(name, "")
			require.Equal(t, "Restored", refusal)
			require.True(t, o.consumer(name).Restored)
		}
		require.Equal(t, "Restored", o.channel())
		_, status := o.Get("/v1/status")
		require.Contains(t, string(status), "ConsumerRestored")
	}
	o.restore(backup)
	stopped()
	_, refusal := o.first("resumed", before.Cursor)
	require.Empty(t, refusal, "the backup has all that it was sent")
	_, refusal = o.first("later", after.Cursor)
	require.Equal(t, "InvalidCursor", refusal)

	o.order(http.MethodDelete, "/v1/consumers/dropped")
	o.order(http.MethodPost, "/v1/consumers/resumed/resume?nothing_lost=true")
	o.order(http.MethodDelete, "/v1/consumers/tap")
	// These may be newer than the backup.
	for _, name := range []string{"new", "newer"} {
		for range 2 {
			_, refusal = o.first(name, "")
			require.Equal(t, "Restored", refusal)
		}
	}
	o.order(http.MethodDelete, "/v1/consumers/new")
	o.order(http.MethodPost, "/v1/consumers/newer/resume?nothing_lost=true")
	_, refusal = o.first("empty", "empty")
	require.Empty(t, refusal)
	for _, name := range []string{"dropped", "resumed", "new", "newer"} {
		got, refusal := o.first(name, "")
		require.Empty(t, refusal)
		require.Empty(t, got.Changes[0].Since, "none had acked")
		require.False(t, o.consumer(name).Restored)
	}
	require.Empty(t, o.channel())

	// Neither the same backup again, nor one of a restored cluster, nor the first after that brings an id back.
	first := backup
	for range 2 {
		o.restore(backup)
		stopped()
		_, backup = o.Get("/v1/backup")
		o.order(http.MethodDelete, "/v1/consumers/tap")
		require.Empty(t, o.channel())
	}
	o.restore(first)
	o.order(http.MethodDelete, "/v1/consumers/tap")
	require.Empty(t, o.channel())
}

func TestARestoredMirrorAdmitsANameThatHasNeverConnected(t *testing.T) {
	t.Parallel()
	o := &outsider{Mirror: mirrortest.Start(t, mirrortest.Small(3, 0), atmirror.Config{}), t: t}
	_, backup := o.Get("/v1/backup")
	o.restore(backup)
	o.order(http.MethodDelete, "/v1/consumers/dropped")
	o.order(http.MethodDelete, "/v1/consumers/tap")
	o.order(http.MethodPost, "/v1/consumers/resumed/resume?nothing_lost=true")
	require.Empty(t, o.channel())
	for name, want := range map[string]string{"dropped": "", "resumed": "", "other": "Restored"} {
		_, refusal := o.first(name, "")
		require.Equal(t, want, refusal, name)
	}
}

func TestANodeThatWaitsToTakeItsListLetsAMissingAppBeDropped(t *testing.T) {
	t.Parallel()
	idle := atmirror.AppFunc(func(context.Context, *atmirror.Change, *atmirror.Batch) error { return nil })
	o := outsider{t: t, Mirror: mirrortest.Start(t, mirrortest.Small(7, 0), atmirror.Config{Apps: []atmirror.AppConfig{{Name: "idle", Version: 1, App: idle}}})}
	_, backup := o.Get("/v1/backup")
	require.NoError(t, o.Close())
	did := o.Net.Repo(0).DID()
	cfg := atmirror.Config{
		Dir: t.TempDir(), Listen: fmt.Sprint("127.0.0.1:", testenv.FreePorts(t, 1)), Logger: slog.New(slog.DiscardHandler),
		Relays: []string{o.Net.RelayURL()}, PLC: o.Net.DirectoryURL(), AllowNet: []netip.Prefix{netip.MustParsePrefix(o.Net.AllowNet())},
		Exclusions: atmirror.Exclusions{Erased: []string{did}},
	}
	require.NoError(t, atmirror.Restore(t.Context(), cfg, bytes.NewReader(backup)))
	started := make(chan error, 1)
	go func() {
		engine, err := atmirror.Start(t.Context(), cfg)
		if err == nil {
			err = engine.Close()
		}
		started <- err
	}()
	o.URL = "http://" + cfg.Listen
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		resp, err := http.Get(o.URL + "/v1/cluster") //nolint:noctx // It is asked again.
		require.NoError(c, err)
		resp.Body.Close()
		require.Equal(c, http.StatusOK, resp.StatusCode)
	})
	status, _ := o.Get("/xrpc/com.atproto.sync.getRepo?did=" + did)
	require.Equal(t, http.StatusServiceUnavailable, status)
	o.order(http.MethodDelete, "/v1/apps/idle")
	require.NoError(t, <-started)
}

// Nothing would take back what it got in the lost time. The backup has one of them, and not the other.
func TestAConsumerIsResumedAfterARestoreOnlyIfNothingWasLost(t *testing.T) {
	t.Parallel()
	o := &outsider{Mirror: mirrortest.Start(t, mirrortest.Small(3, 0), atmirror.Config{}), t: t}
	o.first("older", "")
	o.order(http.MethodPost, "/v1/consumers/older/resume")
	_, backup := o.Get("/v1/backup")
	o.restore(backup)
	for _, name := range []string{"older", "newer"} {
		resp, err := http.Post(o.URL+"/v1/consumers/"+name+"/resume?nothing_lost=false", "", nil)
		require.NoError(t, err)
		resp.Body.Close()
		require.Equal(t, http.StatusConflict, resp.StatusCode)
		_, refusal := o.first(name, "")
		require.Equal(t, "Restored", refusal)

		o.order(http.MethodPost, "/v1/consumers/"+name+"/resume?nothing_lost=true")
		_, refusal = o.first(name, "")
		require.Empty(t, refusal)
	}
}
