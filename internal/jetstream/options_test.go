package jetstream

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARepeatedDIDCountsOnce(t *testing.T) {
	f, err := wishes{DIDs: []string{didOf(1), didOf(0), didOf(1), didOf(1)}}.check()
	require.NoError(t, err)
	require.Equal(t, []string{didOf(0), didOf(1)}, f.spec.DIDs)
}

func TestAddressesThatJetstreamAcceptsAreAccepted(t *testing.T) {
	for query, getsPosts := range map[string]bool{
		"maxMessageSizeBytes=big":                                  true,
		"maxMessageSizeBytes=-1":                                   true,
		"maxMessageSizeBytes=99999999999999999999":                 true,
		strings.Repeat("wantedCollections="+post+"&", 101):         true,
		strings.Repeat("wantedDids="+didOf(0)+"&", maxDIDs+1):      true,
		"wantedCollections=not_a_name.*&wantedCollections=" + post: true,
		"wantedCollections=not_a_name.*":                           false,
		"wantedCollections=.*":                                     false,
	} {
		req, err := parseRequest(httptest.NewRequest(http.MethodGet, Path+"?"+query, nil))
		require.NoError(t, err, "%.80s", query)
		require.Equal(t, getsPosts, req.spec.Collections.Match(post), "%.80s", query)
		require.False(t, req.maxBytes > 0 && req.maxBytes < 1<<30, "%.80s", query)
		require.Len(t, req.spec.DIDs, min(strings.Count(query, "wantedDids"), 1), "%.80s", query)
	}
}

func TestTheMostDIDsLeaveRoomForACursor(t *testing.T) {
	query := url.Values{"cursor": {"5"}}
	for i := range maxDIDs {
		query.Add("wantedDids", didOf(i))
	}
	req, err := parseRequest(httptest.NewRequest(http.MethodGet, Path+"?"+query.Encode(), nil))
	require.NoError(t, err)
	require.Equal(t, []int{5, maxDIDs}, []int{int(req.cursor), len(req.spec.DIDs)})
}
