package check

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// batchAnswers are those of a faultless mirror, by the item asked about.
type batchAnswers struct {
	repos   map[string]batchRepo
	records map[string]batchRecord
	posts   map[string][]batchRecord
	likes   map[string][]string
}

func answersOf(net *sim.Network) batchAnswers {
	a := batchAnswers{map[string]batchRepo{}, map[string]batchRecord{}, map[string][]batchRecord{}, map[string][]string{}}
	for i := range net.NumRepos() {
		account := net.Repo(i)
		did, rev := account.DID(), account.State().Rev
		info := batchRepo{DID: did, Rev: rev.String(), Handle: account.Handle(), Loaded: true, Active: true}
		records, _ := account.Records(rev)
		for r := range records {
			record := batchRecord{string(r.Path), cidText(r.CID), slices.Clone(r.Bytes)}
			a.records[did+"/"+record.Path] = record
			if info.Records++; r.Collection == repo.Post.String() {
				a.posts[postsOf(account)] = slices.Insert(a.posts[postsOf(account)], 0, record)
			} else if r.Collection == likes {
				a.likes[string(r.Subject)] = append(a.likes[string(r.Subject)], "at://"+did+"/"+record.Path)
			}
		}
		a.repos[did] = info
	}
	for uris := range maps.Values(a.likes) {
		slices.SortFunc(uris, func(a, b string) int {
			return strings.Compare(b[strings.LastIndex(b, "/"):], a[strings.LastIndex(a, "/"):])
		})
	}
	return a
}

func firstOf[T any](all []T) batchList[T] {
	return batchList[T]{slices.Clone(all[:min(len(all), listLength)]), len(all) > listLength}
}

// judgeBatch asks a server that gives each item the answer of a function, and judges that.
func judgeBatch[T any](t *testing.T, a *Audience, kind string, answer func(item string) batchItem[T]) error {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply []batchItem[T]
		for _, item := range r.URL.Query()["item"] {
			reply = append(reply, answer(item))
		}
		_ = json.NewEncoder(w).Encode(reply) // The user notices.
	}))
	defer server.Close()
	a.users = nil
	u := a.newUser(server.URL)
	defer u.hangUp()
	if err := questioners[kind](u, t.Context(), Demand{Kind: kind, Posts: 200}); err != nil {
		require.ErrorAs(t, err, new(wrongAnswer))
		return err
	}
	return a.judgeAll(t.Context(), true, Figures{})
}

// requireFlags wants the right answers to pass, and each way of spoiling them to fail with its key in the error.
func requireFlags[T any](t *testing.T, a *Audience, kind string, right func(item string) T, spoils map[string]func(item string, answer *T)) {
	require.NoError(t, judgeBatch(t, a, kind, func(item string) batchItem[T] { return batchItem[T]{Value: right(item)} }), kind)
	require.ErrorContains(t, judgeBatch(t, a, kind, func(item string) batchItem[T] { return batchItem[T]{right(item), "not loaded"} }), "not loaded", kind)
	for want, spoil := range spoils {
		require.ErrorContains(t, judgeBatch(t, a, kind, func(item string) batchItem[T] {
			answer := right(item)
			spoil(item, &answer)
			return batchItem[T]{Value: answer}
		}), want, kind)
	}
}

func TestEachJudgeOfABatchFlagsAWrongAnswer(t *testing.T) {
	net, err := sim.Start(t.Context(), sim.Config{
		Seed: 7, Repos: sim.ReposConfig{Count: 20, MaxRecords: 60, Active: 4}, Directory: sim.DirectoryConfig{Handles: true},
		Traffic: []sim.Phase{{Rate: 2000, For: sim.Duration(200 * time.Millisecond)}},
	})
	require.NoError(t, err)
	defer net.Close()
	require.NoError(t, net.Play(t.Context()))
	feed := NewLedger(net, "test", Heads, &Verdict{})
	for i := range net.NumRepos() {
		feed.Deliver(rightFeed(net.Repo(i)))
	}
	feed.Close()
	a, right := &Audience{Net: net, Feed: feed, Client: &Client{}}, answersOf(net)
	a.Prepare()

	requireFlags(t, a, "repos", func(did string) batchRepo { return right.repos[did] }, map[string]func(string, *batchRepo){
		"never":                 func(_ string, r *batchRepo) { r.Handle = "other.test" },
		"the number of records": func(_ string, r *batchRepo) { r.Records += 100 },
		"the revision": func(did string, r *batchRepo) {
			account, _ := net.Lookup(did)
			base, _ := account.Base()
			r.Rev = base.String()
		},
	})
	requireFlags(t, a, "handles", func(did string) batchHandle { return batchHandle{right.repos[did].Handle, "invalid"} }, map[string]func(string, *batchHandle){
		"other.test": func(_ string, h *batchHandle) { h.Name = "other.test" },
		"verified":   func(_ string, h *batchHandle) { h.Check = "verified" },
	})
	requireFlags(t, a, "get_records", func(path string) batchRecord { return right.records[path] }, map[string]func(string, *batchRecord){
		"is 0, and must be from 1": func(_ string, r *batchRecord) { *r = batchRecord{} },
		"path or bytes":            func(_ string, r *batchRecord) { r.Bytes = nil },
		"a CID that it never had": func(_ string, r *batchRecord) {
			if r.CID != "" {
				r.CID, r.Bytes = cidText(wire.Sum(nil)), nil
			}
		},
	})
	requireFlags(t, a, "record_lists", func(list string) batchList[batchRecord] { return firstOf(right.posts[list]) }, map[string]func(string, *batchList[batchRecord]){
		"missing":     func(list string, l *batchList[batchRecord]) { *l = firstOf(right.posts[list][min(1, len(l.Entries)):]) },
		"a page of 0": func(_ string, l *batchList[batchRecord]) { l.Entries, l.More = nil, true },
		"path or bytes": func(_ string, l *batchList[batchRecord]) {
			*l = firstOf([]batchRecord{{Path: repo.NewKey(repo.Post, 1).String()}})
		},
	})
	requireFlags(t, a, "scan_each", func(post string) batchList[string] { return firstOf(right.likes[post]) }, map[string]func(string, *batchList[string]){
		"missing": func(post string, l *batchList[string]) { *l = firstOf(right.likes[post][min(1, len(l.Entries)):]) },
		"no match": func(_ string, l *batchList[string]) {
			*l = firstOf([]string{"at://" + net.Repo(0).DID() + "/" + repo.NewKey(repo.Like, 1).String()})
		},
	})
}
