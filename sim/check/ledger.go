package check

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// ledgerParts is how many goroutines judge one feed, each a share of the repos.
const ledgerParts = 16

// Ledger holds what one consumer has been told about each repo, and judges
// every change against the truth as it comes.
type Ledger struct {
	net     *sim.Network
	name    string
	detail  Detail
	verdict *Verdict
	parts   [ledgerParts]ledgerPart
	workers sync.WaitGroup

	loaded, commits, repairs atomic.Int64
	recentLag                atomic.Int64
}

type ledgerPart struct {
	queue chan []delivery
	repos holdings // by a repo's number divided by ledgerParts
}

type delivery struct {
	repo   sim.Repo
	change *Change
}

// NewLedger starts judging the feed called name. Close it after the last Deliver.
func NewLedger(net *sim.Network, name string, detail Detail, verdict *Verdict) *Ledger {
	l := &Ledger{net: net, name: name, detail: detail, verdict: verdict}
	for i := range l.parts {
		p := &l.parts[i]
		p.queue = make(chan []delivery, 256)
		p.repos = holdings{loads: make([]load, net.NumRepos()/ledgerParts+1), others: map[int]*held{}}
		l.workers.Go(func() {
			for batch := range p.queue {
				for _, d := range batch {
					detail.work(func() { l.take(p, d.repo, d.change) })
				}
			}
		})
	}
	return l
}

// Consumer returns a consumer of the ledger's feed that delivers to it.
func (l *Ledger) Consumer(client *Client) *Consumer {
	return &Consumer{Name: "atsim-" + l.name, Detail: l.detail, Client: client, Deliver: l.Deliver, Fail: l.verdict.Fail}
}

// Deliver queues changes, in feed order, for judging.
func (l *Ledger) Deliver(changes []Change) {
	var batches [ledgerParts][]delivery
	for i := range changes {
		repo, ok := l.net.Lookup(changes[i].DID)
		if !ok {
			l.verdict.Failf("feed %s: %s is for %q, an account that does not exist", l.name, &changes[i], changes[i].DID)
			continue
		}
		part := repo.Index % ledgerParts
		batches[part] = append(batches[part], delivery{repo, &changes[i]})
	}
	for part, batch := range batches {
		if len(batch) > 0 {
			l.parts[part].queue <- batch
		}
	}
}

// Close returns once everything delivered has been judged.
func (l *Ledger) Close() {
	for i := range l.parts {
		close(l.parts[i].queue)
	}
	l.workers.Wait()
}

// view returns a copy of what is held for a repo.
func (l *Ledger) view(repo int) held { return l.parts[repo%ledgerParts].repos.get(repo / ledgerParts) }

func (l *Ledger) take(p *ledgerPart, repo sim.Repo, c *Change) {
	h := l.view(repo.Index) // Only this goroutine writes it.
	since, sinceOK := sim.ParseRev(c.Since)
	rev, revOK := sim.ParseRev(c.Rev)
	err := errors.New("a revision is not a TID")
	if sinceOK && revOK {
		err = l.judge(repo, h, c, since, rev)
	}
	if err != nil && !h.wrong {
		h.wrong = true
		l.verdict.Failf("feed %s: %s: %s at %s: %v", l.name, describe(repo), c, c.At.UTC().Format(clock), err)
	}

	switch c.Kind {
	case KindCommit, KindSnapshot:
		if h.top == 0 {
			l.loaded.Add(1)
		}
		if c.Kind == KindCommit {
			l.commits.Add(1)
		} else if since != 0 {
			l.repairs.Add(1)
		}
		h.rev, h.top = rev, max(h.top, rev)
		h.arrivals = append(h.arrivals, arrived(c.Kind, since, h.top, c.At))
	case KindPurge:
		h.rev = 0
		h.arrivals = append(h.arrivals, arrived(c.Kind, since, h.top, c.At))
	}
	if h.status == "" || (h.status == sim.StatusActive) != (statusOf(c) == sim.StatusActive) {
		h.since = c.At
	}
	h.status = statusOf(c)
	p.repos.put(repo.Index/ledgerParts, h)
}

