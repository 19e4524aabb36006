package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

var readsMetric = regexp.MustCompile(`(?m)^atmirror_reads_total\{kind="(.*)"\} (\d+)$`)

// calls counts the reads that the node has made. Handles makes two: of the accounts, and of the names that they claim.
func calls(t *testing.T, m *apptest.Mirror) (n int) {
	resp, err := m.Client.Get(m.URL + "/metrics")
	require.NoError(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	for _, line := range readsMetric.FindAllStringSubmatch(string(text), -1) {
		if count, _ := strconv.Atoi(line[2]); line[1] != "handles.askMany" {
			n += count
		}
	}
	return n
}

func TestEachPageTakesAtMostFiveCalls(t *testing.T) {
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{app}, Routes: routes, Shards: 2})
	get := func(path string, wantCalls int, params url.Values) (found page) {
		before := calls(t, m)
		require.Equal(t, http.StatusOK, m.Get("/appview/"+path+"?"+params.Encode(), &found))
		require.Equal(t, wantCalls, calls(t, m)-before, path)
		return found
	}
	ann := m.Account("ann")
	root := ann.Create(posts, `{"text": "hello"}`)
	like, ref := map[string]any{"subject": map[string]string{"uri": root}}, map[string]string{"uri": root}
	m.Load("early", apptest.Write{Path: likes + "/7zzzzzzzzzzzz", Record: like})
	liar := m.Account("liar").Put(likes+"/7zzzzzzzzzzzz", like) // Its key is dated in the far future.
	var replies []string
	for i := range 55 {
		name := fmt.Sprint("user", i)
		user := m.Load(name, apptest.Write{Path: "app.bsky.actor.profile/self", Record: map[string]string{"displayName": name}})
		if user.SetHandle(name + ".example.com"); i != 54 {
			m.PointHandle(name+".example.com", user.DID)
		}
		ann.Create(follows, map[string]string{"subject": user.DID})
		replies = append(replies, user.Create(posts, map[string]any{"text": "hi", "reply": map[string]any{"root": ref, "parent": ref}}))
	}
	m.Account("user1").SetStatus("takendown")
	m.Account("user2").Delete(replies[2])
	m.Account("user3").Put(replies[3], map[string]any{"text": "edited", "reply": map[string]any{"root": ref, "parent": ref}})

	thread := get("thread", 4, url.Values{"uri": {root}})
	require.Len(t, thread.Items, 51)
	require.Equal(t, item{URI: root, Text: "hello", Likes: 2, FirstSeen: thread.Items[0].FirstSeen}, thread.Items[0])
	require.Equal(t, item{replies[3], "user3", "user3.example.com", "edited", 0, thread.Items[2].FirstSeen}, thread.Items[2])
	require.Len(t, get("thread", 4, url.Values{"uri": {root}, "cursor": {thread.Cursor}}).Items, 3)

	timeline := get("timeline", 5, url.Values{"did": {ann.DID}})
	require.Len(t, timeline.Items, 50)
	require.Equal(t, item{replies[54], "user54", "", "hi", 0, timeline.Items[0].FirstSeen}, timeline.Items[0], "its handle does not point back")

	inbox := get("notifications", 5, url.Values{"did": {ann.DID}, "seen": {timeline.Items[7].FirstSeen.Format(time.RFC3339Nano)}})
	require.Equal(t, timeline.Items, inbox.Items)
	require.EqualValues(t, 7, inbox.Unread)
	last := get("notifications", 5, url.Values{"did": {ann.DID}, "cursor": {inbox.Cursor}}).Items
	require.Len(t, last, 5)
	require.Equal(t, liar, last[3].URI)
	require.Zero(t, last[4].FirstSeen)
}
