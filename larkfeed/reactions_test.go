package larkfeed

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func withApp(app atmirror.AppConfig) atmirror.Config {
	return atmirror.Config{Apps: []atmirror.AppConfig{app}, Routes: Routes}
}

func about(uri string) string { return fmt.Sprintf(`{"subject": {"uri": %q}}`, uri) }

func replyTo(uri, text string) map[string]any {
	return map[string]any{"text": text, "reply": map[string]any{"parent": map[string]string{"uri": uri}}}
}

func get[T any](t *testing.T, m *apptest.Mirror, path string, params url.Values) (reply T) {
	t.Helper()
	require.Equal(t, http.StatusOK, m.Get(path+"?"+params.Encode(), &reply))
	return reply
}

// reactionsTo reads all pages, checks the totals against them, and returns the reactions' URIs.
func reactionsTo(t *testing.T, m *apptest.Mirror, uri, kind string) (uris []string) {
	t.Helper()
	listed, page := map[string]count{}, reactionPage{}
	for more := true; more; more = page.Cursor != "" {
		page = get[reactionPage](t, m, "/larkfeed/reactions", url.Values{"post": {uri}, "kind": {kind}, "limit": {"2"}, "cursor": {page.Cursor}})
		for _, r := range page.Reactions {
			require.True(t, strings.HasPrefix(r.URI, "at://"+r.DID+"/"))
			require.Equal(t, r.Kind == "reply", r.Reply != nil)
			uris = append(uris, r.URI)
			listed[r.Kind]++
		}
	}
	for name, total := range page.Totals {
		if kind == "" || kind == name {
			require.Equal(t, listed[name], total, name)
		}
	}
	return uris
}

func TestWhoReactedToAPost(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann, bob, cat := m.Account("ann"), m.Account("bob"), m.Account("cat")
	hello, other := ann.Create(posts, `{"text": "hello"}`), ann.Put(posts+"/not-a-tid", `{"text": "other"}`)
	odd := cat.Put(likes+"/odd", about(hello))
	like, repost, reply := bob.Create(likes, about(hello)), cat.Create(reposts, about(hello)), bob.Create(posts, replyTo(hello, "hi"))
	nested := ann.Create(posts, replyTo(reply, "hi again"))
	require.Equal(t, []string{reply, repost, like, odd}, reactionsTo(t, m, hello, ""))
	require.Equal(t, []string{like, odd}, reactionsTo(t, m, hello, "like"))
	require.Equal(t, []string{nested}, reactionsTo(t, m, reply, "reply"))
	page := get[reactionPage](t, m, "/larkfeed/reactions", url.Values{"post": {hello}})
	require.Equal(t, "hello hi", page.Post.Text+" "+page.Reactions[0].Reply.Text)

	later := ann.Create(likes, about(hello))
	require.Equal(t, page.Reactions, get[reactionPage](t, m, "/larkfeed/reactions", url.Values{"post": {hello}, "cursor": {page.Start}}).Reactions)

	cat.Put(repost, about(other))
	cat.Delete(odd)
	require.Equal(t, []string{later, reply, like}, reactionsTo(t, m, hello, ""))
	require.Equal(t, []string{repost}, reactionsTo(t, m, other, ""))
	for _, status := range []string{"takendown", "deleted"} {
		bob.SetStatus(status)
		require.Equal(t, []string{later}, reactionsTo(t, m, hello, ""), status)
		require.Nil(t, get[reactionPage](t, m, "/larkfeed/reactions", url.Values{"post": {reply}}).Post)
		bob.SetStatus("active")
		require.Equal(t, []string{later, reply, like}, reactionsTo(t, m, hello, ""), status)
	}

	for _, params := range []string{"", "post=hello", "post=" + hello + "&kind=love", "post=" + hello + "&cursor=!", "post=" + hello + "&limit=0"} {
		require.Equal(t, http.StatusBadRequest, m.Get("/larkfeed/reactions?"+params, nil), params)
	}
}

func TestAPageOfLargeRepliesEndsEarly(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	uri := postURI(apptest.DID("unknown"), someTID)
	var replies []apptest.Write
	for range 7 {
		replies = append(replies, apptest.Write{Path: posts + "/" + m.NewKey(), Record: replyTo(uri, strings.Repeat(" ", 900_000))})
	}
	m.Load("bob", replies...)
	page := get[reactionPage](t, m, "/larkfeed/reactions", url.Values{"post": {uri}})
	require.Len(t, page.Reactions, 5)
	require.Len(t, get[reactionPage](t, m, "/larkfeed/reactions", url.Values{"post": {uri}, "cursor": {page.Cursor}}).Reactions, 2)
}

func TestAnAccountSaysWhetherItHasOlderPosts(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	bob := m.Account("bob")
	for i := range accountPosts + 1 {
		bob.Create(posts, `{"text": "again"}`)
		require.Equal(t, i == accountPosts, get[account](t, m, "/larkfeed/accounts/"+apptest.DID("bob"), nil).MorePosts)
	}
}

func TestAMirrorWithoutPostsListsLikes(t *testing.T) {
	t.Parallel()
	cfg := withApp(Config)
	cfg.Collections = []string{likes}
	m := apptest.Start(t, cfg)
	bob := m.Account("bob")
	uri := bob.Create(posts, `{"text": "not kept"}`)
	require.Equal(t, []string{bob.Create(likes, about(uri))}, reactionsTo(t, m, uri, ""))
}

func TestSearchAndCountsFollowEdits(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	search := func(q string) (uris []string) {
		for _, p := range get[results](t, m, "/larkfeed/search", url.Values{"q": {q}}).Posts {
			uris = append(uris, p.URI)
		}
		return uris
	}
	ann, bob := m.Account("ann"), m.Account("bob")
	first, second := ann.Create(posts, `{"text": "Blue lark"}`), bob.Create(posts, `{"text": "a lark, #blue"}`)
	require.Equal(t, []string{second, first}, search("lark blue"))
	require.Equal(t, []string{second}, search("#blue"))
	ann.Put(first, `{"text": "red lark"}`)
	require.Equal(t, []string{second, first}, slices.Concat(search("blue"), search("red")))

	follow := bob.Create(follows, map[string]string{"subject": ann.DID})
	bob.Create(likes, `{"subject": 7}`)
	asked := url.Values{"account": {ann.DID}, "collection": {likes}}
	have := get[counts](t, m, "/larkfeed/counts", asked)
	require.Equal(t, []count{1, 1}, []count{have.Accounts[ann.DID].Followers, have.Collections[likes]})
	bob.Delete(follow)
	require.Zero(t, get[counts](t, m, "/larkfeed/counts", asked).Accounts[ann.DID].Followers)
}
