package jetstream

import (
	"fmt"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// While a shard holds the position back, half a million events borrow 32 seconds, and their seqs then go back by 63.
func TestASeqFromALongStallIsNotTooOldForTheLogThatGaveIt(t *testing.T) {
	f := startV2(t, -1)
	unsent := wholeSeconds(f.lose(1)) + second
	time.Sleep(time.Until(changelog.TimeOf(unsent + 1)))
	f.commit(1, create(post, "kept", ""))
	seq, err := nextSeq(0, unsent, 0)
	require.NoError(t, err)
	require.Equal(t, "kept", f.dial(fmt.Sprint("cursor=", seq)).payload().RKey)

	for i := 0; i < 32<<countBits && err == nil; i++ {
		seq, err = nextSeq(seq, unsent, 0)
	}
	require.NoError(t, err)
	conn, resp, err := websocket.DefaultDialer.Dial(fmt.Sprint(f.url, "cursor=", seq), nil)
	require.NotNil(t, resp, err)
	if resp.Body.Close(); err == nil {
		conn.Close()
	} else {
		require.Equal(t, "400 CursorTooOld", f.refusal(fmt.Sprint("cursor=", seq)))
	}
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}
