package server_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestRequestBodiesAreLimited(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{})
	dids := func(n int) string { return `{"dids":["did:plc:a"` + strings.Repeat(`,"did:plc:a"`, n-1) + `]}` }
	padded := func(size int) string { return strings.Repeat(" ", size-len(dids(1))) + dids(1) }
	for _, c := range []struct {
		body string
		code int
		says string
	}{
		{dids(10_000), http.StatusOK, "identities"},
		{dids(10_001), http.StatusBadRequest, "at most 10000"},
		{padded(httpjson.MaxBodyBytes), http.StatusOK, "identities"},
		{padded(httpjson.MaxBodyBytes + 1), http.StatusBadRequest, "too large"},
	} {
		resp, err := http.Post(m.URL+"/v1/identities", "application/json", strings.NewReader(c.body))
		require.NoError(t, err)
		reply, err := io.ReadAll(resp.Body)
		require.NoError(t, errors.Join(err, resp.Body.Close()))
		require.Equal(t, c.code, resp.StatusCode)
		require.Contains(t, string(reply), c.says)
	}
}
