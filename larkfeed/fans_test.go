package larkfeed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAnAccountCountsOnceHoweverOftenItLikesOrReposts(t *testing.T) {
	t.Parallel()
	m, random := apptest.Start(t, withApp(Config)), rand.New(rand.NewPCG(1, 2))
	uris := make([]string, 3*bucketSize)
	for i := range uris {
		// The account's revisions rise by a millisecond from the start of 2025, so some posts come of age on the way.
		made := time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(i-2*bucketSize)*time.Millisecond - packedAge)
		uris[i] = postURI(alice, atp.RevAt(made, 0).String())
	}
	type path struct{ collection, rkey string }
	held := map[path]string{}
	draw := func(n int) []apptest.Write {
		writes := map[path]apptest.Write{}
		for range n {
			p := path{[]string{likes, reposts}[random.IntN(2)], fmt.Sprint(random.IntN(len(uris)))}
			if _, written := writes[p]; written {
				continue
			}
			w := apptest.Write{Path: p.collection + "/" + p.rkey}
			if held[p] != "" && random.IntN(2) == 0 {
				delete(held, p)
			} else {
				held[p] = uris[random.IntN(len(uris))]
				w.Record = about(held[p])
			}
			writes[p] = w
		}
		return slices.Collect(maps.Values(writes))
	}
	requireCounts := func(held map[path]string) {
		t.Helper()
		want := map[string]reactions{}
		for _, uri := range uris {
			want[uri] = reactions{}
		}
		for p, uri := range held {
			if p.collection == likes {
				want[uri] = reactions{1, want[uri].Reposts}
			} else {
				want[uri] = reactions{want[uri].Likes, 1}
			}
		}
		require.Equal(t, want, get[counts](t, m, "/larkfeed/counts", url.Values{"post": uris}).Posts)
	}
	fan := m.Load("fan", draw(600)...)
	for range 2 {
		requireCounts(held)
		for range 10 {
			fan.Commit(draw(30)...)
			requireCounts(held)
		}
		fan.Repair(draw(300)...)
		requireCounts(held)
		fan.SetStatus("deactivated")
		requireCounts(nil)
		fan.SetStatus("active")
	}
}

func TestVotesAreSortedHoweverMany(t *testing.T) {
	for _, n := range []int{0, 7, 8, 1000} {
		votes := make([]vote, n)
		for i := range votes {
			votes[i].counter = postCounter(postKey(nil, likeTag, fmt.Sprint(i%700)))
		}
		require.True(t, slices.Equal(slices.SortedFunc(slices.Values(votes), compareVotes), sortVotes(votes)), n)
	}
}
