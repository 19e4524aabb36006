//go:build interop

package larkfeed

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestPageCountsRanksAndNarrowsASearch(t *testing.T) {
	b := testenv.StartBrowser(t)
	m := start(t, mirrortest.Small(1, time.Second))
	require.NoError(t, m.Net.Play(t.Context()))
	m.Converge()
	awaitHits := func() hitCount {
		count := mirrortest.JSON[hitCount](m, "/larkfeed/hits?q="+url.QueryEscape(b.Eval("query.value")))
		require.Positive(t, count.Hits)
		b.Await(fmt.Sprintf("document.querySelector('#hits .figure')?.innerText.split(' ')[0] === %q", humanize.Comma(count.Hits)))
		b.Await(fmt.Sprintf("document.querySelectorAll('#hits .bar').length === %d", len(count.Buckets)))
		return count
	}
	b.Open(m.URL)
	b.Enter("#query", "the")
	all := awaitHits()

	b.Click("#view nav a:last-child")
	top := mirrortest.JSON[results](m, "/larkfeed/search?q=the&sort=top")
	b.Await(fmt.Sprintf("document.querySelector('nav [aria-current]')?.innerText === 'Top' && document.querySelector('.post')?.dataset.key === %q", top.Posts[0].URI))
	b.Click(".more button")
	b.Await("document.querySelectorAll('.post').length > 25")

	b.Click("#advanced summary")
	b.Eval(`refine.without.value = "and -of"; refine.since.value = "2023-06-01"; refine.phrase.value = "“the”"`)
	b.Screenshot("advanced")
	b.Click("#refine button")
	b.Await(shows("view", `Posts with “the "the" -and -of since:2023-06-01”`) + " && location.hash.endsWith('sort=top')")
	require.Less(t, awaitHits().Hits, all.Hits)
	require.Equal(t, "the", b.Eval("[...new Set([...document.querySelectorAll('mark')].map(m => m.innerText.toLowerCase()))].join()"))

	// A bar leads to its own posts.
	inBar := b.Eval("document.querySelector('#hits a').ariaLabel.split(': ')[1]")
	b.Eval(`location.hash = document.querySelector("#hits a").getAttribute("href")`)
	b.Await("/^the \"the\" -and -of since:\\S+ until:\\S+$/.test(query.value)")
	require.Equal(t, inBar, humanize.Comma(awaitHits().Hits))

	days := mirrortest.JSON[activity](m, "/larkfeed/active").Days
	require.Positive(t, days[usualDays-1].Accounts+days[usualDays-2].Accounts)
	b.Await(fmt.Sprintf("active.querySelectorAll('.bar').length === 30 && active.innerText.includes('most: %d')", max(days[usualDays-1].Accounts, days[usualDays-2].Accounts)))
	b.Click(".spans button:nth-child(2)")
	b.Await("active.querySelectorAll('.bar').length === 365")

	b.Resize(360, 700)
	b.Click("#advanced summary")
	b.Screenshot("narrow")
	require.Equal(t, "true", b.Eval("String(document.documentElement.scrollWidth <= innerWidth)"))
	require.Empty(t, b.Console())
}

func TestPageSaysWhereACountOrARankingStopped(t *testing.T) {
	far := extent{true, time.Date(2025, 3, 4, 5, 6, 0, 0, time.UTC)}
	b := openWith(t, map[string]any{
		"/larkfeed/search": results{Posts: []*post{{URI: postURI(alice, someTID), Text: "hello"}}, extent: far},
		"/larkfeed/hits":   hitCount{12345, far, "day", []bucket{{far.Reached, far.Reached.Add(time.Hour), 12345}}},
		"/larkfeed/active": activity{Building: true},
	})
	b.Eval(`location.hash = "q=hello&sort=top"`)
	b.Await(shows("view", "At least 12,345 posts") + " && " + shows("view", "count them all") + " && " + shows("view", "rank them all"))
	require.Equal(t, "2", b.Eval("String(view.innerText.match(/back to Mar 4, 2025/g).length)"))
	b.Await(shows("active", "still being worked out"))
	b.Screenshot("cut-short")
}

func TestPageShowsPostsThatItCannotCount(t *testing.T) {
	b := openWith(t, map[string]any{"/larkfeed/hits": httpjson.Handler(func(*http.Request) (any, error) { return nil, errors.New("too busy") })})
	b.Enter("#query", "the")
	b.Await(shows("view", "Not counted: too busy") + " && document.querySelector('.post') && !document.querySelector('.stale')")
}
