package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyLateCommitsKeepToTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New()
		require.True(t, p.MayRush(rushBurst))
		require.False(t, p.MayRush(1))

		began := time.Now()
		p.Observe(time.Millisecond, began)
		require.NoError(t, p.CatchUp(t.Context(), 400*stepCommits))
		require.InEpsilon(t, 0.4/p.share, time.Since(began).Seconds(), 0.2)
	})
}
