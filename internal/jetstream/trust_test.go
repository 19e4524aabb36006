package jetstream

import (
	"fmt"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// A shard whose disk is trusted can elect a leader, and write, before it is told of that.
func TestAClientThatIsPastTheTimeOfATrustIsToldWhenTheShardIs(t *testing.T) {
	f := start(t, -1)
	trusted := changelog.PositionAt(time.Now())
	cursor := wholeSeconds(trusted) + second
	time.Sleep(time.Until(changelog.TimeOf(cursor + 1)))
	connected := f.dial(fmt.Sprint("cursor=", cursor))
	f.commit(0, create(post, "early", ""))
	require.Equal(t, "early", connected.next().Commit.RKey)

	f.shards[0].Update(func(u changelog.Update, cs *changelog.Consumers) { cs.NotePossibleLoss(u, trusted) })
	f.commit(0, create(post, "late", ""))
	_, text, err := connected.ReadMessage()
	require.ErrorContains(t, err, "CursorLapsed", "it got %s", text)

	conn, resp, err := websocket.DefaultDialer.Dial(fmt.Sprint(f.url, "cursor=", cursor), nil)
	require.NoError(t, err)
	defer conn.Close()
	resp.Body.Close()
	require.NotEmpty(t, resp.Header.Get(LostHeader))
	require.Equal(t, "info", client{conn, t}.next().Kind)
	for _, want := range []string{"early", "late"} {
		require.Equal(t, want, client{conn, t}.next().Commit.RKey)
	}
}
