package check

import (
	"math"
	"slices"
	"testing"
	"time"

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

func TestARankingMustLackNoPostWithMoreLikesThanItsLast(t *testing.T) {
	matches, full := map[postID]*course{}, ranking{during: moment{6, 6}}
	post := func(minute int64, exists course) postID {
		id := postID{1, repo.NewKey(repo.Post, wire.NewTID(minute*60e6, 0))}
		matches[id] = &exists
		return id
	}
	for i := range int64(rankedPosts) {
		full.posts, full.likes = append(full.posts, post(100+i, course{start: 1})), append(full.likes, 50-i)
	}
	old, deleted := post(10, course{start: 1}), post(20, course{1, []shift{{1, 2, -1}}})
	judge := func(r ranking, id postID, likes course) error { return r.judge(matches, []likedPost{{id, &likes}}) }
	require.NoError(t, judge(full, old, course{start: 26}))
	require.NoError(t, judge(full, old, course{26, []shift{{5, 8, 1}}}), "its next like is on its way")
	require.NoError(t, judge(full, deleted, course{start: 99}))
	require.ErrorContains(t, judge(full, old, course{start: 27}), "missing")

	cutShort, short, swapped, stale := full, full, full, full
	cutShort.after = time.Unix(15*60, 0)
	require.NoError(t, judge(cutShort, old, course{start: 27}))
	short.posts = full.posts[1:]
	require.ErrorContains(t, judge(short, old, course{}), "missing")
	swapped.likes = append([]int64{1}, full.likes[1:]...)
	require.ErrorContains(t, judge(swapped, old, course{}), "order")
	stale.posts = append([]postID{deleted}, full.posts[1:]...)
	require.ErrorContains(t, judge(stale, old, course{}), "deleted")
}

func TestANumberOfHitsMayBeLowOnlyIfItSaysSo(t *testing.T) {
	search := wordSearch{"cat", "dog"}
	judge := func(hits int64, cutShort bool) error {
		u := &user{hitCounts: []hitCount{{search, moment{6, 6}, hits, cutShort}}}
		known := &truth{facts: map[fact]*course{}, byWord: map[string]*postings{}, searches: map[string][]wordSearch{}}
		known.expectTotals(u)
		for _, text := range []string{"a cat", "cat and cat", "cat and dog", "a bird"} {
			known.notePost(postID{}, []byte(text), shift{1, 2, 1})
		}
		return u.judgeTotals(known)
	}
	require.NoError(t, judge(2, false))
	require.NoError(t, judge(1, true))
	require.Error(t, judge(1, false))
	require.Error(t, judge(3, true))
}

func TestOnlyAJapaneseWordMatchesPartOfAnother(t *testing.T) {
	has := words([]byte("こと cats"))
	require.True(t, finds("と", has))
	require.False(t, finds("cat", has))
	require.Equal(t, []string{"cats"}, wholeWords([]byte("こと cats")))
}