// clock is how violations give a time, to be found in the nodes' logs.
const clock = "15:04:05.000"

func statusOf(c *Change) string {
	if c.Status == "" {
		return sim.StatusActive
	}
	return c.Status
}

// judge says what is wrong with c as the next change after h.
func (l *Ledger) judge(repo sim.Repo, h held, c *Change, since, rev sim.Rev) error {
	if status := statusOf(c); status != sim.StatusActive && status != h.status && !everClaimed(repo, status) {
		return fmt.Errorf("the account was never %s", status)
	}
	switch c.Kind {
	case KindCommit, KindSnapshot:
		switch {
		case rev <= h.rev || rev < h.top:
			return fmt.Errorf("repeated or out of order: the consumer already had %s", h.top)
		case since != h.rev:
			return fmt.Errorf("a change is missing: the consumer has %q", h.rev)
		case c.Kind == KindCommit:
			return l.judgeCommit(repo, c, since, rev)
		}
		return l.judgeDifference(repo, c, since, rev)
	case KindPurge:
		// A deletion from before the held revision is a replay of one since undone.
		if !deletedSince(repo, h.rev) {
			return fmt.Errorf("the account was not deleted at or after %s", h.rev)
		}
		return l.judgeDifference(repo, c, h.rev, 0)
	case KindStatus, KindIdentity:
		if rev != 0 && rev != h.top && h.top != 0 {
			return fmt.Errorf("a change is missing or misplaced: the consumer has %q", h.rev)
		}
		return compareOps(c.Ops, nil)
	}
	return errors.New("unknown kind")
}

func (l *Ledger) judgeCommit(repo sim.Repo, c *Change, since, rev sim.Rev) error {
	truth, ok := validCommit(repo, rev)
	if !ok {
		return errors.New("forged: the account made no such commit")
	}
	if truth.Since != since || l.detail != Heads {
		truth, _ = repo.Commit(rev)
	}
	if truth.Since != since && !skipsUnseen(repo, truth, since) && !skipsCancelled(repo, truth, since) {
		return fmt.Errorf("a commit was skipped: this one follows %q", truth.Since)
	}
	if lag := int64(c.At.Sub(truth.At)); lag > l.recentLag.Load() {
		l.recentLag.Store(lag) // For display, so a lost race does not matter.
	}
	if l.detail == Heads {
		return nil
	}
	return l.compare(c.Ops, truth.Ops, repo, since, rev)
}

// skipsUnseen reports whether e is a #sync that follows since but for revisions
// over the same tree that never reached the stream, or whose key was retired at once.
// A #sync does not name its predecessor, so no mirror could vouch for them.
func skipsUnseen(repo sim.Repo, e sim.Event, since sim.Rev) bool {
	if e.Kind != sim.EventSync || len(e.Ops) > 0 {
		return false
	}
	retired := func(e sim.Event) bool {
		return e.Kind == sim.EventSync &&
			slices.ContainsFunc(repo.History(0), func(h sim.Event) bool { return h.Kind == sim.EventIdentity && h.Rev == e.Rev })
	}
	for ok := false; e.Since != since; {
		if e, ok = repo.Commit(e.Since); !ok || e.Damage == "" && !retired(e) || len(e.Ops) > 0 {
			return false
		}
	}
	return true
}

// skipsCancelled reports whether e does not name its predecessor, and follows the same records as since has.
func skipsCancelled(repo sim.Repo, e sim.Event, since sim.Rev) bool {
	if !repo.OmitsSince() {
		return false
	}
	ops, ok := repo.Diff(since, e.Since)
	return ok && len(ops) == 0
}

