//go:build interop

package larkfeed

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func shows(id, text string) string {
	return fmt.Sprintf("document.getElementById(%q).innerText.includes(%q)", id, text)
}

func TestPageSaysWhenItIsLoadingOrNotLive(t *testing.T) {
	m := start(t, mirrortest.Small(1, time.Second))
	require.Equal(t, atmirror.Freshness{Known: 40}, mirrortest.JSON[atmirror.Freshness](m, "/larkfeed/freshness"))
	require.NoError(t, m.Net.Play(t.Context()))
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		require.True(c, mirrortest.JSON[atmirror.Freshness](m, "/larkfeed/freshness").Live)
	})

	var freshness atomic.Pointer[atmirror.Freshness]
	freshness.Store(&atmirror.Freshness{Known: 6000, Unloaded: 5000, Live: true})
	b := openWith(t, map[string]any{"/larkfeed/freshness": httpjson.Handler(func(*http.Request) (any, error) { return freshness.Load(), nil })})
	b.Await(shows("live", "still loading") + " && " + shows("exactness", "1,000 of the 6,000"))
	freshness.Store(&atmirror.Freshness{Known: 6000})
	b.Await(shows("live", "not live") + " && " + shows("exactness", "exact"))
	freshness.Store(&atmirror.Freshness{Known: 6000, Live: true})
	b.Await(shows("live", "● live"))
	freshness.Store(&atmirror.Freshness{Known: 6000, Live: true, Changing: true})
	b.Await(shows("live", "changing") + " && " + shows("exactness", "changing") + " && !" + shows("exactness", "exact"))
	freshness.Store(&atmirror.Freshness{Known: 6000, Unloaded: 7, Live: true})
	b.Await(shows("exactness", "5,993 of the 6,000"))
	freshness.Store(&atmirror.Freshness{Known: 6000, Unloaded: 1500, Unreachable: 1500, Live: true})
	b.Await(shows("live", "● live") + " && " + shows("exactness", "has been able to load 4,500"))
	freshness.Store(&atmirror.Freshness{Known: 6000, Unloaded: 1500, Overdue: 900, BehindSeconds: 70})
	b.Await(shows("live", "still loading, not live") + " && " + shows("exactness", "900 of the accounts is missing"))
	freshness.Store(&atmirror.Freshness{Known: 6000, DroppedHosts: []string{"https://pds.test"}})
	b.Await(shows("exactness", "No relay carries https://pds.test"))
}

func TestPageSaysWhatIsNotKeptAndMarksWhatWasFound(t *testing.T) {
	uri := postURI(alice, someTID)
	b := openWith(t, map[string]any{
		"/larkfeed/counts": counts{Posts: map[string]reactions{uri: {notKept, 0}}, Collections: map[string]count{posts: 1, likes: notKept, reposts: 0, follows: 0}},
		"/larkfeed/search": results{Posts: []*post{{URI: uri, Text: "今日は東京で雨 cafe\u0301 cafés 新しいiPhoneと #東京タワー"}}},
	})
	b.Eval(`location.hash = "q=東京 caf\u00e9 iphone"`)
	b.Await(shows("totals", "likes not kept") + " && " + shows("view", "likes not kept") + " && " + shows("view", "0 reposts"))
	require.Equal(t, "東京,caf\u00e9,iPhone,東京", b.Eval("[...document.querySelectorAll('mark')].map(m => m.innerText).join()"))
	b.Screenshot("not-kept")
}

func TestPageFadesWhenOnlyItsViewFails(t *testing.T) {
	var down atomic.Bool
	b := openWith(t, map[string]any{"/larkfeed/search": httpjson.Handler(func(*http.Request) (any, error) {
		if down.Load() {
			return nil, atmirror.ErrLoading
		}
		return results{Posts: []*post{{URI: postURI(alice, someTID), Text: "#हिन्दी #होली"}}}, nil
	})})
	b.Enter("#query", "word")
	b.Await("document.querySelector('.post')")
	require.Equal(t, "#हिन्दी,#होली", b.Eval("[...document.querySelectorAll('.post .text a')].map(a => a.innerText).join()"))
	down.Store(true)
	b.Await("document.body.classList.contains('stale')")
}

func TestPageSaysWhereItsListsStop(t *testing.T) {
	p := &post{URI: postURI(alice, someTID), Text: "hello"}
	many := reactionPage{Post: p, Totals: map[string]count{"like": 2228}, Cursor: "more"}
	for i := range maxResults {
		many.Reactions = append(many.Reactions, reaction{Kind: "like", DID: alice, URI: fmt.Sprintf("at://%s/%s/%d", alice, likes, i)})
	}
	b := openWith(t, map[string]any{
		"/larkfeed/accounts/": account{DID: alice, Posts: []*post{p}, MorePosts: true},
		"/larkfeed/reactions": httpjson.Handler(func(r *http.Request) (any, error) {
			if r.FormValue("post") != p.URI {
				return reactionPage{Reactions: []reaction{}}, nil
			}
			return many, nil
		}),
	})
	b.Enter("#query", alice)
	b.Await(shows("view", "stops after the newest 1 "))
	b.Enter("#query", p.URI+"/")
	b.Await(shows("view", "hello") + " && " + shows("view", "Likes 2,228"))
	b.Eval(`history.replaceState({shown: 1000}, ""); dispatchEvent(new HashChangeEvent("hashchange")); ""`)
	b.Await(shows("view", "stops after the newest 1,000, of which 999 are repeats"))
}
