package staleness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type lags struct {
	seen map[time.Duration]int64
	late int64
}

func (l *lags) Observe(lag time.Duration, commits int64) { l.seen[lag] += commits }
func (l *lags) ObserveLate(commits int64)                { l.late += commits }

func at(seconds int) time.Time { return time.Unix(1e9+int64(seconds), 0) }

func did(i int) string { return fmt.Sprint("did:plc:", i) }

func newTracker() (*Tracker, *lags) {
	l := &lags{seen: map[time.Duration]int64{}}
	return NewTracker(64, 0, 0, l, at(0)), l
}

var inStep, repaired = Standing{Rev: 1}, Standing{Rev: 2}

func waiting(commits int64) Standing {
	return Standing{Cause: Gap, Host: "a", Rev: 1, Waiting: commits}
}

func TestEachWaitingCommitIsTimedOnce(t *testing.T) {
	tracker, lag := newTracker()
	tracker.Note("a", inStep, waiting(1), at(0))
	tracker.Note("forged", inStep, waiting(1), at(0))
	tracker.Note("forged", waiting(1), inStep, at(2))
	tracker.Note("a", waiting(1), waiting(3), at(30))
	require.Zero(t, tracker.Report(at(31)).Overdue)
	require.EqualValues(t, 1, lag.late)
	require.Equal(t, Report{2, 1, 3, 1, 61, map[Cause]int64{Gap: 1}, []Group{{"a", Gap, 1, 61}}, nil}, tracker.Report(at(61)))
	tracker.Note("a", waiting(3), repaired, at(70))
	require.Equal(t, &lags{map[time.Duration]int64{61 * time.Second: 1, 40 * time.Second: 2}, 3}, lag)
	require.Zero(t, tracker.Report(at(71)).Behind)
}

func TestARepoIsAsFarBehindAsTheOldestCommitThatItLacks(t *testing.T) {
	tracker, _ := newTracker()
	listed := Standing{Cause: Unstreamed, Rev: 1, Lacks: at(-300)}
	tracker.Note("a", inStep, listed, at(0))
	require.Zero(t, tracker.Report(at(2)).Overdue, "its host's clock may be slow")
	require.EqualValues(t, 306, tracker.Report(at(6)).OldestSeconds)
	tracker.Note("a", listed, waiting(1), at(10))
	tracker.Note("a", waiting(1), Standing{Cause: Gap, Rev: 2, Waiting: 1}, at(20))
	require.EqualValues(t, 20, tracker.Report(at(30)).OldestSeconds)
	r := tracker.Report(at(20).Add(ActiveFor))
	require.Equal(t, []int64{1, 0}, []int64{r.Behind, r.Overdue}, "it is no longer active")
}

func TestManyReposAreCountedFromASampleAndFewExactlyAgain(t *testing.T) {
	const many, few = 100_000, 20
	tracker, _ := newTracker()
	for i := range 3 * many {
		tracker.Note(did(i), inStep, []Standing{waiting(1), repaired, repaired}[i/many], at(0))
	}
	r := tracker.Report(at(60))
	require.LessOrEqual(t, len(tracker.behind), 256)
	require.InEpsilon(t, many, r.Overdue, 0.15)
	require.InEpsilon(t, 3*many, r.Active, 0.02)
	for i := few; i < many; i++ {
		tracker.Note(did(i), waiting(1), repaired, at(61))
	}
	for tracker.Widen() {
		for i := range few {
			tracker.Recall(did(i), Standing{Cause: Gap, Lacks: at(0)}, at(62))
		}
	}
	r = tracker.Report(at(63))
	require.EqualValues(t, few, r.Overdue)
	require.False(t, r.Stale())
}

func TestASampleOfHostsKeepsTheShareOfManySmallOnes(t *testing.T) {
	all := HostSample{"big": 60_000}
	for i := range 15_000 {
		all[fmt.Sprint("dead", i)], all[fmt.Sprint("live", i)] = 2, 2
	}
	cut := all.Cut(128, "")
	require.Len(t, cut, 128)
	require.EqualValues(t, 60_000, cut["big"])
	require.InDelta(t, 0.25, cut.Share(func(host string) bool { return strings.HasPrefix(host, "dead") }), 0.05)
}

func BenchmarkTracker(b *testing.B) {
	for _, behind := range []int{0, 200, 600_000} {
		tracker, _ := newTracker()
		for i := range behind {
			tracker.Note(did(i), inStep, Standing{Cause: Gap, Host: fmt.Sprint(i % 30_000), Waiting: 1}, at(0))
		}
		b.Run(fmt.Sprint("report-of-", behind), func(b *testing.B) {
			for b.Loop() {
				tracker.Report(at(90))
			}
		})
	}
	b.Run("commit", func(b *testing.B) {
		tracker, _ := newTracker()
		for b.Loop() {
			tracker.Note("did:plc:ewvi7nxzyoun6zhxrhs64oiz", inStep, repaired, at(0))
		}
	})
}

func TestASlowListingsFindsStandForTheReposThatItHasYetToRead(t *testing.T) {
	tracker, _ := newTracker()
	found, listing := Standing{Cause: Unstreamed, Host: "a", Rev: 1, Fetch: true}, 20*time.Minute
	var estimate int64
	for second := range 120 {
		tracker.Note(did(second), inStep, found, at(second))
		tracker.Note(did(second), found, repaired, at(second))
		estimate = EstimateUnstreamed(tracker.Report(at(second)).Finds["a"], listing)
		require.Equal(t, second >= 2, estimate > 0)
	}
	require.InEpsilon(t, listing.Seconds(), estimate, 0.05)
	require.Empty(t, tracker.Report(at(400)).Finds)
}
