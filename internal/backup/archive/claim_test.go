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

func TestASuccessorsClaimHoldsBeforeItsFirstHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), &Archive{Bucket: new(membucket.Bucket)}
		cluster := func(id string, rewound time.Duration) Cluster {
			return Cluster{ID: id, Origin: "a", Rewound: rewound, HeartbeatEvery: time.Second}
		}
		successor, copied := cluster("b", 1), cluster("c", 2)
		require.NoError(t, a.Heartbeat(ctx, cluster("a", 0)))
		require.ErrorIs(t, a.Claim(ctx, successor), ErrUndecided)
		require.ErrorIs(t, a.Claim(ctx, copied), ErrUndecided)
		time.Sleep(missedHeartbeats * time.Second)
		require.NoError(t, a.Claim(ctx, successor))
		require.ErrorContains(t, a.Claim(ctx, copied), "went on after")
	})
}
