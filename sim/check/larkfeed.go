package check

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/sim"
)

const (
	likes   = "app.bsky.feed.like"
	reposts = "app.bsky.feed.repost"
	follows = "app.bsky.graph.follow"
	posts   = "app.bsky.feed.post"

	countsPath = "/larkfeed/counts"

	// recordsPerSample: a network with more records than this has only a share of
	// its posts and accounts compared, chosen by hash. Collections are always exact.
	recordsPerSample = 300_000
	countsBatch      = 500
	searches         = 24
	searchResults    = 2000 // a query with more is checked only for wrong results
)

type countsQuery struct {
	Posts       []string `json:"posts,omitempty"`
	Accounts    []string `json:"accounts,omitempty"`
	Collections []string `json:"collections,omitempty"`
}

type postCounts struct{ Likes, Reposts int64 }

type accountCounts struct{ Followers int64 }

type countsReply struct {
	Posts       map[string]postCounts
	Accounts    map[string]accountCounts
	Collections map[string]int64
}

// counter names one of Larkfeed's counts: a collection's records about a
// subject, or all of them if the subject is empty.
type counter struct{ collection, subject string }

// expectation is what Larkfeed must answer, worked out from the true records.
type expectation struct {
	counts map[counter]int64
	hits   [searches]map[string]bool // URIs by query; false for a malformed post, which may be left out
}

func newExpectation() *expectation {
	e := &expectation{counts: map[counter]int64{}}
	for i := range e.hits {
		e.hits[i] = map[string]bool{}
	}
	return e
}

// count adds n to the record's counters. Adding 0 makes sure that they are compared.
func (e *expectation) count(r sim.Record, n int64, oneIn uint64) {
	e.counts[counter{r.Collection, ""}] += n
	counted := r.Collection == likes || r.Collection == reposts || r.Collection == follows
	if counted && len(r.Subject) > 0 && xxhash.Sum64(r.Subject)%oneIn == 0 {
		e.counts[counter{r.Collection, string(r.Subject)}] += n
	}
}

func words(text []byte) []string {
	return strings.FieldsFunc(strings.ToLower(string(text)), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// Larkfeed compares the app's counts and search results with the true records.
func (f *Final) Larkfeed(ctx context.Context, fig Figures) error {
	total := 0
	for i := range f.Net.NumRepos() {
		_, size := f.Net.Repo(i).Base()
		total += size
	}
	oneIn, queries := uint64(total/recordsPerSample+1), f.queries()
	parts, err := fold(ctx, f.Net.NumRepos(), newExpectation, func(e *expectation, i int) error {
		repo, rev, visible := f.Net.Repo(i), f.Feed.view(i).rev, f.served(i) != 0
		if base, _ := repo.Base(); base != rev { // What has since been deleted must count for nothing.
			for r := range recordsAt(repo, base) {
				e.count(r, 0, oneIn)
			}
		}
		for r := range recordsAt(repo, rev) {
			if e.count(r, 1, oneIn); r.Collection != posts || !visible {
				continue
			}
			has := words(r.Text)
			for q, query := range queries {
				if !slices.ContainsFunc(query, func(w string) bool { return !slices.Contains(has, w) }) {
					e.hits[q]["at://"+repo.DID()+"/"+string(r.Path)] = !r.Odd
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	want := parts[0]
	for _, part := range parts[1:] {
		for c, n := range part.counts {
			want.counts[c] += n
		}
		for q := range part.hits {
			maps.Copy(want.hits[q], part.hits[q])
		}
	}
	fig["counts_checked"], fig["searches_checked"] = float64(len(want.counts)), float64(len(queries))
	batches := slices.Collect(slices.Chunk(slices.Collect(maps.Keys(want.counts)), countsBatch))
	return each(ctx, len(batches)+len(queries), func(i int) error {
		if i < len(batches) {
			return f.compareCounts(ctx, f.node(i), batches[i], want.counts)
		}
		return f.compareSearch(ctx, queries[i-len(batches)], want.hits[i-len(batches)])
	})
}

// queries takes search words from posts that were there at the start, favouring
// those deleted or hidden since.
func (f *Final) queries() (queries [][]string) {
	gone := func(repo sim.Repo, path []byte) bool {
		return f.served(repo.Index) == 0 || cidAt(repo, string(path), sim.CID{1}, f.served(repo.Index)).IsZero()
	}
	repos := f.sample()
	for _, onlyGone := range []bool{true, false} {
		for _, repo := range repos[:min(len(repos), 200)] {
			base, size := repo.Base()
			if len(queries) == searches || onlyGone && (len(queries) == searches/2 || size*len(repo.History(0)) > 1_000_000) {
				continue
			}
			for r := range recordsAt(repo, base) {
				if has := words(r.Text); r.Collection == posts && len(has) > 0 && (!onlyGone || gone(repo, r.Path)) {
					queries = append(queries, has[:min(len(has), 1+len(queries)%3)])
					break
				}
			}
		}
	}
	return queries
}

func (f *Final) compareCounts(ctx context.Context, node string, batch []counter, want map[counter]int64) error {
	var query countsQuery
	for _, c := range batch {
		switch {
		case c.subject == "":
			query.Collections = append(query.Collections, c.collection)
		case c.collection == follows:
			query.Accounts = append(query.Accounts, c.subject)
		default:
			query.Posts = append(query.Posts, c.subject)
		}
	}
	var reply countsReply
	if err := f.call(ctx, node+countsPath, query, &reply); err != nil {
		return err
	}
	for _, c := range batch {
		got := reply.Posts[c.subject].Likes
		switch {
		case c.subject == "":
			got = reply.Collections[c.collection]
		case c.collection == follows:
			got = reply.Accounts[c.subject].Followers
		case c.collection == reposts:
			got = reply.Posts[c.subject].Reposts
		}
		if got != want[c] {
			return fmt.Errorf("final count of %s %s from %s: got %d, want %d", c.collection, c.subject, node, got, want[c])
		}
	}
	return nil
}

func (f *Final) compareSearch(ctx context.Context, query []string, want map[string]bool) error {
	text := strings.Join(query, " ")
	got := map[string]bool{}
	for turn, cursor := 0, ""; turn == 0 || cursor != ""; turn++ {
		if len(got) >= searchResults {
			return nil
		}
		var page struct {
			Cursor string
			Posts  []struct{ URI string }
		}
		if err := f.call(ctx, f.node(turn)+"/larkfeed/search?limit=100&q="+url.QueryEscape(text)+cursorParam(cursor), nil, &page); err != nil {
			return err
		}
		for _, post := range page.Posts {
			if _, matches := want[post.URI]; !matches || got[post.URI] {
				return fmt.Errorf("final search for %q: %s is repeated, deleted, hidden or no match", text, post.URI)
			}
			got[post.URI] = true
		}
		if page.Cursor == cursor && cursor != "" {
			return fmt.Errorf("final search for %q: cursor %q came back", text, cursor)
		}
		cursor = page.Cursor
	}
	for _, uri := range slices.Sorted(maps.Keys(want)) {
		if want[uri] && !got[uri] {
			return fmt.Errorf("final search for %q: %s is missing; got %d of %d", text, uri, len(got), len(want))
		}
	}
	return nil
}