func (l *Ledger) judgeDifference(repo sim.Repo, c *Change, from, to sim.Rev) error {
	if to != 0 && !isRevision(repo, to) {
		return errors.New("forged: the repo never had that revision")
	} else if to != 0 && repo.Malformed() {
		return errors.New("unchecked: every export of the repo is malformed")
	}
	if l.detail == Heads {
		return nil
	}
	truth, _ := repo.Diff(from, to) // A false from was reported when it arrived.
	return l.compare(c.Ops, truth, repo, from, to)
}

func (l *Ledger) compare(got []FeedOp, want []sim.Op, repo sim.Repo, from, to sim.Rev) error {
	if l.detail == Full {
		return compareBodies(got, want, repo, from, to)
	}
	return compareOps(got, want)
}

func isRevision(repo sim.Repo, rev sim.Rev) bool {
	if base, _ := repo.Base(); rev == base {
		return rev != 0
	}
	_, ok := validCommit(repo, rev)
	return ok
}

// validCommit finds the commit that made rev, without its ops, unless it is one that the host
// serves but nobody may accept.
func validCommit(repo sim.Repo, rev sim.Rev) (sim.Event, bool) {
	e, ok := repo.CommitHead(rev)
	if e.Damage == "bad-key" || e.Damage == "short-rev" {
		before, _ := repo.Commit(e.Since)
		ok = before.Damage == e.Damage // The sound commit that ends the fault bears its name too.
	}
	return e, ok && e.Damage != sim.MLDSAKey
}

// everClaimed reports whether a status was ever the account's, or said to be: a
// mirror hides an account on a rumor. Until the host confirms a deletion, it may
// call the account deactivated, so that no consumer erases it. It may do the same
// on the word of a host that the account has left, until it has learnt of the move.
func everClaimed(repo sim.Repo, status string) bool {
	return status == repo.BaseStatus() || status == sim.StatusDeactivated && repo.Disowned() || slices.ContainsFunc(repo.Timeline(), func(e sim.Event) bool {
		return e.Status == status || e.Status == sim.StatusDeleted && status == sim.StatusDeactivated
	})
}

// deletedSince reports whether the account was truly deleted at revision rev or later.
func deletedSince(repo sim.Repo, rev sim.Rev) bool {
	return slices.ContainsFunc(repo.History(0), func(e sim.Event) bool {
		return e.Kind == sim.EventStatus && e.Status == sim.StatusDeleted && e.Rev >= rev
	})
}

// Behind says how the consumer's view of a repo differs from the network's
// present state, or returns "" if it does not.
func (l *Ledger) Behind(repo sim.Repo) string {
	h, truth := l.view(repo.Index), repo.State()
	switch {
	case truth.Unverifiable != "", truth.Unreachable && h.top == 0:
		return ""
	case truth.Status == sim.StatusActive:
		if h.rev == truth.Rev && h.status == sim.StatusActive {
			return ""
		}
	case h.rev == 0: // Inactive, and either purged or never fetched.
		if h.top == 0 || deletedSince(repo, h.top) {
			return ""
		}
	case truth.Status != sim.StatusDeleted && h.status == truth.Status:
		return ""
	}
	return fmt.Sprintf("feed %s has %s at %q %s, but on host %d it is at %q %s",
		l.name, describe(repo), h.rev, h.status, truth.Host, truth.Rev, truth.Status)
}

// Totals are a ledger's running counts.
type Totals struct {
	Loaded  int // repos that have had a first change
	Commits int64
	Repairs int64 // snapshots after the first
}

// Totals returns the counts so far.
func (l *Ledger) Totals() Totals {
	return Totals{Loaded: int(l.loaded.Load()), Commits: l.commits.Load(), Repairs: l.repairs.Load()}
}

// RecentLag returns the largest lag of any commit since the last call, excused or not.
func (l *Ledger) RecentLag() time.Duration { return time.Duration(l.recentLag.Swap(0)) }
