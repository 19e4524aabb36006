package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestAHostOfATestNetworkIsFoundByItsBareName(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{})
	host := mirrortest.JSON[struct{ Host string }](m, "/v1/repos/"+m.Net.Repo(0).DID()).Host
	code, reply := m.Get("/v1/hosts?host=" + strings.TrimPrefix(host, "http://"))
	require.Equal(t, http.StatusOK, code)
	require.Contains(t, string(reply), `"host":"`+host+`"`)
}
