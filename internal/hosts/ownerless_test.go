package hosts

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOwnerlessRequestHeedsTheRetryAfterOfAnOutage(t *testing.T) {
	directory := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "120")
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	resp, pause, err := startCluster(t, 1, Config{}).nodes[0].GetOwnerless(t.Context(), directory+"/export")
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, 2*time.Minute, pause)
}
