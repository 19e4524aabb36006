package larkfeed

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func TestOnlyOneOfTwoClaimantsHasAHandle(t *testing.T) {
	t.Parallel()
	const handle = "ann.example.com"
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes})
	ann, impostor := m.Account("ann"), m.Account("impostor")
	ann.SetHandle(handle)
	impostor.SetHandle(handle)
	m.PointHandle(handle, ann.DID)
	uri := ann.Create(posts, `{"text": "hello"}`)
	impostor.Create(likes, map[string]any{"subject": map[string]string{"uri": uri}})
	impostor.Create(follows, map[string]string{"subject": ann.DID})

	var a account
	require.Equal(t, http.StatusOK, m.Get("/larkfeed/accounts/@"+handle, &a))
	require.Equal(t, []any{ann.DID, handle, atmirror.HandleVerified}, []any{a.DID, a.Handle, a.HandleCheck})
	require.Equal(t, http.StatusOK, m.Get("/larkfeed/accounts/"+impostor.DID, &a))
	require.Equal(t, atmirror.HandleInvalid, a.HandleCheck)

	var c counts
	uri = strings.Replace(uri, ann.DID, handle, 1)
	require.Equal(t, http.StatusOK, m.Get("/larkfeed/counts?"+url.Values{"post": {uri}, "account": {handle}}.Encode(), &c))
	require.Equal(t, map[string]reactions{uri: {Likes: 1}}, c.Posts)
	require.Equal(t, map[string]audience{handle: {1}}, c.Accounts)
	var refusal struct{ Message string }
	require.Equal(t, http.StatusBadRequest, m.Get("/larkfeed/counts?account=nobody.example.com&account="+handle, &refusal))
	require.Contains(t, refusal.Message, "nobody.example.com")
	var page reactionPage
	require.Equal(t, http.StatusOK, m.Get("/larkfeed/reactions?post="+uri, &page))
	require.Len(t, page.Reactions, 1)

	ann.SetStatus("takendown")
	_, err := m.Resolve(t.Context(), handle)
	require.ErrorIs(t, err, atmirror.ErrHandleNotFound)
	_, _, err = m.Handle(t.Context(), ann.DID)
	require.ErrorIs(t, err, atmirror.ErrInactive)
}
