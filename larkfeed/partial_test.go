package larkfeed

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/backlinks"
	"github.com/larkfeed/atmirror/httpjson"
	reads "github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestAnswersSayThatAnAddedCollectionIsNotFetchedYet(t *testing.T) {
	t.Parallel()
	network := mirrortest.Small(1, time.Second)
	network.Hosts = []sim.HostGroup{{Count: 2}}
	m := mirrortest.Start(t, network, atmirror.Config{
		Apps: []atmirror.AppConfig{Config, backlinks.Config}, Collections: []string{likes, follows},
		Routes: func(mux *http.ServeMux, e *atmirror.Engine) { Routes(mux, e); backlinks.Routes(mux, e) },
	})
	require.NoError(t, m.Net.Play(t.Context()))
	m.Converge()
	var did string
	for i := range m.Net.NumRepos() {
		if s := m.Net.Repo(i).State(); s.Host == 0 && s.Status == sim.StatusActive {
			did = m.Net.Repo(i).DID()
		}
	}
	links, link := "/xrpc/blue.microcosm.links.", "?source="+follows+":subject&subject="+did
	listings := []string{"/xrpc/com.atproto.sync.listRepos", "/xrpc/com.atproto.sync.listReposByCollection?collection=" + likes}
	check := func(t require.TestingT, want ...string) {
		for _, path := range append([]string{
			"/larkfeed/counts?collection=" + likes, "/larkfeed/top", "/larkfeed/followed", "/larkfeed/accounts/" + did, "/larkfeed/search?q=the",
			"/larkfeed/search?q=the&sort=top", "/larkfeed/hits?q=the", "/larkfeed/hits?q=%22of+the%22", "/larkfeed/active",
			"/larkfeed/reactions?post=" + postURI(did, someTID), links + "getBacklinks" + link, links + "getBacklinksCount" + link, links + "getBacklinkDids" + link,
		}, listings...) {
			resp, err := http.Get(m.URL + path)
			require.NoError(t, err)
			var reply struct{ Partial []string }
			require.NoError(t, json.NewDecoder(resp.Body).Decode(&reply))
			resp.Body.Close()
			require.Equal(t, http.StatusOK, resp.StatusCode, path)
			require.Equal(t, want, resp.Header.Values(httpjson.PartialHeader), path)
			if !slices.Contains(listings, path) {
				require.Equal(t, want, reply.Partial, path)
			}
		}
	}
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "0", Name: "down"}))
	require.NoError(t, m.SetCollections(t.Context(), []string{likes, follows, posts}))
	check(t, "collections")
	mirrortest.Eventually(t, func(c *assert.CollectT) { requireFetchedPostsOnTheFrontPage(t.Context(), c, m) })
	requireEveryReadNotes(t, m.Reader(Config.Name), did)

	require.NoError(t, m.Net.End("down"))
	mirrortest.Eventually(t, func(c *assert.CollectT) { check(c) })
	mirrortest.Eventually(t, func(c *assert.CollectT) { require.NotEmpty(c, mirrortest.JSON[frontPage](m, "/larkfeed/top").Top) })
}

func requireFetchedPostsOnTheFrontPage(ctx context.Context, t require.TestingT, m *mirrortest.Mirror) {
	reader := m.Reader(Config.Name)
	top, err := reader.Top(ctx, atmirror.Ranking{Expiring: true, Size: topSample})
	require.NoError(t, err)
	var fetched, shown []string
	for _, c := range top.Counters {
		uri, _ := unpackPost(c.Key)
		did, rkey, _ := splitPostURI(uri)
		if found, err := reader.Records(ctx, []atmirror.RecordRef{{DID: did, Path: posts + "/" + rkey}}); err != nil {
			require.ErrorIs(t, err, atmirror.ErrNotFetched)
		} else if !found[0].CID.IsZero() {
			fetched = append(fetched, uri)
		}
	}
	require.NotEmpty(t, top.Counters)
	page := mirrortest.JSON[frontPage](m, "/larkfeed/top")
	for _, p := range page.Top {
		shown = append(shown, p.URI)
	}
	require.Equal(t, first(fetched, topCount), shown)
	require.NotEmpty(t, page.Latest)
}

// requireEveryReadNotes calls all the methods but those that name their repos, follow a log or read no data.
func requireEveryReadNotes(t *testing.T, reader *atmirror.Reader, did string) {
	samples := []any{
		[][]byte{{1}}, []atmirror.Key{{DID: did, Key: []byte{1}}}, atmirror.Range{}, []atmirror.Range{{}}, atmirror.Ranking{Size: 1}, 1,
		func(dst []byte, _ atmirror.IndexEntry) []byte { return append(dst, 1) },
	}
	for method := range reflect.TypeOf(reader).Methods() {
		if slices.Contains([]string{"Repo", "Records", "EachRecord", "ListRecords", "Repos", "GetRecords", "RecordLists", "Log", "Version", "Now"}, method.Name) {
			continue
		}
		ctx := reads.ForRequest(t.Context())
		args := []reflect.Value{reflect.ValueOf(reader), reflect.ValueOf(ctx)}
		for len(args) < method.Type.NumIn() {
			i := slices.IndexFunc(samples, func(s any) bool { return reflect.TypeOf(s) == method.Type.In(len(args)) })
			require.GreaterOrEqual(t, i, 0, method.Name)
			args = append(args, reflect.ValueOf(samples[i]))
		}
		if method.Type.IsVariadic() {
			method.Func.CallSlice(args)
		} else {
			method.Func.Call(args)
		}
		assert.Equal(t, "collections", reads.GapsOf(ctx).String(), method.Name)
	}
}

func TestAnAccountThatReturnsIsNotServedBeforeTheAppsHaveIt(t *testing.T) {
	t.Parallel()
	var withdrawn atomic.Bool
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	slow := atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, _ *atmirror.Batch) error {
		if c.Kind == atmirror.Withdraw {
			withdrawn.Store(true)
		} else if c.Kind == atmirror.Snapshot && withdrawn.Load() {
			<-held
		}
		return nil
	})
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Apps: []atmirror.AppConfig{Config, {Name: "slow", Version: 1, App: slow, ActiveOnly: true}}, Routes: Routes})
	reader, did := m.Reader(Config.Name), ""
	for i := range m.Net.NumRepos() {
		if some, _ := reader.ListRecords(t.Context(), m.Net.Repo(i).DID(), likes, "", 1, false); len(some) > 0 {
			did = m.Net.Repo(i).DID()
		}
	}
	count := func() map[string]count {
		return mirrortest.JSON[counts](m, "/larkfeed/counts?collection="+likes+"&collection="+follows).Collections
	}
	order := func(what string) {
		resp, err := http.Post(m.URL+"/v1/repos/"+what, "application/json", strings.NewReader(`{"dids":["`+did+`"]}`))
		require.NoError(t, err)
		resp.Body.Close()
		require.Equal(t, http.StatusOK, resp.StatusCode)
	}
	want := count()
	order("hide")
	mirrortest.Eventually(t, func(c *assert.CollectT) { require.NotEqual(c, want, count()) })
	order("unhide")
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	_, err := reader.Repo(briefly(), did)
	require.Error(t, err)
	_, err = reader.ListRecords(briefly(), did, likes, "", 1, false)
	require.Error(t, err)

	release()
	_, err = reader.ListRecords(t.Context(), did, likes, "", 1, false)
	require.NoError(t, err)
	require.Equal(t, want, count())
}
