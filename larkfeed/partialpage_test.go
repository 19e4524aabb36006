//go:build interop

package larkfeed

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestThePageTellsNoneFromNotKept(t *testing.T) {
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes, Collections: []string{likes}})
	b.Open(m.URL + "/larkfeed/")
	b.Await(shows("followed", "keeps no follows") + " && " + shows("view", "keeps no posts") + " && " + shows("hashtags", "keeps no posts"))
	b.Eval(`location.hash = "latest"`)
	b.Await(`document.querySelector("[aria-current]")?.innerText === "Latest" && ` + shows("view", "keeps no posts"))
}

func TestThePageCountsNoHiddenAccount(t *testing.T) {
	b := testenv.StartBrowser(t)
	m := start(t, mirrortest.Small(1, 0))
	resp, err := http.Post(m.URL+"/v1/repos/hide", "application/json", strings.NewReader(`{"dids": ["`+m.Net.Repo(0).DID()+`"]}`))
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	b.Open(m.URL + "/larkfeed/")
	b.Await(shows("exactness", "exact for the 39 accounts"))
}

func TestThePageSaysWhenAnAnswerIsPartial(t *testing.T) {
	type object = map[string]any
	b := openWith(t, map[string]any{
		"/larkfeed/search":    object{"posts": []any{}, "partial": []string{"collections"}},
		"/larkfeed/reactions": object{"reactions": []any{}, "totals": object{}, "partial": []string{"unloaded"}},
		"/larkfeed/followed":  object{"accounts": []followedAccount{{alice, 5}}, "asOf": "2026-01-01T00:00:00Z", "partial": []string{"unloaded"}},
		"/larkfeed/counts":    object{"collections": object{}, "partial": []string{"loss"}},
	})
	b.Await(shows("followed", "not all was fetched") + " && " + shows("exactness", "(loss)") + " && !" + shows("exactness", "exact"))
	b.Enter("#query", "word")
	b.Await(shows("view", "not all fetched yet"))
	b.Enter("#query", "https://bsky.app/profile/"+alice+"/post/"+someTID)
	b.Await(shows("view", "Likes") + " && " + shows("view", "not all fetched yet"))
}

func TestAHandleWithoutItsAtSignOpensItsAccount(t *testing.T) {
	b := openWith(t, map[string]any{"/larkfeed/accounts/{name}": httpjson.Handler(func(r *http.Request) (any, error) {
		if r.PathValue("name") != "alice.example.com" {
			return nil, httpjson.Errorf(http.StatusNotFound, "AccountNotFound", "no")
		}
		return account{DID: alice, DisplayName: "Alice"}, nil
	})})
	b.Enter("#query", "alice.example.com")
	b.Await(shows("view", "Alice"))
	b.Enter("#query", "node.js")
	b.Await(shows("view", "Posts with “node.js”"))
}
