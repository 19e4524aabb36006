package shard

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func (s *lone) hearDate(off time.Duration) {
	s.env.Wall.Observe("relay", http.Header{"Date": {time.Now().Add(off).UTC().Format(http.TimeFormat)}})
}

func (s *lone) changeLog() store.ChangeLog {
	h, err := s.Header()
	require.NoError(s.t, err)
	return h.Changes
}

func (s *lone) logSomething() (start uint64) {
	s.commit(verifytest.DID(0), verifytest.Put(oddPath, verifytest.Encode(map[string]any{"a": 1})))
	s.lead()
	require.NotZero(s.t, s.changeLog().Bytes)
	return s.changeLog().Start
}

func TestAFastClockTrimsNothing(t *testing.T) {
	inALoneShard(t, func(t *testing.T, s *lone) {
		start := s.logSomething()
		time.Sleep(2 * s.env.Limits.Age)
		s.lead()
		require.Equal(t, start, s.changeLog().Start, "nobody has confirmed the date")
		s.hearDate(-2 * s.env.Limits.Age)
		s.lead()
		require.Equal(t, start, s.changeLog().Start, "the relay denies the date")
		s.hearDate(0)
		s.lead()
		require.Greater(t, s.changeLog().Start, start)
	})
}

func TestEntriesThatAFastClockHasDatedAreTrimmedBySize(t *testing.T) {
	inALoneShard(t, func(t *testing.T, s *lone) {
		s.env.Limits.Bytes, s.env.Limits.Least = 1, 2*time.Minute
		s.hearDate(0)
		s.lead(func(l *Leader) {
			require.NoError(t, l.Retention.UpdateConsumers(t.Context(), func(u changelog.Update, _ *changelog.Consumers) error {
				changelog.Tick(&u.Header.Changes, u.Now.Add(96*time.Hour))
				return nil
			}))
		})
		start := s.logSomething()
		s.lead(func(*Leader) { time.Sleep(s.env.Limits.Least) })
		require.Greater(t, s.changeLog().Start, start)
	})
}
