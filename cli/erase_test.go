package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEraseNamesTheConsumersThatMayStillHaveTheAccount(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/consumers") {
			fmt.Fprint(w, `[{"name":"lake","state":"away"}]`)
		} else {
			fmt.Fprint(w, `{"status":"ok","done":true}`)
		}
	}))
	defer node.Close()
	require.Contains(t, must(t, "erase", "did:web:a.example", "--node", node.URL), "may still have copies: lake (away)")
}
