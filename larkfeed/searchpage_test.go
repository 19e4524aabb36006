//go:build interop

package larkfeed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagePassesOverDirectionMarksAndDashes(t *testing.T) {
	b := openWith(t, map[string]any{"/larkfeed/search": results{Posts: []*post{{URI: postURI(alice, someTID), Text: "lark at dusk, from he"}}}})
	b.Eval(`location.hash = "q=" + encodeURIComponent("lark \u2013'dusk' \u200e-at \u2066from:he\u2069")`)
	b.Await("document.querySelector('mark')")
	require.Equal(t, "lark", b.Eval("[...document.querySelectorAll('mark')].map(m => m.innerText).join()"))
	b.Eval(`query.value = "\u202a@ann.example.com\u202c"; search.requestSubmit(); ""`)
	b.Await("!location.hash.includes('lark')")
	require.Equal(t, "#account=%40ann.example.com", b.Eval("location.hash"))
}

func TestPageSaysWhyItCannotSearch(t *testing.T) {
	b := openWith(t, nil)
	b.Eval(`location.hash = "q=🎉"`)
	b.Await(shows("view", "emoji and punctuation are not searched"))
	b.Enter("#query", strings.Join(strings.Split("abcdefghijklmnopq", ""), "x "))
	b.Await(shows("view", "at most 16 words"))
}
