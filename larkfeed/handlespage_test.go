//go:build interop

package larkfeed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/handles/handlestest"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestBothPagesTakeAndShowHandles(t *testing.T) {
	b, dns, network := testenv.StartBrowser(t), handlestest.StartDNS(t), mirrortest.Small(1, 0)
	network.Directory.Handles = true
	m := mirrortest.Start(t, network, atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes, DNS: dns.Addr})
	dns.Point("user0.test", m.Net.Repo(0).DID())
	dns.Set("user2.test", handlestest.Name{Fails: true})
	names := []string{"@user0.test", m.Net.Repo(1).DID(), m.Net.Repo(2).DID()}
	for page, shown := range map[string][]string{
		"/larkfeed/": {m.Net.Repo(0).DID() + " · @user0.test", "claims @user1.test, which is not its handle", "claims @user2.test, which could not be checked"},
		"/status/":   {"user0.test (verified)", "user1.test (invalid)", "user2.test (unchecked)"},
	} {
		b.Open(m.URL + page)
		b.Await(fmt.Sprintf("location.pathname === %q && document.readyState === 'complete'", page))
		for i, name := range names {
			b.Enter("#query", name)
			b.Await(fmt.Sprintf("document.body.innerText.includes(%q)", shown[i]))
		}
	}
	require.Empty(t, b.Console())
}
