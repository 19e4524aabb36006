package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
)

const (
	// readPatience ends a read that a paused or cut-off node will not answer.
	readPatience = 3 * time.Second
	// readPause spaces one client's reads, unless Readers.Pause does.
	readPause = 20 * time.Millisecond
	// liveExportRecords is the largest repo that is exported while the run is timed.
	liveExportRecords = 2000

	// The answers for the export of a repo that has an oversized record, and for that record.
	repoIncomplete, recordRefused = "RepoIncomplete", "RecordRefused"
)

// Readers are clients that read from random nodes while a run goes on. A read
// may fail. One that is answered must show a true revision, whole, and no older
// than any that a reader or the feed had been shown before it began.
type Readers struct {
	Net     *sim.Network
	Client  *Client
	Feed    *Ledger
	Verdict *Verdict
	Counts  bool  // the nodes run Larkfeed
	Watch   []int // repos that get half of the reads
	Pause   time.Duration
	// Healthy, if set, reports whether nothing is being done to the node at a URL.
	Healthy func(url string) bool

	answered, failed atomic.Int64
	probes           sync.Map // by repo; see probesOf

	mu         sync.Mutex
	seen       map[int]sim.Rev
	counts     []countRead
	unanswered []failedRead
}

// failedRead is a read that healthy nodes did not answer.
type failedRead struct {
	Span
	err error
}

// wrongAnswer is a read that broke a promise, as opposed to one that failed.
type wrongAnswer struct{ error }

func wrongf(format string, args ...any) error { return wrongAnswer{fmt.Errorf(format, args...)} }

// Run is one client. It reads until ctx ends.
func (r *Readers) Run(ctx context.Context, rng *rand.Rand) {
	var changed []sim.Repo
	for turn := 0; syncx.Sleep(ctx, cmp.Or(r.Pause, readPause)); turn++ {
		if turn%(100+r.Net.NumRepos()/10_000+len(changed)/100) == 0 { // Finding them takes a look at every repo.
			changed = r.Net.Changed()
		}
		repo := r.Net.Repo(rng.IntN(r.Net.NumRepos()))
		if len(r.Watch) > 0 && rng.IntN(2) == 0 {
			repo = r.Net.Repo(r.Watch[rng.IntN(len(r.Watch))])
		} else if len(changed) > 0 && rng.IntN(4) > 0 {
			repo = changed[rng.IntN(len(changed))]
		}
		urls := r.Client.URLs()
		var asked []string
		healthy := r.Healthy != nil
		node := func() string {
			url := urls[rng.IntN(len(urls))]
			asked, healthy = append(asked, url), healthy && r.Healthy(url)
			return url
		}

		began := time.Now()
		readCtx, cancel := context.WithTimeout(ctx, readPatience)
		var err error
		switch _, size := repo.Base(); {
		case turn%8 == 0 && r.Counts:
			err = r.readCounts(readCtx, node())
		case turn%8 == 1 && size <= liveExportRecords:
			_, err = r.observe(repo, func() (sim.Rev, error) { return fetchExport(readCtx, r.Client, node(), repo) })
		case turn%8 == 2 && size <= liveExportRecords || slices.Contains(r.Watch, repo.Index):
			err = r.readRecords(readCtx, node, repo, rng)
		default:
			_, err = r.latest(readCtx, node(), repo)
		}
		cancel()
		if _, wrong := errors.AsType[wrongAnswer](err); wrong {
			r.Verdict.Failf("read of %s begun at %s: %v", describe(repo), began.UTC().Format(clock), err)
		} else if err != nil {
			r.failed.Add(1)
			if healthy && ctx.Err() == nil && !slices.ContainsFunc(asked, func(url string) bool { return !r.Healthy(url) }) {
				r.mu.Lock()
				r.unanswered = append(r.unanswered, failedRead{Span{began, time.Now()}, fmt.Errorf("%s: %w", asked[len(asked)-1], err)})
				r.mu.Unlock()
			}
		} else {
			r.answered.Add(1)
		}
	}
}

// Figures reports how many reads were answered, and how many failed at healthy nodes in each measured span.
func (r *Readers) Figures(measured []NamedSpan, fig Figures, culprits map[string]string) {
	for _, m := range measured {
		name := m.Name + "_reads_failed"
		fig[name] = 0
		for _, read := range r.unanswered {
			if read.From.Before(m.To) && read.To.After(m.From) {
				fig[name]++
				culprits[name] = fmt.Sprintf("at %s from %v", read.From.UTC().Format(clock), read.err)
			}
		}
	}
	fig["reads_answered"], fig["reads_failed"] = float64(r.answered.Load()), float64(r.failed.Load())
}

// observe judges a read that shows a repo's revision. It returns zero for a repo
// that is rightly not served.
func (r *Readers) observe(repo sim.Repo, read func() (sim.Rev, error)) (sim.Rev, error) {
	floor := r.Feed.view(repo.Index).top
	r.mu.Lock()
	floor = max(floor, r.seen[repo.Index])
	r.mu.Unlock()

	rev, err := read()
	switch {
	case refusal(err) != "" && (floor == 0 || everHidden(repo)), refusal(err) == repoIncomplete && repo.EverOversized():
		return 0, nil
	case refusal(err) != "":
		return 0, wrongf("%s had been seen, and now the answer is %w", floor, err)
	case err != nil:
		return 0, err
	case rev < floor:
		return 0, wrongf("%s had been seen, and now the answer is %s", floor, rev)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seen = map[int]sim.Rev{}
	}
	r.seen[repo.Index] = max(r.seen[repo.Index], rev)
	return rev, nil
}

