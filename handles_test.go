package atmirror_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func TestADescriptionHasEachCollectionOnceKeptOrNot(t *testing.T) {
	m := apptest.Start(t, atmirror.Config{Collections: []string{"a.b.c"}})
	ann := m.Account("ann")
	ann.SetHandle("ann.example.com")
	m.PointHandle("ann.example.com", ann.DID)
	var got struct{ Collections []string }
	const path = "/xrpc/com.atproto.repo.describeRepo?repo=ann.example.com"
	require.Equal(t, http.StatusOK, m.Get(path, &got))
	require.Equal(t, []string{}, got.Collections)
	for _, record := range []string{"a.b.c/1", "a.b.c/2", "a.b.c.d/1", "a.b.c0/1", "a.b.gone/1"} {
		ann.Put(record, `{}`)
	}
	ann.Commit(apptest.Write{Path: "a.b.gone/1"})
	require.Equal(t, http.StatusOK, m.Get(path, &got))
	require.ElementsMatch(t, []string{"a.b.c", "a.b.c.d", "a.b.c0"}, got.Collections)
}
