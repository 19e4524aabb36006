package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestARepoThatHangsHoldsUpItsRoundOnlyForAMoment(t *testing.T) {
	inALoneShard(t, func(t *testing.T, s *lone) {
		s.lead(func(l *Leader) {
			var all sync.WaitGroup
			began, turns := time.Now(), make([]time.Duration, roundRepos)
			l.mu.Lock() // No worker turns to the round before it is full.
			for i := range turns {
				all.Add(1)
				l.enqueueLocked(verifytest.DID(i), queued{message{func(*repo) {
					if turns[i] = time.Since(began); i == 1 {
						time.Sleep(time.Minute)
					}
				}, func(*entry.Ticket) { all.Done() }}, began}).offerInRoundLocked()
			}
			l.mu.Unlock()
			all.Wait()
			require.Equal(t, []time.Duration{0, 0}, turns[:2])
			for _, turn := range turns[2:] {
				require.Equal(t, roundPatience, turn)
			}
		})
	})
}

func TestACallInMidTurnDoesNotPutItsRepoBehindTheBacklog(t *testing.T) {
	inALoneShard(t, func(t *testing.T, s *lone) {
		s.lead(func(l *Leader) {
			turn, ended := make(chan struct{}), make(chan struct{})
			l.sendLive(oddDID, time.Now(), message{func(*repo) { <-turn }, func(*entry.Ticket) {}})
			synctest.Wait()
			go func() {
				defer close(ended)
				_, _ = l.call(oddDID, func(*repo) {})
			}()
			synctest.Wait()
			l.mu.Lock()
			_, since := l.repos[oddDID].placeLocked()
			l.mu.Unlock()
			close(turn)
			<-ended
			require.True(t, since.Before(time.Now().Add(-time.Hour)), "frames of an hour ago would go first")
		})
	})
}
