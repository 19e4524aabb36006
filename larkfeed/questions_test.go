package larkfeed

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// modelPost has words of one spelling and single spaces, so that a model of search needs none of the app's code.
type modelPost struct {
	did, text, lang string
	made            time.Time
	likes           int64
}

func keyAt(t time.Time) string   { return atmirror.Rev(firstTID(t)).String() }
func (p *modelPost) uri() string { return postURI(p.did, keyAt(p.made)) }

var (
	modelStart = time.Date(2024, 12, 20, 0, 0, 0, 0, time.UTC)
	modelWords = []string{"lark", "owl", "dawn", "καιρος", "東京", "東京都", "#dusk"}
)

// fillModel loads, changes and hides accounts, and returns the posts that are left, as a search gives them, and each day's active accounts.
func fillModel(m *apptest.Mirror, rng *rand.Rand) (shown []*modelPost, active map[string]map[string]bool) {
	moments, active := rng.Perm(20*24*60), map[string]map[string]bool{}
	var all []*modelPost
	for i := range 6 {
		var load, deletes []apptest.Write
		did, isHidden, kept := apptest.DID(fmt.Sprint(i)), i == 4, func() bool { return rng.IntN(6) > 0 }
		write := func(collection string, record any, made time.Time, stays bool) {
			path, day := collection+"/"+keyAt(made), made.Format(time.DateOnly)
			if load = append(load, apptest.Write{Path: path, Record: record}); !stays {
				deletes = append(deletes, apptest.Write{Path: path})
			} else if !isHidden {
				if active[day] == nil {
					active[day] = map[string]bool{}
				}
				active[day][did] = true
			}
		}
		moment := func() (t time.Time) {
			t, moments = modelStart.Add(time.Duration(moments[0])*time.Minute), moments[1:]
			return t
		}
		for _, p := range all {
			if stays := kept(); rng.IntN(8) == 0 {
				if write(likes, about(p.uri()), moment(), stays); stays && !isHidden {
					p.likes++
				}
			}
		}
		for n := range 30 {
			p, stays := &modelPost{did: did, lang: []string{"en", "ja"}[rng.IntN(2)], made: moment()}, kept()
			if n == 0 {
				p.made = p.made.AddDate(100, 0, 0)
			}
			for range 1 + rng.IntN(5) {
				p.text += modelWords[rng.IntN(len(modelWords))] + " "
			}
			write(posts, map[string]any{"text": strings.ToUpper(p.text), "langs": []string{p.lang + "-XX"}}, p.made, stays)
			if all = append(all, p); stays && !isHidden {
				shown = append(shown, p)
			}
		}
		a := m.Load(fmt.Sprint(i), load...)
		if a.Commit(deletes...); i >= 3 {
			a.SetStatus("takendown")
		}
		if i >= 3 && !isHidden {
			a.SetStatus("active")
		}
	}
	slices.SortFunc(shown, func(a, b *modelPost) int {
		return cmp.Or(cmp.Compare(a.made.Year()/2100, b.made.Year()/2100), b.made.Compare(a.made))
	})
	return shown, active
}

// drawQuery returns a query, and the posts that it must find.
func drawQuery(rng *rand.Rand, all []*modelPost) (q string, found []*modelPost) {
	found = slices.Clone(all)
	for n := range 1 + rng.IntN(3) {
		word, other := modelWords[rng.IntN(len(modelWords))], modelWords[rng.IntN(4)]
		lang, did, date := []string{"en", "ja"}[rng.IntN(2)], apptest.DID(fmt.Sprint(rng.IntN(6))), modelStart.AddDate(0, 0, rng.IntN(20))
		terms := []struct {
			text  string
			meets func(p *modelPost) bool
		}{
			{word, func(p *modelPost) bool { return strings.Contains(p.text, word) }},
			{"“" + other + " " + other + "”", func(p *modelPost) bool { return strings.Contains(p.text, other+" "+other) }},
			{"from:" + did, func(p *modelPost) bool { return p.did == did }},
			{"lang:" + lang, func(p *modelPost) bool { return p.lang == lang }},
			{"since:" + date.Format(time.DateOnly), func(p *modelPost) bool { return !p.made.Before(date) }},
			{"until:" + date.Format(time.DateOnly), func(p *modelPost) bool { return p.made.Before(date) }},
		}
		kind := []int{0, 0, 1, 2, 0, 3, 4, 5}[rng.IntN(4+4*min(n, 1))]
		excluded := n > 0 && kind < 4 && rng.IntN(2) == 0
		q += map[bool]string{false: " ", true: " -"}[excluded] + terms[kind].text
		found = slices.DeleteFunc(found, func(p *modelPost) bool { return terms[kind].meets(p) == excluded })
	}
	return q, found
}

