package check

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
)

const (
	// Budgets of the final comparison. The feed has shown every record already;
	// these reads check that the store agrees with it.
	finalExportRecords = 2_000_000
	finalExports       = 5_000
	finalUnreachable   = 100
	finalListings      = 20

	reposPerCut = 50_000

	// answerPatience is how long a quiet, whole cluster may fail to answer a read.
	answerPatience = 60 * time.Second
)

// Final compares a quiet mirror's reads with the truth, at the revisions that
// Feed holds. Requests go to each node in turn.
type Final struct {
	Net    *sim.Network
	Client *Client
	Feed   *Ledger
	URLs   []string // the nodes that are up
	Rand   *rand.Rand
}

func (f *Final) node(turn int) string { return f.URLs[turn%len(f.URLs)] }

// insist repeats a read until it is answered, rightly or wrongly.
func insist(ctx context.Context, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	for {
		err := read(ctx)
		if _, wrong := errors.AsType[wrongAnswer](err); err == nil || wrong || refusal(err) != "" || !syncx.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func (f *Final) call(ctx context.Context, url string, in, out any) error {
	if err := insist(ctx, func(ctx context.Context) error { return f.Client.Call(ctx, url, in, out) }); err != nil {
		return fmt.Errorf("%.200s: %w", url, err)
	}
	return nil
}

// served returns the revision at which a repo must be served, or zero if it must not be.
func (f *Final) served(repo int) sim.Rev {
	if h := f.Feed.view(repo); h.status == sim.StatusActive {
		return h.rev
	}
	return 0
}

// Listing checks every repo's revision and visibility in listRepos.
//
// A cursor is the last DID of its page. So a long listing is read in parts, which begin after some
// served repos, and each of which ends at the next of those.
func (f *Final) Listing(ctx context.Context) error {
	cuts := map[string]bool{"": true}
	for i := reposPerCut; i < f.Net.NumRepos(); i += reposPerCut {
		if f.served(i) != 0 {
			cuts[f.Net.Repo(i).DID()] = true
		}
	}
	// Working out a true head takes longer than listing it, so the cores share the pages while the next is asked for.
	var heads errgroup.Group
	heads.SetLimit(runtime.GOMAXPROCS(0))
	listed, starts := make([]atomic.Bool, f.Net.NumRepos()), slices.Collect(maps.Keys(cuts))
	err := each(ctx, len(starts), func(i int) error { return f.list(ctx, starts[i], cuts, listed, &heads) })
	if err = cmp.Or(heads.Wait(), err); err != nil {
		return err
	}
	for i := range listed {
		if !listed[i].Load() && f.served(i) != 0 {
			return fmt.Errorf("listRepos: %s is missing or inactive", describe(f.Net.Repo(i)))
		}
	}
	return nil
}

type listedRepo struct {
	DID, Head, Rev string
	Active         *bool
}

func (row listedRepo) hidden() bool { return row.Active != nil && !*row.Active }

func (f *Final) compareHeads(rows []listedRepo) error {
	for _, row := range slices.DeleteFunc(rows, listedRepo.hidden) {
		repo, _ := f.Net.Lookup(row.DID)
		want := f.served(repo.Index)
		if head, _ := repo.Head(); row.Rev != want.String() || want == repo.State().Rev && row.Head != head.String() {
			return fmt.Errorf("listRepos: %s is at %q with head %s, want %q with %s", describe(repo), row.Rev, row.Head, want, head)
		}
	}
	return nil
}

func (f *Final) list(ctx context.Context, cursor string, cuts map[string]bool, listed []atomic.Bool, heads *errgroup.Group) error {
	for turn := 0; turn == 0 || cursor != ""; turn++ {
		var page struct {
			Cursor string
			Repos  []listedRepo
		}
		if err := f.call(ctx, f.node(turn)+"/xrpc/com.atproto.sync.listRepos?limit=1000"+cursorParam(cursor), nil, &page); err != nil {
			return err
		}
		if last := slices.IndexFunc(page.Repos, func(row listedRepo) bool { return cuts[row.DID] }); last >= 0 {
			page.Repos, page.Cursor = page.Repos[:last+1], ""
		}
		for _, row := range page.Repos {
			if repo, ok := f.Net.Lookup(row.DID); !ok || listed[repo.Index].Swap(!row.hidden()) {
				return fmt.Errorf("listRepos: %s is unknown or listed twice", row.DID)
			}
		}
		heads.Go(func() error { return f.compareHeads(page.Repos) })
		if page.Cursor == cursor && cursor != "" {
			return fmt.Errorf("listRepos: cursor %q came back", cursor)
		}
		cursor = page.Cursor
	}
	return nil
}

func cursorParam(cursor string) string {
	if cursor == "" {
		return ""
	}
	return "&cursor=" + url.QueryEscape(cursor)
}

// sample returns the repos to read back: every hidden one, then changed ones,
// then others, for as long as the budget lasts.
func (f *Final) sample() []sim.Repo {
	changed := f.Net.Changed()
	f.Rand.Shuffle(len(changed), func(i, j int) { changed[i], changed[j] = changed[j], changed[i] })
	var repos []sim.Repo
	taken, budget := map[int]bool{}, finalExportRecords
	take := func(repo sim.Repo, reserve int) {
		_, size := repo.Base()
		if f.served(repo.Index) == 0 {
			size = 0
		}
		if !taken[repo.Index] && (size == 0 || size <= budget-reserve && len(repos) < finalExports) {
			repos, taken[repo.Index], budget = append(repos, repo), true, budget-size
		}
	}
	for _, repo := range changed {
		take(repo, finalExportRecords/4)
	}
	order, unreachable := f.Rand.Perm(f.Net.NumRepos()), 0
	for _, i := range order[:min(len(order), finalExports)] {
		if f.Net.Repo(i).State().Unreachable {
			if unreachable++; unreachable > finalUnreachable {
				continue
			}
		}
		take(f.Net.Repo(i), 0)
	}
	return repos
}

// Records checks exports, and some listings of records, one record at a time.
func (f *Final) Records(ctx context.Context, fig Figures) error {
	repos := f.sample()
	fig["exports_checked"] = float64(len(repos))
	return each(ctx, len(repos), func(i int) error {
		repo, want := repos[i], f.served(repos[i].Index)
		var got sim.Rev
		err := insist(ctx, func(ctx context.Context) (err error) {
			got, err = fetchExport(ctx, f.Client, f.node(i), repo)
			return err
		})
		switch {
		case want == 0 && refusal(err) != "":
			return nil
		case refusal(err) == repoIncomplete && len(repo.Oversized(want)) > 0:
			err = f.listRecords(ctx, repo, want, posts)
		case err == nil && got != want:
			err = fmt.Errorf("%s serves it at %q, but the feed ended at %q", f.node(i), got, want)
		case err == nil && i < finalListings:
			err = f.listRecords(ctx, repo, want, "")
		}
		if err != nil {
			return fmt.Errorf("final read of %s: %w", describe(repo), err)
		}
		return nil
	})
}

// listRecords pages through a collection, by default that of the repo's last record.
func (f *Final) listRecords(ctx context.Context, repo sim.Repo, rev sim.Rev, collection string) error {
	want, _ := repo.Diff(0, rev)
	if len(want) == 0 {
		return nil
	}
	if collection == "" {
		collection, _, _ = strings.Cut(want[len(want)-1].Path, "/")
	}
	want = slices.DeleteFunc(want, func(op sim.Op) bool { return !strings.HasPrefix(op.Path, collection+"/") })
	query := url.Values{"repo": {repo.DID()}, "collection": {collection}, "limit": {"100"}}
	var got []FeedOp
	for turn, cursor := 0, ""; (turn == 0 || cursor != "") && turn <= len(want)+1; turn++ {
		var page struct {
			Cursor  string
			Records []struct {
				URI, CID string
				Value    json.RawMessage
				Refused  bool
			}
		}
		if err := f.call(ctx, f.node(turn)+"/xrpc/com.atproto.repo.listRecords?"+query.Encode()+cursorParam(cursor), nil, &page); err != nil {
			return err
		}
		for _, r := range page.Records {
			got = append(got, FeedOp{Action: "create", Path: strings.TrimPrefix(r.URI, "at://"+repo.DID()+"/"), CID: r.CID, Record: r.Value, Refused: r.Refused})
		}
		cursor = page.Cursor
	}
	if err := compareBodies(got, want, repo, 0, rev); err != nil {
		return fmt.Errorf("listRecords: %w", err)
	}
	return nil
}
