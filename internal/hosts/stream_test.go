package hosts

import (
	"context"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/machine"
)

func TestAStreamIsGuardedAndBudgetedLikeAnyRequest(t *testing.T) {
	var reached atomic.Int32
	host := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		reached.Add(1)
		w.WriteHeader(http.StatusTooManyRequests)
	})
	open := func(ctx context.Context, s *Service, host string) error {
		_, _, err := s.OpenStream(ctx, machine.WebSocket{}, "ws"+strings.TrimPrefix(host, "http")+"/xrpc/com.atproto.sync.subscribeRepos") //nolint:bodyclose // It is closed.
		return err
	}
	closed := startCluster(t, 1, Config{}).nodes[0]
	require.ErrorIs(t, open(t.Context(), closed, host), ErrRefused)
	require.ErrorIs(t, open(t.Context(), closed, strings.Replace(host, "127.0.0.1", "localhost", 1)), ErrRefused)
	require.Zero(t, reached.Load())

	s := startCluster(t, 1, Config{AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Limits: []string{host + "=1/1h"}}).nodes[0]
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		require.Error(t, open(ctx, s, host))
		cancel()
	}
	require.LessOrEqual(t, reached.Load(), int32(1))
}
