package check

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestExportMustBeWholeAndTrue(t *testing.T) {
	net, repo := mustNetwork(t)
	client := NewClient(nil, "")
	body, err := client.Open(t.Context(), net.Hosts()[repo.State().Host].URL+"/xrpc/com.atproto.sync.getRepo?did="+repo.DID(), nil)
	require.NoError(t, err)
	defer body.Close()
	car, err := io.ReadAll(body)
	require.NoError(t, err)

	rev, err := judgeExport(repo, car)
	require.NoError(t, err)
	require.Equal(t, repo.State().Rev, rev)
	_, err = judgeExport(net.Repo((repo.Index+1)%net.NumRepos()), car)
	require.ErrorContains(t, err, "none of this repo's")

	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		i := 100 + rng.IntN(len(car)-100)
		_, err = judgeExport(repo, car[:i])
		require.Error(t, err, "cut at %d", i)
	}
	car[len(car)-1] ^= 1
	_, err = judgeExport(repo, car)
	require.ErrorContains(t, err, "does not match its hash")
}

func TestWhatWasSeenMustStay(t *testing.T) {
	net, repo := mustNetwork(t)
	feed := NewLedger(net, "test", Heads, &Verdict{})
	feed.Deliver(rightFeed(repo)[:3])
	feed.Close()
	r := &Readers{Net: net, Feed: feed}
	read := func(rev sim.Rev, err error) error {
		_, err = r.observe(repo, func() (sim.Rev, error) { return rev, err })
		return err
	}
	history := repo.History(0)
	require.ErrorAs(t, read(history[0].Rev, nil), &wrongAnswer{}, "older than the feed")
	require.NoError(t, read(history[5].Rev, nil))
	require.ErrorAs(t, read(history[4].Rev, nil), &wrongAnswer{}, "older than a read")
	require.ErrorAs(t, read(0, &StatusError{Code: http.StatusBadRequest, Name: "RepoNotFound"}), &wrongAnswer{})
	require.NotErrorAs(t, read(0, &StatusError{Code: http.StatusServiceUnavailable}), &wrongAnswer{}, "failing is allowed")
}

// naiveLarkfeed answers by scanning every record, after spoil has had its way with them.
func naiveLarkfeed(t *testing.T, net *sim.Network, spoil func(sim.Record) (times int)) string {
	type post struct{ URI, Text string }
	var all []post
	counts := countsReply{map[string]postCounts{}, map[string]accountCounts{}, map[string]int64{}}
	for i := range net.NumRepos() {
		met := map[counter]int{}
		for r := range recordsAt(net.Repo(i), net.Repo(i).State().Rev) {
			c := counter{r.Collection, string(r.Subject)}
			if met[c]++; c.subject != "" && met[c] > 1 {
				continue
			}
			for range spoil(r) {
				subject := string(r.Subject)
				p := counts.Posts[subject]
				switch r.Collection {
				case likes:
					p.Likes++
				case reposts:
					p.Reposts++
				case follows:
					counts.Accounts[subject] = accountCounts{counts.Accounts[subject].Followers + 1}
				case posts:
					all = append(all, post{"at://" + net.Repo(i).DID() + "/" + string(r.Path), string(r.Text)})
				}
				counts.Posts[subject] = p
			}
		}
		for r := range recordsAt(net.Repo(i), net.Repo(i).State().Rev) {
			counts.Collections[r.Collection]++
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = counts
		if r.URL.Path == appsPath {
			reply = []any{}
		} else if r.URL.Path != countsPath {
			reply = map[string]any{"posts": slices.DeleteFunc(slices.Clone(all), func(p post) bool {
				return slices.ContainsFunc(words([]byte(r.FormValue("q"))), func(w string) bool { return !slices.Contains(words([]byte(p.Text)), w) })
			})}
		}
		assert.NoError(t, json.NewEncoder(w).Encode(reply))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestLarkfeedMustBeExact(t *testing.T) {
	net, _ := mustNetwork(t)
	feed := NewLedger(net, "test", Heads, &Verdict{})
	for i := range net.NumRepos() {
		feed.Deliver(rightFeed(net.Repo(i)))
	}
	feed.Close()
	judge := func(collection string, times, limit int) error {
		url := naiveLarkfeed(t, net, func(r sim.Record) int {
			if r.Collection != collection || limit == 0 {
				return 1
			}
			limit--
			return times
		})
		f := &Final{Net: net, Client: NewClient(nil, ""), Feed: feed, URLs: []string{url}, Rand: rand.New(rand.NewPCG(1, 1))}
		return f.Larkfeed(t.Context(), Figures{})
	}
	require.NoError(t, judge("", 1, 0))
	require.ErrorContains(t, judge(likes, 2, 1), "final count of "+likes)
	require.ErrorContains(t, judge(reposts, 0, 1), "final count of "+reposts)
	require.ErrorContains(t, judge(follows, 0, 1), "final count of "+follows)
	require.ErrorContains(t, judge(posts, 0, -1), "is missing")
	require.ErrorContains(t, judge(posts, 2, -1), "is repeated")
}

func TestAHiddenAccountMustLeaveTheCountsAndReturn(t *testing.T) {
	net, repo := mustNetwork(t)
	require.NoError(t, net.Inject(sim.Fault{Kind: "takedown", Repo: strconv.Itoa(repo.Index)}))
	hidden := time.Now()
	var reads []countRead
	for i := -10; i < 200; i++ {
		reads = append(reads, countRead{Span: Span{From: hidden.Add(time.Duration(i) * time.Second), To: hidden.Add(time.Duration(i) * time.Second)}})
	}
	allowed := func(status string, read int) []tally {
		h, hides := hidingOf(repo, held{status: status, since: hidden}, reads)
		require.True(t, hides)
		return h.apply(reads[read].Span, []tally{{7}})
	}
	require.Equal(t, []tally{{7}}, allowed(sim.StatusTakendown, 0), "before the takedown")
	require.Equal(t, []tally{{7}, {}}, allowed(sim.StatusTakendown, 20))
	require.Equal(t, []tally{{}}, allowed(sim.StatusTakendown, 200))
	require.Equal(t, []tally{{7}}, allowed(sim.StatusActive, 200), "long after its return")
}
