//go:build interop

package interop

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// deafRelay lists both PDSes, and passes none of their events on.
func deafRelay(t *testing.T, ref *testenv.Refnet) string {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path.Ext(r.URL.Path) {
		case ".listHosts":
			fmt.Fprintf(w, `{"hosts":[{"hostname":%q},{"hostname":%q}]}`, strings.TrimPrefix(ref.PDS[0], "http://"), strings.TrimPrefix(ref.PDS[1], "http://"))
		case ".subscribeRepos":
			if conn, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
				defer conn.Close()
				_, _, _ = conn.ReadMessage()
			}
		default:
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(relay.Close)
	return relay.URL
}

func TestRefnetHostsThatTheRelayHasDropped(t *testing.T) {
	t.Parallel()
	ref := testenv.StartRefnet(t, "--accounts=4", "--records=5", "--rate-limits")
	m := mirrorOf(t, ref, 1, deafRelay(t, ref), "--plc", ref.PLC, "--shards", "2")
	m.start()
	feed := m.follow("app")
	m.converge("backfill")
	// On a slow machine a fetch can be quicker than the first connection.
	awaitStreams := func() {
		deadline := time.Now().Add(testenv.Patience)
		for account := range ref.PDS {
			for commits := feed.count(check.KindCommit); feed.count(check.KindCommit) == commits; {
				require.True(t, time.Now().Before(deadline), "commits come only by fetches")
				m.act(account, "create")
				m.converge("a commit that the relay has dropped")
			}
		}
	}
	awaitStreams()

	commits, snapshots := feed.count(check.KindCommit), feed.count(check.KindSnapshot)
	for action := range strings.FieldsSeq("churn?n=20 batch rotate create deactivate activate create") {
		m.act(2, action)
		m.converge(action)
	}
	require.Equal(t, []int{commits + 24, snapshots}, []int{feed.count(check.KindCommit), feed.count(check.KindSnapshot)})

	m.eachNode((*nodes.Node).Kill)
	m.act(0, "churn?n=10 takedown")
	m.start()
	m.converge("a restart")
}

func TestRefnetADateIsFoundInAPDSsStream(t *testing.T) {
	t.Parallel()
	const commits = 150
	ref := testenv.StartRefnet(t, "--accounts=1", "--records=1")
	ref.Do(fmt.Sprint("create?account=0&n=", commits))
	pds := firehose.HostEndpoint(ref.PDS[0], func(ctx context.Context, ws machine.WebSocket, url string) (*websocket.Conn, *http.Response, error) {
		return ws.Open(ctx, url)
	}, &firehose.LargeFrames{Bytes: verify.MaxFrameBytes})

	var frames []firehose.Place
	require.ErrorIs(t, pds.Read(t.Context(), 0, firehose.Handler{Opened: func() {}, Frame: func(_ context.Context, h *verify.Header, _ []byte) error {
		if frames = append(frames, firehose.Place{Seq: h.Seq, Time: h.Time()}); len(frames) == commits {
			return io.EOF
		}
		return nil
	}}), io.EOF)
	want := frames[75]
	after, whole, err := pds.Seek(t.Context(), want.Time, frames[commits-1], 3*time.Second)
	require.NoError(t, err)
	require.True(t, whole)
	require.Less(t, after, want.Seq)
	require.Greater(t, after, frames[0].Seq)
}
