package check

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

func TestAnAudienceIsOwedWhatTheFeedHasShownAndNothingEarly(t *testing.T) {
	net, account := mustNetwork(t)
	feed := NewLedger(net, "test", Heads, &Verdict{})
	feed.Deliver(rightFeed(account))
	feed.Close()
	// Subjects depend on the date, and any account's withdrawal excuses a count that is one lower.
	withdrawn := map[string]bool{}
	for _, other := range net.Changed() {
		for e := range other.Edits {
			if e.Delta < 0 {
				withdrawn[string(e.Record(nil).Subject)] = true
			}
		}
	}
	edits := slices.Collect(account.Edits)
	i := slices.IndexFunc(edits, func(e sim.Edit) bool {
		return !e.At.IsZero() && e.Key.Collection() == repo.Like && !withdrawn[string(e.Record(nil).Subject)]
	})
	like, record := edits[i], recordFact(account.Index, edits[i].Key)
	arrival, _ := feed.view(account.Index).arrivalOf(like.Rev)
	before, meanwhile, after := moment{1, 2}, moment{1, math.MaxInt64}, moment{arrival.unixNano + 1, math.MaxInt64}
	judge := func(f fact, during moment, value int64) error {
		a := &Audience{Net: net, Feed: feed}
		a.users = []*user{{Audience: a, sightings: []sighting{{record, meanwhile, 0}, {f, during, value}}}}
		return a.judgeAll(t.Context(), true, Figures{})
	}
	for _, f := range []fact{record, record.with(wire.Sum(like.Record(nil).Bytes).Append(nil))} {
		require.NoError(t, judge(f, before, 0))
		require.Error(t, judge(f, before, 1), "too early")
		require.NoError(t, judge(f, meanwhile, 0))
		require.NoError(t, judge(f, meanwhile, 1))
		require.Error(t, judge(f, after, 0), "stale")
	}
	require.Error(t, judge(factOf(likes, string(like.Record(nil).Subject)), after, 0), "a stale count")
	require.Error(t, judge(factOf(likes, "at://nobody"), meanwhile, 1))
}

func TestAPageOfASearchMustBeWholeAsFarAsItReaches(t *testing.T) {
	oldest, old, fresh, deleted := postID{1, 10}, postID{2, 20}, postID{1, 30}, postID{3, 25}
	truth := map[postID]*course{oldest: {start: 1}, old: {start: 1}, fresh: {shifts: []shift{{5, 8, 1}}}, deleted: {1, []shift{{1, 2, -1}}}}
	judge := func(at int64, last bool, found ...postID) error {
		return (&page{during: moment{at, at}, posts: found, last: last}).judge(truth)
	}
	require.NoError(t, judge(6, false, old))
	require.NoError(t, judge(6, true, fresh, old, oldest))
	require.ErrorContains(t, judge(9, false, old), "missing")
	require.ErrorContains(t, judge(6, true, old), "missing")
	require.ErrorContains(t, judge(4, false, fresh), "no match")
	require.ErrorContains(t, judge(4, false, deleted), "deleted")
	require.ErrorContains(t, judge(4, false, oldest, old), "order")
}
