package identity

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
)

func TestFormerLabelKeysLeaveOutAThiefsAndThePresentOne(t *testing.T) {
	did := "did:plc:" + strings.Repeat("a", 24)
	var keys []verify.Key
	var log []string
	for i, nullified := range []bool{false, true, false} {
		private, err := atcrypto.ParsePrivateBytesK256(fmt.Appendf(nil, "%032d", i))
		require.NoError(t, err)
		public, err := private.PublicKey()
		require.NoError(t, err)
		keys = append(keys, orEmpty(verify.ParseKey(public.DIDKey())))
		log = append(log, fmt.Sprintf(`{"did":%q,"cid":"c%d","createdAt":"202%[2]d-01-01T00:00:00.000Z","nullified":%v,
			"operation":{"type":"plc_operation","verificationMethods":{"atproto_label":%q}}}`, did, i, nullified, public.DIDKey()))
	}
	r := NewResolver("http://127.0.0.1:1", func(context.Context, string, bool) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("[" + strings.Join(log, ",") + "]"))}, nil
	})
	former, err := r.FormerLabelKeys(t.Context(), did)
	require.NoError(t, err)
	require.Len(t, former, 1)
	require.WithinDuration(t, time.Date(2022, 1, 1, 0, 0, 0, 0, time.UTC), former[keys[0]], 0)
}
