package server_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestAnOrderOfWhichAPartWouldBePassedOverIsRefused(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(8, 0), atmirror.Config{})
	post := func(path, body string) int {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, m.URL+path, strings.NewReader(body))
		require.NoError(t, err)
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		resp.Body.Close()
		return resp.StatusCode
	}
	const a, b = `["did:web:a.test"]`, `["did:web:b.test"]`
	for path, field := range map[string]string{
		"/v1/repos/erase": "dids", "/v1/repos/hide": "dids", "/v1/repos/untrack": "dids", "/repos/remove": "dids", "/v1/exclusions": "erased",
	} {
		first := `{"` + field + `":` + a
		for _, rest := range []string{
			"}\n" + `{"` + field + `":` + b + "}\n", `,"` + field + `":` + b + "}", `,"` + strings.ToUpper(field) + `":` + b + "}", "}," + b, "} did:web:b.test", "}}",
		} {
			require.Equal(t, http.StatusBadRequest, post(path, first+rest), path+" "+first+rest)
		}
	}
	for _, body := range []string{"{}", "null", ""} {
		require.Equal(t, http.StatusBadRequest, post("/v1/repos/erase", body), body)
	}
	require.Equal(t, http.StatusBadRequest, post("/v1/hosts/hide?"+url.Values{"host": {"https://a.test", "https://b.test"}}.Encode(), ""))
	_, list := m.Get("/v1/exclusions")
	require.NotContains(t, string(list), ".test")

	require.Equal(t, http.StatusOK, post("/v1/repos/hide", ` {"DIDs":`+a+"}\r\n"))
	require.Equal(t, http.StatusOK, post("/v1/repos/hide", `{"dids":[]}`))
}
