package larkfeed

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func TestTheFrontPageHasPostsWhoseKeysCannotBePacked(t *testing.T) {
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes})
	author, fan := m.Account("author"), m.Account("fan")
	odd := author.Put(posts+"/no-date", `{"text": "odd"}`)
	usual := author.Create(posts, `{"text": "usual"}`)
	for _, uri := range []string{odd, "at://did:web:a.test/" + posts + "/" + someTID, "at://junk/" + posts + "/ /", "junk"} {
		fan.Put(pathAgo(likes, 0), map[string]any{"subject": map[string]any{"uri": uri}})
	}
	var page frontPage
	require.Equal(t, http.StatusOK, m.Get("/larkfeed/top", &page))
	require.Len(t, page.Top, 1)
	require.Len(t, page.Latest, 2)
	require.Equal(t, []string{odd, usual, odd}, []string{page.Top[0].URI, page.Latest[0].URI, page.Latest[1].URI})
}

func TestTheFrontPageAnswersAfterPostsAreDropped(t *testing.T) {
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes})
	m.Account("author").Create(posts, `{"text": "hello"}`)
	require.NoError(t, m.SetCollections(t.Context(), []string{likes}))
	var page frontPage
	for changing := true; changing; { // Shards take the order in the background.
		freshness, err := m.Freshness(t.Context())
		require.NoError(t, err)
		changing = freshness.Changing
		require.Equal(t, http.StatusOK, m.Get("/larkfeed/top", &page))
	}
	require.Empty(t, page.Latest)
}
