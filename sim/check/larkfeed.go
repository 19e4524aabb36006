package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
)

const (
	likes   = "app.bsky.feed.like"
	reposts = "app.bsky.feed.repost"
	follows = "app.bsky.graph.follow"
	posts   = "app.bsky.feed.post"

	countsPath = "/larkfeed/counts"
	appsPath   = "/v1/apps"

	// recordsPerSample: a network with more records than this has only a share of
	// its posts and accounts compared, chosen by hash. Collections are always exact.
	recordsPerSample = 300_000
	countsBatch      = 500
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

// counter names one of Larkfeed's counts: the accounts with a collection's records about a
// subject, or all its records if the subject is empty.
type counter struct{ collection, subject string }

// expectation is the counts that Larkfeed must answer, worked out from the true records.
type expectation map[counter]int64

// count adds n to the record's counters. Adding 0 makes sure that they are compared.
func (e expectation) count(r sim.Record, n int64, oneIn uint64) {
	e[counter{r.Collection, ""}] += n
	if isSampled(r, oneIn) {
		e[counter{r.Collection, string(r.Subject)}] += n
	}
}

// isSampled reports whether the record has a subject whose count is compared.
func isSampled(r sim.Record, oneIn uint64) bool {
	counted := r.Collection == likes || r.Collection == reposts || r.Collection == follows
	return counted && len(r.Subject) > 0 && xxhash.Sum64(r.Subject)%oneIn == 0
}

// Larkfeed compares the app's counts and search results with the true records of the accounts that are shown.
func (f *Final) Larkfeed(ctx context.Context, fig Figures) error {
	return f.onceSettled(ctx, 0, func() error { return f.compareLarkfeed(ctx, fig) })
}

// onceSettled compares answers that may trail by some time. The feed does not tell when an account has left an app
// or rejoined it, so after a recent change of status a wrong count or a missing post is tried again too.
func (f *Final) onceSettled(ctx context.Context, trail time.Duration, compare func() error) error {
	due := time.Now().Add(-settleTime)
	for i := range f.Net.NumRepos() {
		if since := f.Feed.view(i).since; since.After(due) && everHidden(f.Net.Repo(i)) {
			due = since
		}
	}
	for due = due.Add(settleTime + trail); ; {
		late := !time.Now().Before(due)
		if err := compare(); err == nil || late || errors.Is(err, errWrongResult) || !syncx.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// subjectsOneIn says what share of the subjects is compared.
func (f *Final) subjectsOneIn() uint64 {
	total := 0
	for i := range f.Net.NumRepos() {
		_, size := f.Net.Repo(i).Base()
		total += size
	}
	return uint64(total/recordsPerSample + 1)
}

func (f *Final) compareLarkfeed(ctx context.Context, fig Figures) error {
	oneIn, searches := f.subjectsOneIn(), f.searches()
	if err := each(ctx, len(searches), func(i int) error { return f.ask(ctx, searches[i]) }); err != nil {
		return err
	}
	distinct, err := f.countsAccounts(ctx)
	if err != nil {
		return err
	}
	parts, err := fold(ctx, f.Net.NumRepos(), func() expectation { return expectation{} }, func(e expectation, i int) error {
		repo, rev, visible := f.Net.Repo(i), f.Feed.view(i).rev, f.served(i) != 0
		if base, _ := repo.Base(); base != rev { // What has since been deleted must count for nothing.
			for r := range recordsAt(repo, base) {
				e.count(r, 0, oneIn)
			}
		}
		did, met := repo.DID(), map[counter]bool{}
		for r := range recordsAt(repo, rev) {
			if !visible {
				e.count(r, 0, oneIn)
				continue
			}
			if distinct && isSampled(r, oneIn) {
				c := counter{r.Collection, string(r.Subject)}
				if met[c] {
					r.Subject = nil
				}
				met[c] = true
			}
			if e.count(r, 1, oneIn); r.Collection != posts {
				continue
			}
			has := words(r.Text)
			for _, s := range searches {
				if err := s.meet(did, r, has); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, s := range searches {
		if err := s.judge(); err != nil {
			return err
		}
	}
	want := parts[0]
	for _, part := range parts[1:] {
		for c, n := range part {
			want[c] += n
		}
	}
	fig["counts_checked"], fig["searches_checked"] = float64(len(want)), float64(len(searches))
	batches := slices.Collect(slices.Chunk(slices.Collect(maps.Keys(want)), countsBatch))
	return each(ctx, len(batches), func(i int) error { return f.compareCounts(ctx, f.node(i), batches[i], want) })
}

// countsAccounts is false for the versions of Larkfeed before the fourth, which count each record of an account.
func (f *Final) countsAccounts(ctx context.Context) (bool, error) {
	type version struct {
		Name    string
		Version int
		Live    bool
	}
	var versions []version
	err := f.call(ctx, f.URLs[0]+appsPath, nil, &versions)
	return !slices.ContainsFunc(versions, func(v version) bool { return v.Name == "larkfeed" && v.Live && v.Version < 4 }), err
}

func (f *Final) compareCounts(ctx context.Context, node string, batch []counter, want expectation) error {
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
