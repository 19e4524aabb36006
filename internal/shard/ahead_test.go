package shard

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestACheckAheadLeavesItsEventAloneUntilItIsAwaited(t *testing.T) {
	host := verifytest.NewRepo(verifytest.DID(1))
	ev, err := verify.ParseEvent(host.Commit(verifytest.Put("a.b.c/1", map[string]any{"n": 1})).Frame(1))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		r := &repo{l: &Leader{env: new(Env)}}
		r.Key = host.Key()
		wait := r.checkAhead(ev)
		synctest.Wait()
		require.False(t, ev.Prepared())
		wait()
		require.True(t, ev.Prepared())
		require.NoError(t, ev.Verify(host.Key()))
	})
}
