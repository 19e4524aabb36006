package larkfeed

import (
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func start(t *testing.T, network sim.Config) *mirrortest.Mirror {
	t.Log("seed", network.Seed)
	return mirrortest.Start(t, network, atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes})
}

// truth is what Larkfeed should say, worked out from the simulator's records.
type truth struct {
	counts
	texts map[string]string // of the posts that may be shown
}

func truthOf(net *sim.Network) truth {
	w := truth{counts{map[string]reactions{}, map[string]audience{}, map[string]count{}}, map[string]string{}}
	for i := range net.NumRepos() {
		repo := net.Repo(i)
		state := repo.State()
		if state.Status != sim.StatusActive {
			continue
		}
		records, _ := repo.Records(state.Rev)
		met := map[[2]string]bool{}
		for r := range records {
			w.Collections[r.Collection]++
			subject := string(r.Subject)
			if subject != "" && met[[2]string{r.Collection, subject}] {
				continue
			}
			switch met[[2]string{r.Collection, subject}] = true; r.Collection {
			case likes:
				w.Posts[subject] = reactions{w.Posts[subject].Likes + 1, w.Posts[subject].Reposts}
			case reposts:
				w.Posts[subject] = reactions{w.Posts[subject].Likes, w.Posts[subject].Reposts + 1}
			case follows:
				w.Accounts[subject] = audience{w.Accounts[subject].Followers + 1}
			case posts:
				w.texts["at://"+repo.DID()+"/"+string(r.Path)] = string(r.Text)
			}
		}
	}
	return w
}

func hasAll(text string, wanted []string) bool {
	return !slices.ContainsFunc(wanted, func(word string) bool { return !inWords(text).has([]string{word}) })
}

func TestAnswersAreExactAfterDeletesAndTakedowns(t *testing.T) {
	m := start(t, mirrortest.Small(testenv.Seed(t), time.Second))
	before := truthOf(m.Net)
	require.NoError(t, m.Net.Play(t.Context()))
	m.Converge()
	gone, hidden, alive := m.Net.Active()[0], m.Net.Active()[1], m.Net.Active()[2]
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "delete", Repo: strconv.Itoa(gone.Index)}))
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "takedown", Repo: strconv.Itoa(hidden.Index)}))
	m.Converge()
	want := truthOf(m.Net)

	t.Run("counts", func(t *testing.T) {
		for uri := range before.Posts {
			if _, ok := want.Posts[uri]; !ok {
				want.Posts[uri] = reactions{}
			}
		}
		q := url.Values{
			"post": slices.Collect(maps.Keys(want.Posts)), "account": slices.Collect(maps.Keys(want.Accounts)),
			"collection": slices.Collect(maps.Keys(want.Collections)),
		}
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			require.Equal(c, want.counts, mirrortest.JSON[counts](m, "/larkfeed/counts?"+q.Encode()))
		})
	})

	t.Run("search", func(t *testing.T) {
		// The queries come from posts of before, some of which are gone.
		for i, text := range first(slices.Collect(maps.Values(before.texts)), 40) {
			query := first(slices.Collect(words(text)), 1+i%3)
			if len(query) == 0 {
				continue
			}
			var uris, got []string
			for uri, text := range want.texts {
				if hasAll(text, query) {
					uris = append(uris, uri)
				}
			}
			for cursor, more := "", true; more; more = cursor != "" {
				q := url.Values{"q": {strings.Join(query, " ")}, "limit": {strconv.Itoa(1 + 3*i)}, "cursor": {cursor}}
				page := mirrortest.JSON[results](m, "/larkfeed/search?"+q.Encode())
				for _, p := range page.Posts {
					require.Equal(t, want.texts[p.URI], p.Text)
					got = append(got, p.URI)
				}
				cursor = page.Cursor
			}
			require.ElementsMatch(t, uris, got, query)
		}
		for _, query := range []string{"q=", "q=%21", "q=a&limit=0", "q=a&cursor=%21", "q=a&cursor=BQ"} {
			require.Equal(t, "InvalidRequest", m.Refusal("/larkfeed/search?"+query), query)
		}
	})

	t.Run("a hashtag finds the posts that have it", func(t *testing.T) {
		tagged, worded := map[string][]string{}, 0
		for uri, text := range want.texts {
			for _, tag := range hashtags(text) {
				tagged["#"+tag] = append(tagged["#"+tag], uri)
			}
		}
		for tag, uris := range tagged {
			var got []string
			for _, p := range mirrortest.JSON[results](m, "/larkfeed/search?limit=1000&q="+url.QueryEscape(strings.ToUpper(tag))).Posts {
				require.Contains(t, strings.ToLower(p.Text), tag)
				got = append(got, p.URI)
			}
			require.ElementsMatch(t, uris, got, tag)
			worded += len(mirrortest.JSON[results](m, "/larkfeed/search?limit=1000&q="+url.QueryEscape(tag[1:])).Posts) - len(uris)
		}
		t.Log(worded, "posts have a tag's word without the tag")
		q, err := parseQuery("#sky_blue day")
		require.NoError(t, err)
		for text, want := range map[string]bool{"Day\u3000#Sky_Blue!": true, "day sky blue": false, "#sky #blue day": false, "day a#sky_blue": false, "#sky_blue": false} {
			require.Equal(t, want, q.matches(&post{Text: text}), text)
		}
	})

	t.Run("front page and accounts", func(t *testing.T) {
		front := mirrortest.JSON[frontPage](m, "/larkfeed/top")
		a := mirrortest.JSON[account](m, "/larkfeed/accounts/"+alive.DID())
		require.NotEmpty(t, front.Latest)
		require.Equal(t, want.Accounts[alive.DID()].Followers, a.Followers)
		for _, p := range slices.Concat(front.Top, front.Latest, a.Posts) {
			require.Contains(t, want.texts, p.URI)
		}
		require.Equal(t, "AccountInactive", m.Refusal("/larkfeed/accounts/"+hidden.DID()))
		require.Equal(t, "AccountNotFound", m.Refusal("/larkfeed/accounts/nobody"))
	})
}