// shownAs returns each post's URI, and its likes if it has them.
func shownAs(posts []*post) (all []string) {
	for _, p := range posts {
		if all = append(all, p.URI); p.Likes != nil {
			all = append(all, fmt.Sprint(*p.Likes))
		}
	}
	return all
}

func urisOf(posts []*modelPost) (uris []string) {
	for _, p := range posts {
		uris = append(uris, p.uri())
	}
	return uris
}

func pagesFrom(t *testing.T, m *apptest.Mirror, q, cursor string) (uris []string) {
	for more := true; more; more = cursor != "" {
		page := get[results](t, m, "/larkfeed/search", url.Values{"q": {q}, "limit": {"7"}, "cursor": {cursor}})
		uris, cursor = append(uris, shownAs(page.Posts)...), page.Cursor
	}
	return uris
}

func requireAnswers(t *testing.T, m *apptest.Mirror, q string, want []*modelPost) {
	require.Equal(t, urisOf(want), pagesFrom(t, m, q, ""), q)

	var best []string
	for _, p := range first(slices.SortedStableFunc(slices.Values(want), func(a, b *modelPost) int { return cmp.Compare(b.likes, a.likes) }), 9) {
		best = append(best, p.uri(), fmt.Sprint(p.likes))
	}
	top := get[results](t, m, "/larkfeed/search", url.Values{"q": {q}, "limit": {"9"}, "sort": {"top"}})
	require.Equal(t, best, shownAs(top.Posts), q)

	count := get[hitCount](t, m, "/larkfeed/hits", url.Values{"q": {q}})
	require.EqualValues(t, len(want), count.Hits, q)
	require.False(t, top.CutShort || count.CutShort, q)
	left := slices.DeleteFunc(slices.Clone(want), func(p *modelPost) bool { return p.made.Year() > 2100 })
	for _, b := range count.Buckets {
		before := len(left)
		left = slices.DeleteFunc(left, func(p *modelPost) bool { return !p.made.Before(b.Since) && p.made.Before(b.Until) })
		require.EqualValues(t, before-len(left), b.Hits, "%s %+v", q, b)
	}
	require.Empty(t, left, "%s: in no bucket", q)
}

func TestAnswersAgreeWithAModelBeforeAndAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	seed := testenv.Seed(t)
	t.Log("seed", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	m := apptest.Start(t, withApp(version4))
	shown, active := fillModel(m, rng)
	ask := func(times int) {
		for range times {
			q, want := drawQuery(rng, shown)
			requireAnswers(t, m, q, want)
		}
	}
	ask(40)
	require.True(t, get[activity](t, m, "/larkfeed/active", nil).Building)
	require.Equal(t, http.StatusServiceUnavailable, m.Get("/larkfeed/search?q=lang:ja", nil))
	begun := map[string]results{}
	for _, q := range append([]string{"lark owl", "καιρος 東京"}, modelWords...) {
		begun[q] = get[results](t, m, "/larkfeed/search", url.Values{"q": {q}, "limit": {"3"}, "start": {"1"}})
	}

	m.Restart(withApp(Config))
	for q, page := range begun {
		all := pagesFrom(t, m, q, "")
		require.Equal(t, all, pagesFrom(t, m, q, page.Start), q)
		require.Equal(t, all[3:], pagesFrom(t, m, q, page.Cursor), q)
	}
	ask(80)
	requireAnswers(t, m, "lang:ja", slices.DeleteFunc(slices.Clone(shown), func(p *modelPost) bool { return p.lang != "ja" }))
	days := get[activity](t, m, "/larkfeed/active", url.Values{"until": {"2025-01-15"}}).Days
	require.Equal(t, "2024-12-16", days[0].Day)
	require.Len(t, days, usualDays)
	for _, d := range days {
		require.EqualValues(t, len(active[d.Day]), d.Accounts, d.Day)
	}
}