func everHidden(repo sim.Repo) bool {
	return repo.Disowned() || slices.ContainsFunc(repo.Timeline(), func(e sim.Event) bool { return e.Status != sim.StatusActive })
}

func (r *Readers) latest(ctx context.Context, node string, repo sim.Repo) (sim.Rev, error) {
	return r.observe(repo, func() (sim.Rev, error) {
		var reply struct{ Rev string }
		if err := r.Client.Call(ctx, node+"/xrpc/com.atproto.sync.getLatestCommit?did="+url.QueryEscape(repo.DID()), nil, &reply); err != nil {
			return 0, err
		}
		rev, _ := sim.ParseRev(reply.Rev)
		if !isRevision(repo, rev) {
			return 0, wrongf("%s gave revision %q, which the repo never had", node, reply.Rev)
		}
		return rev, nil
	})
}

func fetchExport(ctx context.Context, client *Client, node string, repo sim.Repo) (sim.Rev, error) {
	body, err := client.Open(ctx, node+"/xrpc/com.atproto.sync.getRepo?did="+url.QueryEscape(repo.DID()), nil)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	car, err := io.ReadAll(body)
	if err != nil {
		return 0, err
	}
	rev, err := judgeExport(repo, car)
	if err != nil {
		return 0, wrongf("export from %s: %w", node, err)
	}
	return rev, nil
}

// readRecords reads a record between two reads of the revision. If those agree,
// the record must be as it was at that revision, or a change was half visible.
func (r *Readers) readRecords(ctx context.Context, node func() string, repo sim.Repo, rng *rand.Rand) error {
	path, first := r.pickPath(repo, rng)
	if path == "" {
		return nil
	}
	before, err := r.latest(ctx, node(), repo)
	if err != nil {
		return err
	}
	var reply struct{ CID string }
	collection, rkey, _ := strings.Cut(path, "/")
	query, from := url.Values{"repo": {repo.DID()}, "collection": {collection}, "rkey": {rkey}}, node()
	err = r.Client.Call(ctx, from+"/xrpc/com.atproto.repo.getRecord?"+query.Encode(), nil, &reply)
	if err != nil && refusal(err) == "" {
		return err
	}
	refused := refusal(err) == recordRefused
	after, err := r.latest(ctx, node(), repo)
	if err != nil || before != after || everHidden(repo) {
		return err
	}
	if oversized := slices.Contains(repo.Oversized(before), path); refused != oversized {
		return wrongf("record %s from %s: refused is %t while the repo was at %q, want %t", path, from, refused, before, oversized)
	}
	if want := cidText(cidAt(repo, path, first, before)); reply.CID != want && !refused {
		return wrongf("record %s from %s: got %q while the repo was at %q, want %q", path, from, reply.CID, before, want)
	}
	return nil
}

// cidAt returns a record's CID at a revision, given the one it had at the start.
func cidAt(repo sim.Repo, path string, first sim.CID, rev sim.Rev) sim.CID {
	if rev == 0 {
		return sim.CID{}
	}
	base, _ := repo.Base()
	cid, now := first, base
	for _, e := range repo.History(0) {
		if now == rev {
			break
		}
		if i, ok := slices.BinarySearchFunc(e.Ops, path, func(op sim.Op, p string) int { return strings.Compare(op.Path, p) }); ok {
			cid = e.Ops[i].CID
		}
		now = e.Rev
	}
	return cid
}

// pickPath chooses a record that an event touched, or one of a few from all over the repo.
func (r *Readers) pickPath(repo sim.Repo, rng *rand.Rand) (path string, first sim.CID) {
	if history := repo.History(0); len(history) > 0 && rng.IntN(2) == 0 {
		if ops := history[len(history)-1-rng.IntN(min(len(history), 8))].Ops; len(ops) > 0 {
			path := ops[rng.IntN(len(ops))].Path
			for _, e := range history {
				if i := slices.IndexFunc(e.Ops, func(op sim.Op) bool { return op.Path == path }); i >= 0 {
					return path, e.Ops[i].Prev
				}
			}
		}
	}
	probes := r.probesOf(repo)
	if len(probes) == 0 {
		return "", sim.CID{}
	}
	p := probes[rng.IntN(len(probes))]
	return p.Path, p.CID
}

// probesOf returns up to 16 of a repo's first records, evenly spread.
func (r *Readers) probesOf(repo sim.Repo) []sim.Op {
	get, _ := r.probes.LoadOrStore(repo.Index, sync.OnceValue(func() (probes []sim.Op) {
		base, size := repo.Base()
		i := 0
		for record := range recordsAt(repo, base) {
			if i%(size/16+1) == 0 {
				probes = append(probes, sim.Op{Path: string(record.Path), CID: record.CID})
			}
			i++
		}
		return probes
	}))
	return get.(func() []sim.Op)()
}
