//go:build interop

package larkfeed

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// commonWord finds the word that most of the listed posts hold.
const commonWord = `[...Map.groupBy([...document.querySelectorAll('.post .text')].flatMap(p => [...new Set(p.innerText.toLowerCase().match(/[a-z]+/g))]), w => w)]
	.sort((a, b) => b[1].length - a[1].length)[0][0]`

func TestAReaderKeepsTheirPlace(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	network := mirrortest.Small(11, 3*time.Second)
	network.Repos.Count, network.Repos.MedianRecords = 100, 200
	// The reader has no password, so this also shows that the whole page can be public.
	m := mirrortest.Start(t, network, atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes, Password: "sesame", Public: []string{"/larkfeed/"}})
	b.Open(m.URL + "/larkfeed/")
	b.Enter("#query", "at://"+m.Net.Repo(0).DID()+"/app.bsky.actor.profile/self")
	b.Await("document.querySelector('.profile') && document.querySelector('.post')")
	b.Enter("#query", b.Eval(commonWord))
	b.Click(".more button")
	const posts = "[...document.querySelectorAll('.post')]"
	b.Await(posts + ".length === 50")
	b.Eval(posts + "[25].scrollIntoView(), ''")
	const place = "`${scrollY} ${" + posts + ".map(p => p.dataset.key)}`"
	before, first := b.Eval(place), b.Eval(posts+"[0].dataset.key")

	b.Click(".post:nth-of-type(31) .byline a")
	b.Await("document.querySelector('.profile')")
	b.Eval("history.back(), ''")
	b.Await(posts + ".length === 50")
	require.Equal(t, before, b.Eval(place), "after Back")
	b.Reload()
	b.Await(posts + ".length === 50 && totals.innerText")
	require.Equal(t, before, b.Eval(place), "after a reload")

	// New posts come, and some old ones go.
	b.Eval(posts + "[25].querySelector('a').focus({preventScroll: true}), window.focused = document.activeElement, ''")
	const offset = "String(Math.round(focused.getBoundingClientRect().top))"
	was := b.Eval(offset)
	require.NoError(t, m.Net.Play(t.Context()))
	m.Converge()
	b.Eval("window.searches = performance.getEntriesByType('resource').length, ''")
	b.Await("performance.getEntriesByType('resource').slice(searches).filter(e => e.name.includes('/search')).length >= 2")
	require.Equal(t, "true "+was+" "+first, b.Eval("`${document.activeElement === focused} ${"+offset+"} ${"+posts+"[0].dataset.key}`"))
	b.Click(".newer button")
	b.Await(posts + ".length === 25")
	require.NotEqual(t, first, b.Eval(posts+"[0].dataset.key"))
	require.Empty(t, b.Console())
}

func TestASearchDuringAnOutageIsAnswered(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	node, err := url.Parse(start(t, mirrortest.Small(12, 0)).URL)
	require.NoError(t, err)
	var frozen sync.RWMutex
	var down atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		frozen.RLock()
		defer frozen.RUnlock()
		if down.Load() {
			httpjson.WriteError(w, httpjson.Errorf(http.StatusServiceUnavailable, "Unavailable", "shard 3 has no leader"))
			return
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	b.Open(proxy.URL + "/larkfeed/")
	b.Await("view.querySelector('nav')")

	frozen.Lock()
	thaw := sync.OnceFunc(frozen.Unlock)
	defer thaw()
	b.Enter("#query", "lark")
	b.Await("view.innerText.includes('Searching for “lark”') || view.innerText.includes('No answer yet')")
	down.Store(true)
	thaw()
	b.Await("view.innerText.includes('shard 3 has no leader')")
	down.Store(false)
	b.Await("view.innerText.includes('Posts with “lark”')")
}
