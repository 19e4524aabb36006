//go:build interop

package larkfeed

import (
	"strings"
	"testing"
)

func TestPageSaysWhyItCannotSearch(t *testing.T) {
	b := openWith(t, nil)
	b.Eval(`location.hash = "q=🎉"`)
	b.Await(shows("view", "emoji and punctuation are not searched"))
	b.Enter("#query", strings.Join(strings.Split("abcdefghijklmnopq", ""), "x "))
	b.Await(shows("view", "at most 16 words"))
}
