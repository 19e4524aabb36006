package jetstream

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// lose writes an event, drops it from the log, and returns its position.
func (f *fixture) lose(shard int) (position uint64) {
	f.commit(shard, create(post, "lost", ""))
	f.shards[shard].Update(func(u changelog.Update, _ *changelog.Consumers) {
		log, err := changelog.Trim(f.shards[shard].View, u.Writes, u.Header.Changes, changelog.Retention{}, u.Now.Add(time.Second))
		require.NoError(f.t, err)
		u.Header.Changes, position = log, log.Start
	})
	return position
}

func TestACursorThatIsOlderThanTheLogIsMovedUpAndToldSo(t *testing.T) {
	f := start(t, -1)
	time.Sleep(time.Second) // The cursors are then this mirror's own.
	lost := f.lose(1)
	f.commit(1, create(post, "kept", ""))
	for cursor, want := range map[uint64]string{lost - second: strconv.FormatUint(lost, 10), lost + 2*second: ""} {
		time.Sleep(time.Until(changelog.TimeOf(wholeSeconds(cursor))))
		conn, resp, err := websocket.DefaultDialer.Dial(fmt.Sprint(f.url, "cursor=", cursor), nil)
		require.NoError(t, err)
		resp.Body.Close()
		require.Equal(t, want, resp.Header.Get(LostHeader))
		if want != "" {
			require.Equal(t, "info", client{conn, t}.next().Kind)
			require.Equal(t, "kept", client{conn, t}.next().Commit.RKey)
		}
		conn.Close()
	}
}

func TestACursorFromBeforeTheMirrorIsToldOfItsLoss(t *testing.T) {
	f := start(t, -1)
	conn, resp, err := websocket.DefaultDialer.Dial(fmt.Sprint(f.url, "cursor=", time.Now().Add(-time.Hour).UnixMicro()), nil)
	require.NoError(t, err)
	defer conn.Close()
	resp.Body.Close()
	until, err := strconv.ParseInt(resp.Header.Get(LostHeader), 10, 64)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), time.UnixMicro(until), 10*time.Minute)
}

func TestAClientThatFallsBehindTheLogIsClosedWithTheReason(t *testing.T) {
	f := start(t, -1)
	c := f.dial("cursor=1&requireHello=true")
	f.lose(2)
	require.NoError(t, c.WriteJSON(map[string]any{"type": "options_update", "payload": struct{}{}}))
	_, _, err := c.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.ClosePolicyViolation), err)
	require.ErrorContains(t, err, "CursorLapsed")
}

func TestACursorFromBeforeARestoreIsToldOfItsLoss(t *testing.T) {
	f := start(t, -1)
	cursor := wholeSeconds(changelog.PositionAt(time.Now())) + second
	time.Sleep(time.Until(changelog.TimeOf(cursor + 1)))
	for id, s := range f.shards {
		f.shards[id] = changelogtest.Lead(t, s.View.Reader.(*pebble.DB), id, changelog.Era{Cluster: 3, Rewound: time.Hour})
	}
	conn, resp, err := websocket.DefaultDialer.Dial(fmt.Sprint(f.url, "cursor=", cursor), nil)
	require.NoError(t, err)
	defer conn.Close()
	resp.Body.Close()
	until, _ := strconv.ParseUint(resp.Header.Get(LostHeader), 10, 64)
	require.Greater(t, until, cursor)
}

func TestAClientIsToldThatADamagedReposResyncMayLackDeletes(t *testing.T) {
	f := start(t, -1)
	f.shards[0].Change(app.Snapshot, didOf(0), posts("y", "z"))
	cursor := wholeSeconds(changelog.PositionAt(time.Now())) + second
	time.Sleep(time.Until(changelog.TimeOf(cursor + 1)))
	live, other := f.dial(""), f.dial("wantedDids="+didOf(1))
	f.shards[0].Resync(didOf(0), posts("a", "b"))
	f.commit(1, create(post, "later", ""))

	require.NoError(t, live.SetReadDeadline(time.Now().Add(testenv.Patience)))
	var err error
	for err == nil {
		_, _, err = live.ReadMessage()
	}
	require.True(t, websocket.IsCloseError(err, websocket.ClosePolicyViolation), err)
	require.Equal(t, "later", other.next().Commit.RKey)

	conn, resp, err := websocket.DefaultDialer.Dial(fmt.Sprint(f.url, "wantedDids=", didOf(0), "&cursor=", cursor), nil)
	require.NoError(t, err)
	defer conn.Close()
	resp.Body.Close()
	require.Equal(t, fmt.Sprint(f.shards[0].State(didOf(0)).InLog.Last), resp.Header.Get(LostHeader))
	require.Equal(t, "info", client{conn, t}.next().Kind)
	require.Equal(t, "a", client{conn, t}.next().Commit.RKey, "it goes on with what the resync has")
}
