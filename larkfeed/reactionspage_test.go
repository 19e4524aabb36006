//go:build interop

package larkfeed

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestPageShowsWhoReacted(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := apptest.Start(t, withApp(Config))
	node, err := url.Parse(m.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(node)
	proxy.Transport = m.Client.Transport
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)

	const markup = `<img src="x" onerror="alert(1)"> well said`
	ann, bob, cat := m.Account("ann"), m.Account("bob"), m.Account("cat")
	uri := ann.Create(posts, `{"text": "hello"}`)
	for i := range 29 {
		m.Load(fmt.Sprint("fan", i), apptest.Write{Path: likes + "/" + m.NewKey(), Record: about(uri)})
	}
	bob.Create(likes, about(uri))
	cat.Create(reposts, about(uri))
	cat.Create(reposts, about(uri)) // It is neither counted nor shown twice.
	cat.Create(posts, replyTo(uri, markup))
	const listed = "[...document.querySelectorAll('nav ~ .post')]"
	shows := func(tab string, count int, first string) {
		t.Helper()
		b.Await(fmt.Sprintf("view.querySelector('nav [aria-current]')?.innerText === %q && %s.length === %d", tab, listed, count))
		require.Contains(t, b.Eval(listed+"[0].innerText"), first)
	}

	b.Open(front.URL + "/larkfeed/#latest")
	b.Click(".post:last-child .likes")
	shows("Likes 30", 25, bob.DID+"\nliked this")
	require.Equal(t, "hello", b.Eval("view.querySelector('.post .text').innerText"))
	b.Click(".more button")
	shows("Likes 30", 30, bob.DID)
	b.Click("nav a:nth-child(3)")
	shows("Reposts 1", 1, cat.DID+"\nreposted this")
	b.Click("nav a:nth-child(4)")
	shows("Replies 1", 1, markup)
	b.Eval("history.go(-2), ''")
	shows("Likes 30", 30, bob.DID)

	// A new like is counted at once, and listed when the reader asks. A hidden account leaves both.
	cat.Create(likes, about(uri))
	shows("Likes 31", 30, bob.DID)
	b.Click(".newer button")
	shows("Likes 31", 25, cat.DID)
	bob.SetStatus("takendown")
	shows("Likes 30", 25, cat.DID)
	b.Await(fmt.Sprintf("!view.innerText.includes(%q)", bob.DID))

	b.Enter("#query", uri)
	shows("All", 24, cat.DID)
	b.Screenshot("reactions")
	b.Resize(360, 700)
	require.Equal(t, "true", b.Eval("String([document.body, view, ...view.children].every(e => e.scrollWidth <= e.clientWidth + 1))"))
	ann.Delete(uri)
	b.Await("view.innerText.includes('deleted or hidden')")
	require.Empty(t, b.Console())
}
