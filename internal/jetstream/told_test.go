package jetstream

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// lead gives the fixture new shards, whose leaders' clocks are ahead of the node's by some time.
func (f *fixture) lead(ahead time.Duration) {
	db := f.shards[0].View.Reader.(*pebble.DB) // It outlives the server.
	for id := range f.shards {
		f.shards[id] = changelogtest.LeadAhead(f.t, db, len(f.shards)+id, changelog.Era{Cluster: 1}, ahead)
	}
}

func TestAClientOfANodeWithAFastClockMissesNothingFromNowOn(t *testing.T) {
	f := start(t, -1)
	f.lead(-30 * time.Second)
	f.commit(1, create(post, "earlier", ""))
	live, future := f.dial(""), f.dial(fmt.Sprint("cursor=", time.Now().Add(time.Hour).UnixMicro()))
	f.commit(1, create(post, "later", ""))
	require.Equal(t, "later", live.next().Commit.RKey)
	require.Equal(t, "later", future.next().Commit.RKey)
}

func TestAClientThatIsBehindStillHearsThatItHasLapsed(t *testing.T) {
	f := start(t, -1)
	c := f.dial("cursor=1&requireHello=true")
	f.lose(2)
	for range 25 { // It works through what it has been sent.
		require.NoError(t, c.WriteJSON(map[string]any{"type": "options_update", "payload": struct{}{}}))
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, c.WriteMessage(websocket.PingMessage, nil))
	}
	_, _, err := c.ReadMessage()
	require.ErrorContains(t, err, "CursorLapsed")
}

func TestAClientThatSeesNoHeadersIsToldThatItsCursorIsTooOld(t *testing.T) {
	f := start(t, -1)
	lost := f.lose(1)
	f.commit(1, create(post, "kept", ""))
	c := f.dial(fmt.Sprint("cursor=", wholeSeconds(lost)))
	require.Equal(t, "info", c.next().Kind)
	require.Equal(t, "kept", c.next().Commit.RKey)
}

func TestACursorFromALostLeaderWhoseClockWasAheadIsToldOfTheLoss(t *testing.T) {
	f := start(t, -1)
	f.lead(-2 * time.Minute)
	db := f.shards[0].View.Reader.(*pebble.DB)
	for id := range f.shards { // The restore was a minute ago.
		changelogtest.LeadAhead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour}, -time.Minute)
		f.shards[id] = changelogtest.Lead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour})
	}
	conn, resp, err := websocket.DefaultDialer.Dial(fmt.Sprint(f.url, "cursor=", time.Now().Add(-30*time.Second).UnixMicro()), nil)
	require.NoError(t, err)
	defer conn.Close()
	resp.Body.Close()
	require.NotEmpty(t, resp.Header.Get(LostHeader))
	require.Equal(t, "info", client{conn, t}.next().Kind)
}

func TestACursorFromWellAfterALossIsNotWarned(t *testing.T) {
	f := start(t, -1)
	f.lead(-3 * time.Minute)
	db := f.shards[0].View.Reader.(*pebble.DB)
	for id := range f.shards {
		changelogtest.LeadAhead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour}, -2*time.Minute)
		f.shards[id] = changelogtest.Lead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour})
	}
	c := f.dial(fmt.Sprint("cursor=", time.Now().Add(-30*time.Second).UnixMilli()*1000))
	f.commit(1, create(post, "later", ""))
	own := c.next()
	require.Equal(t, "commit", own.Kind)
	require.Equal(t, "commit", f.dial(fmt.Sprint("cursor=", own.TimeUS)).next().Kind)
}

func TestACursorFromALeaderWhoseClockWasFarAheadIsToldOfTheLoss(t *testing.T) {
	f := start(t, -1)
	cursor := nextStamp(0, changelog.PositionAt(time.Now().Add(-time.Minute)), tagOf(0))
	f.lead(-time.Hour)
	db := f.shards[0].View.Reader.(*pebble.DB)
	for id := range f.shards {
		changelogtest.LeadAhead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour}, -30*time.Minute)
		f.shards[id] = changelogtest.Lead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour})
	}
	c := f.dial(fmt.Sprint("cursor=", cursor))
	f.commit(1, create(post, "later", ""))
	require.Equal(t, "info", c.next().Kind)
}

func TestASeqFromALeaderWhoseClockWasFarAheadIsToldOfTheLoss(t *testing.T) {
	f := startV2(t, -1)
	lost, err := nextSeq(0, changelog.PositionAt(time.Now().Add(-time.Minute)), seqTagOf(0))
	require.NoError(t, err)
	f.lead(-time.Hour)
	db := f.shards[0].View.Reader.(*pebble.DB)
	for id := range f.shards {
		changelogtest.LeadAhead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour}, -30*time.Minute)
		f.shards[id] = changelogtest.Lead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour})
	}
	c := f.dial(fmt.Sprint("cursor=", lost))
	f.commit(1, create(post, "later", ""))
	require.Equal(t, "OutdatedCursor", c.payload().Name)
	own := c.payload()
	require.Greater(t, own.Seq, lost)

	c = f.dial(fmt.Sprint("cursor=", own.Seq))
	f.commit(1, create(post, "last", ""))
	require.Empty(t, c.payload().Name, "a seq from after the loss is not warned")
}

// warnsOf reports whether a seq from some time is warned, half an hour after a loss that has the same tag as the one before.
func warnsOf(t *testing.T, given time.Time) bool {
	f := startV2(t, -1)
	f.lead(-time.Hour)
	db, loss := f.shards[0].View.Reader.(*pebble.DB), uint64(0)
	for id := range f.shards {
		changelogtest.LeadAhead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour}, -30*time.Minute)
		f.shards[id] = changelogtest.Lead(t, db, len(f.shards)+id, changelog.Era{Cluster: 3, Rewound: time.Hour})
		header, err := f.shards[id].View.Header()
		require.NoError(t, err)
		loss = max(loss, changelog.LastLoss(&header.Changes))
	}
	lost, err := nextSeq(0, changelog.PositionAt(given), seqTagOf(loss))
	require.NoError(t, err)
	c := f.dial(fmt.Sprint("cursor=", lost))
	f.commit(1, create(post, "later", ""))
	return c.payload().Name == "OutdatedCursor"
}

func TestASeqThatTheMirrorHasYetToReachIsToldOfALaterLoss(t *testing.T) {
	require.True(t, warnsOf(t, time.Now().Add(10*time.Minute)))
}

// Nothing tells it from a sound one.
func TestASeqThatTheMirrorHasPassedIsToldOfALaterLoss(t *testing.T) {
	warned := warnsOf(t, time.Now().Add(-time.Minute))
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, warned) })
}
