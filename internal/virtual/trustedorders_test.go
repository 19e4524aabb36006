package virtual

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// trust-2. See journal/bugs/the-advised-cure-served-erased-accounts.md.
func TestTrustingAnOldDiskServesNoHiddenAccount(t *testing.T) {
	playSeeds(t, "TestTrustedOrdersChild", 2)
}

// TestTrustedOrdersChild has no bucket, or one that is down.
func TestTrustedOrdersChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		s := a.loseOrders([2]string{"old", "lost"}, *from%2 == 0)
		a.bucket.Before(func(context.Context, string, string) error { return errors.New("no answer") })
		_, err := a.nodes[0].TrustDisks(a.ctx)
		require.NoError(a.t, err)
		served := false
		for end := time.Now().Add(2 * time.Minute); !served && time.Now().Before(end); time.Sleep(time.Second) {
			info, err := a.nodes[0].Repo(a.ctx, s.hidden)
			served = err == nil && info.Loaded && info.Active
		}
		testenv.ExpectFailure(a.t, func(t assert.TestingT) { assert.False(t, served) })
	})
}
