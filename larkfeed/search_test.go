package larkfeed

import (
	"encoding/json"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/apptest"
)

// searchAll returns the texts that a query finds, from pages of a size.
func searchAll(t *testing.T, m *apptest.Mirror, q, limit string) (texts []string) {
	t.Helper()
	var page results
	for more := true; more; more = page.Cursor != "" {
		page = get[results](t, m, "/larkfeed/search", url.Values{"q": {q}, "limit": {limit}, "cursor": {page.Cursor}})
		for _, p := range page.Posts {
			texts = append(texts, p.Text)
		}
	}
	return texts
}

func TestSearchFindsWordsInAnyScriptAndSpelling(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	bob := m.Account("bob")
	found := map[string][]string{
		"今日は東京で雨が降っています。でも明日はきっとよく晴れるでしょうと彼女は言いました": {"東京", "雨", "雨 今日", "雨か\u3099", "でも明日はきっとよく晴れるでしょうと彼女は言いました"},
		"新しいiPhoneとコーヒー": {"iphone", "コーヒー", "新しいIPHONE"},
		"京都的东边":          {"京都", "边"},
		"서울에서 만나요":       {"서울", "\u1109\u1165\u110b\u116e\u11af"},
		"วันนี้ฝนตกที่กรุงเทพ":        {"ฝน", "กรุงเทพ", "นี้"},
		"ຂ້ອຍຮັກລາວ":                  {"ລາວ"},
		"ខ្ញុំស្រលាញ់កម្ពុជា":         {"កម្ពុជា"},
		"မြန်မာနိုင်ငံ":               {"မြန်မာ"},
		"un caf\u00e9 #\u00e9t\u00e9": {"CAFE\u0301", "#e\u0301te\u0301"},
		"nai\u0308ve":                 {"na\u00efve"},
	}
	for text := range found {
		bob.Create(posts, map[string]string{"text": text})
	}
	for text, queries := range found {
		for _, q := range queries {
			require.Equal(t, []string{text}, searchAll(t, m, q, "25"), q)
		}
	}
	for _, q := range []string{"京東", "東京都", "今日はきっと", "雨か", "นี", "phone", "cafe"} {
		require.Empty(t, searchAll(t, m, q, "25"), q)
	}
}

func TestAKeyFromTheFutureComesLast(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann, spammer := m.Account("ann"), m.Account("spammer")
	spammer.Put(posts+"/7zzzzzzzzzzzz", `{"text": "news, far ahead"}`)
	spammer.Put(posts+"/5zzzzzzzzzzzz", `{"text": "news, ahead"}`)
	old := ann.Create(posts, `{"text": "old news"}`)
	ann.Create(posts, `{"text": "news"}`)
	for _, limit := range []string{"1", "2", "3", "25"} {
		require.Equal(t, []string{"news", "old news", "news, far ahead", "news, ahead"}, searchAll(t, m, "news", limit))
	}
	require.Equal(t, "news", get[frontPage](t, m, "/larkfeed/top", nil).Latest[0].Text)
	ahead, honest := spammer.Put(likes+"/7zzzzzzzzzzzz", about(old)), ann.Create(reposts, about(old))
	require.Equal(t, []string{honest, ahead}, reactionsTo(t, m, old, ""))
}

func TestWhatIsNotKeptHasNoCount(t *testing.T) {
	t.Parallel()
	cfg := withApp(Config)
	cfg.Collections = []string{posts, reposts}
	m := apptest.Start(t, cfg)
	ann := m.Account("ann")
	uri := ann.Create(posts, `{"text": "hello"}`)
	require.JSONEq(t, `{"posts": {"p": {"likes": null, "reposts": 0}}, "accounts": {"a": {"followers": null}},
		"collections": {"app.bsky.feed.like": null, "app.bsky.feed.post": 1}}`,
		string(get[json.RawMessage](t, m, "/larkfeed/counts", url.Values{"post": {"p"}, "account": {"a"}, "collection": {likes, posts}})))
	require.JSONEq(t, `{"like": null, "repost": 0, "reply": 0}`, string(get[map[string]json.RawMessage](t, m, "/larkfeed/reactions", url.Values{"post": {uri}})["totals"]))
	require.Equal(t, "null", string(get[map[string]json.RawMessage](t, m, "/larkfeed/accounts/"+ann.DID, nil)["followers"]))
	require.Equal(t, http.StatusOK, m.Get("/larkfeed/search?q=hello", new(json.RawMessage)))
	require.NotEqual(t, http.StatusOK, m.Get("/larkfeed/search?q=hello&sort=top", new(json.RawMessage)), "it ranks by likes that are not kept")
}
