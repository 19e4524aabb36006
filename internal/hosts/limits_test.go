package hosts

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheOperatorsLimitSpacesRequests(t *testing.T) {
	t.Parallel()
	host := serve(t, func(http.ResponseWriter, *http.Request) {})
	s := startCluster(t, 1, Config{AllowNet: loopback, Limits: []string{host + "=120/1m"}}).nodes[0]
	start := time.Now()
	for range 5 {
		_, err := get(t.Context(), s, host)
		require.NoError(t, err)
	}
	require.Greater(t, time.Since(start), 1900*time.Millisecond)
}

func TestAMalformedLimitIsRefused(t *testing.T) {
	require.NoError(t, CheckLimits([]string{"pds.example.com=3000/5m", "http://127.0.0.1:9=1/1s"}))
	for _, text := range []string{"", "a.test", "a.test=5", "a.test=0/1s", "a.test=5/0s", "a.test=5/-1s", "=5/1s", "a.test/x=5/1s"} {
		require.Error(t, CheckLimits([]string{text}), text)
	}
}
