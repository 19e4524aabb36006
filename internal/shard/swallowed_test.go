package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestDeletesBeforeAFirstLoadDoNotEachWaitForTheLog(t *testing.T) {
	inALoneShard(t, func(t *testing.T, s *lone) {
		const deletes = 300
		var puts []verifytest.Write
		for i := range deletes {
			puts = append(puts, verifytest.Put(fmt.Sprint("app.test.note/", i), map[string]any{}))
		}
		s.commit(oddDID, puts...)
		s.frames = nil
		s.lead(func(l *Leader) {
			require.NoError(t, l.each(l.ctx, []string{oddDID}, func(_ int, r *repo) { r.Track(l.world()) }))
			require.NoError(t, l.refresh(l.ctx, oddDID, true))
			require.NoError(t, l.log.Settle(l.ctx))
		})
		for _, put := range puts {
			s.commit(oddDID, verifytest.Delete(put.Path))
		}
		require.Less(t, s.timeApplying(), 10*time.Second)
		require.NotZero(t, s.state(oddDID).InLog.Last, "no delete was told")
	})
}
