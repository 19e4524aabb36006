package jetstream

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func dated(age time.Duration) string { return atp.RevAt(time.Now().Add(-age), 0).String() }

func posts(rkeys ...string) changelogtest.Records {
	records := changelogtest.Records{}
	for _, rkey := range rkeys {
		records[post+"/"+rkey] = changelogtest.Text("hi")
	}
	return records
}

// soFar returns in short what each client is sent of shard 0 until now.
func (f *fixture) soFar(clients ...client) (all [][]string) {
	marker := "end-" + dated(0)
	f.shards[0].Change(app.Commit, "did:web:0-marker.test", posts(marker))
	f.shards[0].Change(app.Commit, "did:web:0-marker.test", nil)
	for _, c := range clients {
		var events []string
		for m := c.next(); m.Commit.RKey != marker; m = c.next() {
			if m.Kind == "account" {
				events = append(events, fmt.Sprint("active ", m.Account.Active))
			} else if !strings.HasPrefix(m.Commit.RKey, "end-") {
				events = append(events, m.Commit.Operation+" "+m.Commit.RKey)
			}
		}
		all = append(all, events)
	}
	return all
}

func (f *fixture) setStatus(status string) {
	f.shards[0].Edit(didOf(0), func(_ changelog.Update, s *actor.State) { s.Status = status })
	f.shards[0].Change(app.Status, didOf(0), nil)
}

func TestAFirstLoadBringsTheRecordsThatAreNews(t *testing.T) {
	f := start(t, -1)
	live := f.dial("")
	old, streamed, fresh := dated(1000*time.Hour), dated(100*time.Hour), dated(0)
	f.shards[0].Change(app.Snapshot, didOf(0), posts(old, streamed, fresh, "self"))
	f.shards[0].Edit("did:web:01.test", func(_ changelog.Update, s *actor.State) { s.InLog.Streamed, _ = atp.RevFromText(streamed) })
	f.shards[0].Change(app.Snapshot, "did:web:01.test", posts(old, streamed))
	for _, events := range f.soFar(live, f.dial("cursor=1")) {
		require.Equal(t, []string{"create " + fresh, "create self", "create " + streamed}, events)
	}
}

func TestRecordsThatBecomeNewsLaterAreSentUnlessTheAccountIsHidden(t *testing.T) {
	f := start(t, -1)
	live := f.dial("")
	old, streamed := dated(1000*time.Hour), dated(100*time.Hour)
	f.shards[0].Change(app.Snapshot, didOf(0), posts(old, streamed))
	since, _ := atp.RevFromText(streamed)
	f.shards[0].Retell(didOf(0), since)
	require.Equal(t, [][]string{{"create " + streamed}, {"create " + streamed}}, f.soFar(live, f.dial("cursor=1")))
	f.setStatus(actor.Takendown)
	require.Equal(t, [][]string{{"active false"}}, f.soFar(f.dial("cursor=1")))
}

func TestAHiddenAccountsRecordsWaitForItsReturn(t *testing.T) {
	f := start(t, -1)
	live := f.dial("")
	f.shards[0].Change(app.Commit, didOf(0), posts("a", "b"))
	f.shards[0].Change(app.Commit, didOf(0), posts("b", "c"))
	require.Len(t, f.soFar(live)[0], 4)
	late := f.dial("requireHello=true&cursor=1")
	f.setStatus(actor.Takendown)
	require.NoError(t, late.WriteJSON(map[string]any{"type": "options_update", "payload": struct{}{}}))
	denied := []string{"delete a", "active false"}
	require.Equal(t, [][]string{{"active false"}, denied, denied}, f.soFar(live, late, f.dial("cursor=1")))

	// This one stands for a client that was denied them, and has connected again.
	cursor := wholeSeconds(changelog.PositionAt(time.Now())) + second
	time.Sleep(time.Until(changelog.TimeOf(cursor + 1)))
	again := f.dial(fmt.Sprint("cursor=", cursor))
	f.setStatus("")
	madeUp := []string{"active true", "create b", "create c"}
	require.Equal(t, [][]string{{"active true"}, madeUp, madeUp}, f.soFar(live, late, again))
}

func TestALargeAccountIsDeniedAndMadeUpForInPages(t *testing.T) {
	f := start(t, -1)
	first, second := changelogtest.Records{}, changelogtest.Records{}
	for i := range 20_000 {
		maps.Copy([]changelogtest.Records{first, second}[i%2], posts(fmt.Sprintf("%05d", i)))
	}
	f.shards[0].Change(app.Snapshot, didOf(0), first)
	f.shards[0].Change(app.Snapshot, didOf(0), second)
	f.setStatus(actor.Deactivated)
	c := f.dial("cursor=1")
	count := func() map[string]int {
		counts := map[string]int{}
		for _, event := range f.soFar(c)[0] {
			counts[strings.Fields(event)[0]]++
		}
		return counts
	}
	require.Equal(t, map[string]int{"delete": len(first), "active": 1}, count())
	f.setStatus("")
	require.Equal(t, map[string]int{"create": len(second), "active": 1}, count())
}
