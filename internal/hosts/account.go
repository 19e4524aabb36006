package hosts

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
)

// Status asks the host about one account. Not every host has getRepoStatus, or
// gives a revision with it, and then getLatestCommit stands in. That is also
// asked if the caller needs the commit's CID.
//
// ErrNoAnswer comes with the word of a server that the host redirects to, if there is one.
func (t *Turn) Status(ctx context.Context, did string, needHead bool) (status RepoStatus, err error) {
	c := t.begin()
	status, err = t.s.Status(ctx, c, t.job.Host, did)
	defer func() { t.end(err, 0) }()
	silent := c.Redirected || c.Unserved(err)
	broken := client.HasStatus(err, http.StatusInternalServerError)
	if !silent && err == nil {
		t.s.standIns.Remove(t.job.Host)
	}
	if !silent && !broken && (!status.Active || status.Rev != 0 && !needHead) {
		return status, err
	}
	second := t.begin()
	latest, failure := t.s.LatestCommit(ctx, second, t.job.Host, did)
	if t.routine && silent && !c.Redirected {
		if t.lacksBoth = second.Unserved(failure); failure == nil && !latest.Missing && !latest.Redirected {
			t.s.noteStandIn(t.job.Host, false)
		}
	}
	switch {
	case failure == nil && !latest.Redirected && (broken || silent && !latest.Missing): // A silent host may only be unwell.
		return latest, nil
	case failure == nil && latest.Active && status.Active:
		status.Rev, status.Head = latest.Rev, latest.Head
	case failure == nil && silent && err != nil:
		status = latest
	}
	if silent && ctx.Err() == nil {
		return status, ErrNoAnswer
	}
	return status, cmp.Or(err, ctx.Err())
}

// Exports asks a host that has no other way to say so whether it serves an account,
// and at which commit. Only the export's header is read.
func (t *Turn) Exports(ctx context.Context, did string, since atp.Rev) (RepoStatus, error) {
	c := t.begin()
	status, err := t.s.ExportedHead(ctx, c, t.job.Host, did, since)
	answered := c.Outcome == budget.Succeeded
	t.job.Returned(answered || err == nil, 0)
	switch {
	case ctx.Err() == nil && c.Redirected:
		return RepoStatus{Active: status.Active, Redirected: true}, ErrNoAnswer
	case ctx.Err() == nil && since != 0 && (IsNoMethod(err) || answered && err != nil): // An empty difference may have no root.
		return t.Exports(ctx, did, 0)
	case ctx.Err() == nil && IsNoMethod(err):
		return RepoStatus{}, ErrNoMethod
	}
	if t.lacksBoth && err == nil && !status.Missing {
		t.s.noteStandIn(t.job.Host, true)
	}
	return status, err
}

// IsEvasion reports whether a host has itself replied, in a way that some have for an account that they lack.
func IsEvasion(err error) bool {
	return client.HasStatus(err, http.StatusInternalServerError) || errors.Is(err, ErrNoMethod)
}

// Others is what the start of a host's listing shows, if it lacks some account.
type Others struct {
	Whole  bool // there is no other page
	None   bool // it has no active account
	Served bool // the host gives the export of one

	Redirected bool // another server has answered for it
}

// otherTries is how many of them are asked for.
const otherTries = 3

// ServesOthers finds out whether a host that fails for one account fails for everybody.
// whole says that no other listing has shown the account to be missing.
func (t *Turn) ServesOthers(ctx context.Context, did string, whole bool) (Others, error) {
	pages := 2 // A listing may end with an empty page.
	if whole {
		pages = 16
	}
	var rows []Listed
	var others Others
	for cursor := ""; pages > 0 && !others.Whole; pages-- {
		page, err := t.s.listRepos(ctx, t.job.Host, cursor, t.job.Class)
		if err != nil || slices.ContainsFunc(page.Repos, func(row Listed) bool { return row.DID == did }) {
			return Others{}, err
		}
		others.Redirected = others.Redirected || len(page.Repos) > 0 && page.Repos[0].Redirected
		if cursor, others.Whole = page.Cursor, page.Cursor == ""; len(rows) == 0 {
			rows = slices.DeleteFunc(page.Repos, func(row Listed) bool { return !row.Active })
		}
	}
	others.None = len(rows) == 0 && others.Whole
	for _, i := range rand.Perm(len(rows))[:min(len(rows), otherTries)] { // Any will do, but not always the same.
		status, _ := t.Exports(ctx, rows[i].DID, rows[i].Rev) // No failure comes with Active.
		if others.Served, others.Redirected = status.Active, others.Redirected || status.Redirected; others.Served {
			break
		}
	}
	return others, nil
}

// Export is Turn.GetRepo for a host that need not be the repo's.
func (s *Service) Export(ctx context.Context, host, did string, since atp.Rev) (io.ReadCloser, error) {
	if !s.mayList(host) {
		return nil, errors.New("the host may be banned")
	}
	return s.GetRepo(ctx, &client.Call{Class: Repair}, host, did, since)
}
