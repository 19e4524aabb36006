//go:build interop

package larkfeed

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestPage(t *testing.T) {
	b := testenv.StartBrowser(t)
	m := start(t, mirrortest.Small(testenv.Seed(t), 3*time.Second))
	awaitLikes := func() {
		b.Await(fmt.Sprintf("document.querySelector('#totals > :nth-child(2) .figure')?.innerText === %q", humanize.Comma(int64(truthOf(m.Net).Collections[likes]))))
	}
	b.Open(m.URL)
	awaitLikes()

	// The page follows the stream without being reloaded.
	require.NoError(t, m.Net.Play(t.Context()))
	m.Converge()
	awaitLikes()
	b.Await("document.querySelector('.post .likes b')?.innerText.replace(',', '') > 0")
	b.Screenshot("front")

	b.Click(".tag a")
	b.Await("document.querySelector('.post mark')")
	word := strings.TrimPrefix(b.Eval("query.value"), "#")
	require.Empty(t, b.Eval("[...document.querySelectorAll('.post .text')].map(p => p.innerText).filter(text => !text.toLowerCase().includes(query.value)).join()"))
	b.Enter("#query", strings.ToUpper(word))
	b.Await(fmt.Sprintf("view.querySelector('h2')?.innerText.includes(%q)", strings.ToUpper(word)))
	for text := range strings.Lines(b.Eval("[...document.querySelectorAll('.post .text')].map(p => p.innerText.replaceAll('\\n', ' ')).join('\\n')")) {
		require.True(t, hasAll(text, []string{word}), text)
	}
	b.Screenshot("search")

	did := b.Eval("document.querySelector('.byline a').innerText")
	b.Click(".byline a")
	b.Await("document.querySelector('.profile')")
	require.Equal(t, humanize.Comma(int64(truthOf(m.Net).Accounts[did].Followers)), b.Eval("document.querySelector('.followers b').innerText"))
	b.Screenshot("account")
	require.Empty(t, b.Console())
}

// openWith opens the page, with fixed replies or handlers in place of the node's for some paths.
func openWith(t *testing.T, replies map[string]any) *testenv.Browser {
	b := testenv.StartBrowser(t)
	m := start(t, mirrortest.Small(1, 0))
	node, err := url.Parse(m.URL)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(node))
	for path, reply := range replies {
		handler, ok := reply.(httpjson.Handler)
		if !ok {
			handler = func(*http.Request) (any, error) { return reply, nil }
		}
		mux.Handle(path, handler)
	}
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)
	b.Open(proxy.URL + "/larkfeed/")
	return b
}

func TestPageShowsMarkupAsText(t *testing.T) {
	const markup = `<img src="x" onerror="alert(1)"><b>bold</b> #<i>`
	b := openWith(t, map[string]any{
		"/larkfeed/top": frontPage{Top: []*post{{URI: postURI(alice, someTID), Text: markup, CreatedAt: markup}}, Hashtags: []hashtag{{markup, 1}}},
	})
	b.Await("document.querySelector('.post')")
	require.Equal(t, markup, b.Eval("document.querySelector('.post .text').innerText"))
	b.Enter("#query", markup)
	b.Await("view.querySelector('h2')")
	require.Equal(t, "0", b.Eval("String(document.querySelectorAll('main img, main i').length)"))
	require.Empty(t, b.Console())
}

func TestPageFitsAPhoneWhateverItShows(t *testing.T) {
	unbroken, stacked := strings.Repeat("W", 2000), "Z"+strings.Repeat("\u0301\u0316", 300)
	var posts []*post
	for _, text := range []string{unbroken, "\u202eright to left " + stacked, strings.Repeat("\n.", 1000)} {
		posts = append(posts, &post{URI: postURI(alice, someTID), Text: text, CreatedAt: "+275760-09-13T00:00:00Z"})
	}
	b := openWith(t, map[string]any{
		"/larkfeed/top":       frontPage{Top: posts, Hashtags: []hashtag{{unbroken[:64], 1234}}},
		"/larkfeed/accounts/": map[string]any{"did": alice, "displayName": stacked + unbroken, "handle": unbroken[:253], "description": unbroken, "records": 1, "followers": 1, "posts": posts},
	})
	b.Resize(360, 700)
	fits := func(name, selector string) {
		b.Await("document.querySelector('" + selector + "') && document.querySelector('.tag')")
		b.Screenshot(name)
		require.Empty(t, b.Eval(`[...document.querySelectorAll('body, main, #view, #view > *, aside > *')]
			.filter(e => e.scrollWidth > e.clientWidth + 1 || e.matches('#view > *') && e.clientHeight > 2 * innerHeight).map(e => e.outerHTML.slice(0, 40)).join()`), name)
	}
	fits("front", ".post")
	b.Click(".byline a")
	fits("account", ".profile")
	b.Enter("#query", unbroken[:60])
	fits("search", "#view > h2")
}
