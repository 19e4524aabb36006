package atmirror_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestAWebhookGetsOnlyTapsPassword(t *testing.T) {
	t.Parallel()
	for _, tapPassword := range []string{"", "for the app"} {
		var sent atomic.Value
		app := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, password, _ := r.BasicAuth()
			sent.Store(password)
		}))
		t.Cleanup(app.Close)
		mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Password: "root", TapPassword: tapPassword, TapWebhook: app.URL})
		mirrortest.Eventually(t, func(c *assert.CollectT) { require.NotNil(c, sent.Load()) })
		require.Equal(t, tapPassword, sent.Load())
	}
}
