//go:build interop

package larkfeed

import (
	"fmt"
	"math/rand/v2"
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
	m := start(t, mirrortest.Small(rand.Uint64(), 3*time.Second))
	awaitLikes := func() {
		b.Await(fmt.Sprintf("document.querySelector('#totals > :nth-child(2) .figure')?.innerText === %q", humanize.Comma(truthOf(m.Net).Collections[likes])))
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
	b.Enter("#query", strings.ToUpper(word))
	b.Await(fmt.Sprintf("view.querySelector('h2').innerText.includes(%q)", strings.ToUpper(word)))
	for text := range strings.Lines(b.Eval("[...document.querySelectorAll('.post .text')].map(p => p.innerText.replaceAll('\\n', ' ')).join('\\n')")) {
		require.True(t, hasAll(text, []string{word}), text)
	}
	b.Screenshot("search")

	did := b.Eval("document.querySelector('.byline a').innerText")
	b.Click(".byline a")
	b.Await("document.querySelector('.profile')")
	require.Equal(t, humanize.Comma(truthOf(m.Net).Accounts[did].Followers), b.Eval("document.querySelector('.followers b').innerText"))
	b.Screenshot("account")
	require.Empty(t, b.Console())
}

func TestPageShowsMarkupAsText(t *testing.T) {
	const markup = `<img src="x" onerror="alert(1)"><b>bold</b> #<i>`
	b := testenv.StartBrowser(t)
	m := start(t, mirrortest.Small(1, 0))
	node, err := url.Parse(m.URL)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(node))
	mux.Handle("/larkfeed/top", httpjson.Handler(func(*http.Request) (any, error) {
		return frontPage{Top: []*post{{URI: postURI(alice, someTID), Text: markup, CreatedAt: markup}}, Hashtags: []hashtag{{markup, 1}}}, nil
	}))
	proxy := httptest.NewServer(mux)
	defer proxy.Close()

	b.Open(proxy.URL + "/larkfeed/")
	b.Await("document.querySelector('.post')")
	require.Equal(t, markup, b.Eval("document.querySelector('.post .text').innerText"))
	b.Enter("#query", markup)
	b.Await("view.querySelector('h2')")
	require.Equal(t, "0", b.Eval("String(document.querySelectorAll('main img, main i').length)"))
	require.Empty(t, b.Console())
}
