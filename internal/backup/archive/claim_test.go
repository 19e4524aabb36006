package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/bucket/membucket"
)

func TestAClaimHoldsBeforeItsFirstHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), &Archive{Bucket: new(membucket.Bucket)}
		original, copied := Cluster{ID: "a", Origin: "a", HeartbeatEvery: time.Second}, Cluster{ID: "b", Origin: "a", Rewound: 1}
		require.NoError(t, a.Claim(ctx, original))
		require.ErrorIs(t, a.Claim(ctx, copied), ErrUndecided)
		time.Sleep(2 * time.Second)
		require.NoError(t, a.Heartbeat(ctx, original))
		time.Sleep(2 * surelyStopped)
		require.ErrorContains(t, a.Claim(ctx, copied), "went on after")
	})
}
