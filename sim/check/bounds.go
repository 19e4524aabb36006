package check

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// boundsBudget caps reads times repos in JudgeCounts, at a few seconds of work.
const boundsBudget = 100_000_000

// liveCollections are the counters that readers watch.
var liveCollections = [...]string{likes, reposts, follows, posts}

type tally [len(liveCollections)]int64

func (t *tally) add(collection string, n int64) {
	if i := slices.Index(liveCollections[:], collection); i >= 0 {
		t[i] += n
	}
}

// countRead is one answered read of the collection counters.
type countRead struct {
	Span
	node string
	got  tally
}

func (r *Readers) readCounts(ctx context.Context, node string) error {
	read := countRead{Span: Span{From: time.Now()}, node: node}
	var reply countsReply
	if err := r.Client.Call(ctx, node+countsPath, countsQuery{Collections: liveCollections[:]}, &reply); err != nil {
		return err
	}
	read.To = time.Now()
	for collection, n := range reply.Collections {
		read.got.add(collection, n)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts = append(r.counts, read)
	return nil
}

// step is a repo's share of the counters from one event on.
type step struct {
	rev   sim.Rev
	at    time.Time
	share tally
}

// stepsOf returns every share that a repo ever had, oldest first. A deletion is
// a step to nothing.
func stepsOf(repo sim.Repo) []step {
	if repo.State().Unreachable || repo.BaseStatus() != sim.StatusActive && len(repo.Timeline()) == 0 {
		return nil // No host has ever served it.
	}
	base, _ := repo.Base()
	now := step{rev: base}
	for collection := range repo.BaseCollections {
		now.share.add(collection, 1)
	}
	steps := []step{now}
	for _, e := range repo.History(0) {
		for _, op := range e.Ops {
			collection, _, _ := strings.Cut(op.Path, "/")
			if op.Prev.IsZero() {
				now.share.add(collection, 1)
			} else if op.CID.IsZero() {
				now.share.add(collection, -1)
			}
		}
		now.rev, now.at = max(now.rev, e.Rev), e.At
		if steps = append(steps, now); e.Kind == sim.EventStatus && e.Status == sim.StatusDeleted {
			steps = append(steps, step{rev: now.rev, at: e.At})
		}
	}
	return steps
}

// possible returns the shares that a read may include for a repo: those no
// older than the feed had shown when it began, and no newer than its end.
func possible(steps []step, h held, read Span, out []tally) []tally {
	seen := h.latestAt(read.From)
	if seen.rev == 0 || seen.kind() == KindPurge {
		out = append(out, tally{})
	}
	first, _ := slices.BinarySearchFunc(steps, seen.rev, func(s step, rev sim.Rev) int { return cmp.Compare(s.rev, rev) })
	for _, s := range steps[first:] {
		if s.at.After(read.To) {
			break
		}
		out = append(out, s.share)
	}
	return out
}

// A hidden account leaves the counters, and one that returns joins them, a little after the feed tells of it.
// That is overdue after settleTime and settleReads further answers, which show that the cluster was at work.
const settleTime, settleReads = 20 * time.Second, 100

// hiding is when a repo may, and when it must, count for nothing because its account is hidden.
type hiding struct {
	first   time.Time // the earliest cause; zero if the account has left a host, which may deny it at any time
	settled time.Time // from then on the account's last status holds; zero if that never came
	ends    bool      // it ends hidden
}

// hidingOf reports false for an account that had no cause to be hidden. all must be in order of their start.
func hidingOf(repo sim.Repo, h held, all []countRead) (hiding, bool) {
	if !everHidden(repo) {
		return hiding{}, false
	}
	found := hiding{ends: h.status != sim.StatusActive}
	if history := repo.History(0); !repo.Disowned() {
		found.first = history[slices.IndexFunc(history, func(e sim.Event) bool { return e.Status != sim.StatusActive })].At
	}
	after := func(t time.Time) int { return sort.Search(len(all), func(i int) bool { return all[i].From.After(t) }) }
	if i := max(after(h.since)+settleReads, after(h.since.Add(settleTime))); i < len(all) && h.status != "" {
		found.settled = all[i].From
	}
	return found, true
}

// apply corrects the shares that a read may include.
func (h hiding) apply(read Span, shares []tally) []tally {
	switch settled := !h.settled.IsZero() && !read.From.Before(h.settled); {
	case settled && h.ends:
		return append(shares[:0], tally{})
	case !settled && !read.To.Before(h.first):
		return append(shares, tally{})
	}
	return shares
}

// bounds is the range that one read's counters may lie in. The repo with the
// most leeway is kept exact, so that half of a huge change falls in no range.
type bounds struct {
	low, high tally // of the other repos
	widest    []tally
	width     int64
}

func span(shares []tally) (low, high tally, width int64) {
	for c := range low {
		for i, s := range shares {
			if i == 0 || s[c] < low[c] {
				low[c] = s[c]
			}
			high[c] = max(high[c], s[c])
		}
		width += high[c] - low[c]
	}
	return low, high, width
}

func (b *bounds) include(shares []tally) {
	low, high, width := span(shares)
	if width > b.width {
		low, high, _ = span(b.widest)
		b.widest, b.width = slices.Clone(shares), width
	}
	b.widen(low, high)
}

func (b *bounds) widen(low, high tally) {
	for c := range low {
		b.low[c] += low[c]
		b.high[c] += high[c]
	}
}

// allows reports whether counter c may read n.
func (b *bounds) allows(c int, n int64) bool {
	fits := func(share tally) bool { return b.low[c] <= n-share[c] && n-share[c] <= b.high[c] }
	return slices.ContainsFunc(b.widest, fits) || len(b.widest) == 0 && fits(tally{})
}

// JudgeCounts checks the counters that were read during the run. A sum across
// shards is no snapshot, but each repo must be in it at one true revision, or not at all while it is hidden.
func (r *Readers) JudgeCounts(ctx context.Context, fig Figures) error {
	slices.SortFunc(r.counts, func(a, b countRead) int { return a.From.Compare(b.From) })
	var reads []countRead
	stride := len(r.counts)*r.Net.NumRepos()/boundsBudget + 1
	for i := 0; i < len(r.counts); i += stride {
		reads = append(reads, r.counts[i])
	}
	if fig["count_reads_judged"] = float64(len(reads)); len(reads) == 0 {
		return nil
	}
	parts, err := fold(ctx, r.Net.NumRepos(), func() []bounds { return make([]bounds, len(reads)) }, func(all []bounds, repo int) error {
		steps, h := stepsOf(r.Net.Repo(repo)), r.Feed.view(repo)
		hiding, hides := hidingOf(r.Net.Repo(repo), h, r.counts)
		var shares []tally
		for i, read := range reads {
			if shares = possible(steps, h, read.Span, shares[:0]); hides {
				shares = hiding.apply(read.Span, shares)
			}
			all[i].include(shares)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, read := range reads {
		var b bounds
		for _, part := range parts {
			b.widen(part[i].low, part[i].high)
			b.include(part[i].widest)
		}
		for c, collection := range liveCollections {
			if low, high, _ := span(b.widest); !b.allows(c, read.got[c]) {
				r.Verdict.Failf("count of %s read from %s at %s is %d, which no set of true revisions gives: one repo has %d to %d, in whole changes, and the rest %d to %d",
					collection, read.node, read.From.UTC().Format(clock), read.got[c], low[c], high[c], b.low[c], b.high[c])
				return nil
			}
		}
	}
	return nil
}
