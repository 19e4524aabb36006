package shard

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
	"github.com/larkfeed/atmirror/internal/version"
)

// timeApplying leads, and returns when the cursor had passed the last frame. The log takes 50 ms for each entry.
func (s *lone) timeApplying() time.Duration {
	began, took := time.Now(), make(chan time.Duration)
	go func() {
		for time.Since(began) < time.Minute {
			if h, _ := s.Header(); int(h.Cursors["relay"]) == len(s.frames) {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
		took <- time.Since(began)
	}()
	var d time.Duration
	s.lead(func(*Leader) { d = <-took })
	return d
}

func TestLargeChangesOfOneRepoDoNotEachWaitForTheLog(t *testing.T) {
	inALoneShard(t, func(t *testing.T, s *lone) {
		for i := range 300 {
			s.commit(oddDID, verifytest.Put(oddPath, map[string]any{"data": make([]byte, 35_000), "n": i}))
		}
		require.Less(t, s.timeApplying(), 10*time.Second)
		s.requireSound()
	})
}

func TestASlowRepoDelaysOnlyItself(t *testing.T) {
	inALoneShard(t, func(t *testing.T, s *lone) {
		other, began := verifytest.DID(1), time.Now()
		var waited time.Duration
		s.env.Shards = 1024 // A shard's room is then as small as can be.
		s.env.Apps = []app.Config{{Name: "slow", App: app.Func(func(_ context.Context, c *app.Change, _ *app.Batch) error {
			if c.DID == other {
				waited = time.Since(began)
			} else {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		})}}
		for i := range 250 {
			s.commit(oddDID, verifytest.Put(oddPath, map[string]any{"data": make([]byte, 35_000), "n": i}))
		}
		s.commit(other, verifytest.Put(oddPath, map[string]any{}))
		s.lead()
		s.requireSound()
		testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, waited, 5*time.Second) })
	})
}

func TestAWaitOfHoursFromAnEarlierReleaseIsCutShort(t *testing.T) {
	for v, isCut := range map[int]bool{version.Sixth: true, version.Seventh: false} {
		inALoneShard(t, func(t *testing.T, s *lone) {
			s.env.ActiveVersion = func() int { return v }
			s.commit(oddDID, verifytest.Put(oddPath, map[string]any{}))
			s.lead(func(l *Leader) {
				require.NoError(t, l.each(l.ctx, []string{oddDID}, func(_ int, r *repo) {
					r.Behind, r.Seen, r.Strikes, r.FetchAt = true, r.Rev+5, 16, l.clock.now().Add(actor.GiveUpCap)
				}))
			})
			s.lead()
			require.Equal(t, isCut, time.Until(s.state(oddDID).FetchAt.Std()) < actor.RetryCap)
		})
	}
}
