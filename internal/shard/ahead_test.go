package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/pace"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestACheckAheadLeavesItsEventAloneUntilItIsAwaited(t *testing.T) {
	repo := verifytest.NewRepo(verifytest.DID(1))
	ev, err := verify.ParseEvent(repo.Commit(verifytest.Put("a.b.c/1", map[string]any{"n": 1})).Frame(1))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		l := &Leader{env: &Env{Pacer: pace.New()}}
		go l.env.Pacer.Check(t.Context().Done())
		synctest.Wait()

		wait := l.checkAhead(ev, repo.Key(), time.Now())
		synctest.Wait()
		require.False(t, ev.Prepared())
		wait()
		require.True(t, ev.Prepared())
		require.NoError(t, ev.Verify(repo.Key()))
	})
}
