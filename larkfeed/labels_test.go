package larkfeed

import (
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestLabelledPostsAreLeftOut(t *testing.T) {
	t.Parallel()
	labeler := labelstest.Start(t, machine.TCP)
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes, Labelers: []string{labeler.DID}})
	apply := func(l labelstest.Label) {
		l.Val = "spam"
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			labeler.Send(l)
			found, err := m.Labels(t.Context(), []string{l.URI})
			require.NotEmpty(c, found, err)
			code, _ := m.Get("/xrpc/com.atproto.label.queryLabels?uriPatterns=*")
			require.Equal(c, 200, code)
		})
	}
	apply(labelstest.Label{URI: "did:web:somebody.else"})
	found := func(path string) (uris []string) {
		for _, p := range mirrortest.JSON[results](m, path).Posts {
			uris = append(uris, p.URI)
		}
		return uris
	}
	var own []*post
	for i := 0; len(own) < 2; i++ {
		own = mirrortest.JSON[results](m, "/larkfeed/accounts/"+m.Net.Repo(i).DID()).Posts
	}
	author, _, _ := splitPostURI(own[0].URI)
	shown := func(want bool, p *post) {
		t.Helper()
		search := "/larkfeed/search?limit=1000&q=" + url.QueryEscape(distinctWords(p.Text)[0])
		for _, path := range []string{"/larkfeed/accounts/" + author, search, search + "&sort=top", search + "+from:" + author} {
			require.Equal(t, want, slices.Contains(found(path), p.URI), path)
		}
	}
	apply(labelstest.Label{URI: own[0].URI})
	apply(labelstest.Label{URI: own[1].URI, CID: new("another version")})
	shown(false, own[0])
	shown(true, own[1])
	apply(labelstest.Label{URI: author})
	shown(false, own[1])
}
