//go:build interop

package larkfeed

import (
	"testing"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestThePageSaysWhatTheMirrorLeavesOut(t *testing.T) {
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes, Collections: []string{"app.bsky.feed.like"}})
	b.Open(m.URL + "/larkfeed/#q=lark")
	b.Await(`["keeps no posts", "exact for the 40 accounts"].every((text) => document.body.innerText.includes(text))`)
}
