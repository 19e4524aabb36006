package larkfeed

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/httpjson"
)

func TestALongQueryIsRefusedBeforeItIsSplit(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	require.Equal(t, http.StatusBadRequest, m.Get("/larkfeed/search?q="+strings.Repeat("%23a+", 2000), new(httpjson.Error)))
}

func TestTheFrontPageCountsHashtagsOnlyWithinAPostsLawfulLength(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	text := "#first " + strings.Repeat("a", 2988) + " #across #last"
	m.Account("ann").Create(posts, map[string]string{"text": text})
	require.Equal(t, []hashtag{{"first", 1}}, get[frontPage](t, m, "/larkfeed/top", nil).Hashtags)
	require.Equal(t, []string{text}, searchAll(t, m, "#last #first", "25"))
}

func TestTheMostFollowedAreFoundBehindOutsiders(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann, bob := m.Account("ann"), m.Account("bob")
	ann.Create(follows, map[string]string{"subject": bob.DID})
	followOutsiders := func(hundred int) {
		var writes []apptest.Write
		for i := range 100 {
			writes = append(writes, apptest.Write{Path: follows + "/" + m.NewKey(), Record: map[string]string{"subject": apptest.DID(fmt.Sprint("o", 100*hundred+i))}})
		}
		ann.Commit(writes...)
		bob.Commit(writes...)
	}
	followOutsiders(0)
	list := get[followedList](t, m, "/larkfeed/followed", nil)
	require.Equal(t, []followedAccount{{bob.DID, 1}}, list.Accounts)
	require.False(t, list.CutShort)
	for hundred := range 10 {
		followOutsiders(1 + hundred)
	}
	require.True(t, get[followedList](t, m, "/larkfeed/followed", nil).CutShort)
}
