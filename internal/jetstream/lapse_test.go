package jetstream

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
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
	lost := f.lose(1)
	f.commit(1, create(post, "kept", ""))
	for cursor, want := range map[uint64]string{lost - second: strconv.FormatUint(lost, 10), lost + 2*second: ""} {
		time.Sleep(time.Until(changelog.TimeOf(wholeSeconds(cursor))))
		conn, resp, err := websocket.DefaultDialer.Dial(fmt.Sprint(f.url, "cursor=", cursor), nil)
		require.NoError(t, err)
		resp.Body.Close()
		require.Equal(t, want, resp.Header.Get(LostHeader))
		if want != "" {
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

func TestAFirstLoadIsSentOnlyIfTheAccountIsNewerThanTheLog(t *testing.T) {
	f := start(t, -1)
	c := f.dial("")
	dated := func(age time.Duration) string { return atp.RevAt(time.Now().Add(-age), 0).String() }
	text, fresh := changelogtest.Text("hi"), dated(0)
	for i, age := range []time.Duration{time.Minute, 1000 * time.Hour} {
		f.shards[0].Change(app.Snapshot, fmt.Sprintf("did:web:0%d.test", i), changelogtest.Records{like + "/" + fresh: text, post + "/" + dated(age): text})
	}
	f.shards[0].Change(app.Snapshot, didOf(0), changelogtest.Records{"app.bsky.actor.profile/self": text, post + "/" + fresh: text})
	f.shards[0].Change(app.Commit, didOf(0), changelogtest.Records{"app.bsky.actor.profile/self": text})
	for _, c := range []client{c, f.dial("cursor=1")} {
		for _, want := range [][]string{{"self", "create"}, {fresh, "create"}, {fresh, "delete"}} {
			m := c.next()
			require.Equal(t, []string{didOf(0), want[0]}, []string{m.DID, m.Commit.RKey})
			require.Contains(t, m.text, want[1])
		}
	}
}