func TestFromTakesAHandleAndOddKeys(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann := m.Account("ann")
	ann.SetHandle("ann.example.com")
	m.PointHandle("ann.example.com", ann.DID)
	undated, dated := ann.Put(posts+"/self", `{"text": "lark"}`), ann.Create(posts, `{"text": "lark"}`)
	m.Account("bob").Create(posts, `{"text": "lark"}`)
	require.Equal(t, []string{dated, undated}, pagesFrom(t, m, "From:@ANN.example.com", ""))
	require.Equal(t, []string{dated}, pagesFrom(t, m, "from:ann.example.com until:2200-01-01", ""))
	require.EqualValues(t, 3, get[hitCount](t, m, "/larkfeed/hits", url.Values{"q": {"lark"}}).Hits)
	require.EqualValues(t, 2, get[hitCount](t, m, "/larkfeed/hits", url.Values{"q": {"lark until:2200-01-01"}}).Hits)
	for path, want := range map[string]string{
		"search?q=from:bob.example.com": "HandleNotFound", "hits?q=from:" + apptest.DID("nobody"): "RepoNotFound", "hits?q=from:me": "InvalidRequest",
		"search?q=a&sort=best": "InvalidRequest", "search?q=a&sort=top&cursor=QA": "InvalidRequest", "search?q=a&cursor=IA": "InvalidRequest",
		"active?since=2000-01-01": "InvalidRequest", "active?until=soon": "InvalidRequest", "active?since=2025-01-02&until=2025-01-01": "InvalidRequest",
	} {
		var refusal httpjson.Error
		m.Get("/larkfeed/"+path, &refusal)
		require.Equal(t, want, refusal.Name, path)
	}
}

func TestAnAnswerThatStopsAtABoundSaysHowFarItGot(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	const total = maxCandidates + 500
	var load []apptest.Write
	made := func(i int) time.Time { return modelStart.Add(time.Duration(i) * time.Minute) }
	for i := range total {
		text := map[bool]string{true: `{"text": "lark owl"}`, false: `{"text": "owl lark"}`}[i%500 == 0]
		load = append(load, apptest.Write{Path: posts + "/" + keyAt(made(i)), Record: text})
	}
	ann := m.Load("ann", load...)
	oldest := postURI(ann.DID, keyAt(made(0)))
	m.Account("bob").Create(likes, about(oldest))
	far := extent{true, made(500)}
	for q, want := range map[string]hitCount{
		"lark owl": {Hits: total}, `"lark owl"`: {Hits: 20, extent: far}, "from:" + ann.DID: {Hits: maxCandidates, extent: far},
	} {
		count := get[hitCount](t, m, "/larkfeed/hits", url.Values{"q": {q}})
		require.Equal(t, want, hitCount{Hits: count.Hits, extent: count.extent}, q)
		require.False(t, count.Buckets[0].Since.Before(count.Reached))
	}
	requireTheEnginesBoundIsTold(t, m, func(since time.Time) int64 { return total - int64(since.Sub(modelStart)/time.Minute) })
	top := get[results](t, m, "/larkfeed/search", url.Values{"q": {`"lark owl"`}, "sort": {"top"}, "limit": {"2"}})
	require.Equal(t, []string{oldest, "1", postURI(ann.DID, keyAt(made(maxCandidates))), "0"}, shownAs(top.Posts))
	require.Zero(t, top.extent, "these are among the best of all candidates")
	top = get[results](t, m, "/larkfeed/search", url.Values{"q": {`"lark owl"`}, "sort": {"top"}})
	require.Equal(t, []any{oldest, 21, far}, []any{top.Posts[0].URI, len(top.Posts), top.extent})
}

// requireTheEnginesBoundIsTold has a Limit stand in for that bound, which is millions of posts.
func requireTheEnginesBoundIsTold(t *testing.T, m *apptest.Mirror, postsSince func(time.Time) int64) {
	s := service{m.Reader(Config.Name), m.Engine}
	q, err := parseQuery("lark")
	require.NoError(t, err)
	src, _, err := s.sourceOf(t.Context(), q, false, "")
	require.NoError(t, err)
	src.lists.Limit = 100
	count, err := s.countInLists(t.Context(), q, src)
	require.NoError(t, err)
	require.True(t, count.CutShort)
	require.Equal(t, postsSince(count.Reached), count.Hits)
	top, err := s.mostLiked(t.Context(), q, src, 1)
	require.NoError(t, err)
	require.True(t, top.CutShort && *top.Posts[0].Likes == 0 && postsSince(top.Reached) <= 100, "%+v", top)
}
