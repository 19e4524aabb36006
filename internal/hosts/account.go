package hosts

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/car"
)

// Status asks the host about one account. Not every host has getRepoStatus, or
// gives a revision with it, and then getLatestCommit stands in. That is also
// asked if the caller needs the commit's CID.
//
// ErrNoAnswer comes with the word of a server that the host redirects to, if there is one.
func (t *Turn) Status(ctx context.Context, did string, needHead bool) (status RepoStatus, err error) {
	c := t.begin()
	status, err = t.s.status(ctx, c, t.job.Host, did)
	defer func() { t.end(err, 0) }()
	silent := c.redirected || c.unserved(err)
	reply, _ := errors.AsType[*HTTPError](err)
	broken := reply != nil && reply.Code == http.StatusInternalServerError
	if !silent && err == nil {
		t.s.standIns.Remove(t.job.Host)
	}
	if !silent && !broken && (!status.Active || status.Rev != 0 && !needHead) {
		return status, err
	}
	second := t.begin()
	latest, failure := t.s.latestCommit(ctx, second, t.job.Host, did)
	if t.routine && silent && !c.redirected {
		if t.lacksBoth = second.unserved(failure); failure == nil && !latest.Missing && !latest.Redirected {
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

// unserved reports whether a host has no such method. Some give a web page for every path that they do not know.
func (c *call) unserved(err error) bool { return lacksMethod(err) || err != nil && c.standIn }

// Exports asks a host that has no other way to say so whether it serves an account,
// and at which commit. Only the export's header is read.
func (t *Turn) Exports(ctx context.Context, did string, since atp.Rev) (RepoStatus, error) {
	c := t.begin()
	body, err := t.getRepo(ctx, c, did, since)
	var root atp.CID
	answered := err == nil
	if answered {
		header := car.FromStream(io.LimitReader(body, maxErrorBytes), make([]byte, 256))
		root, err = header.Root() // A web page says nothing of the account.
		body.Close()
	}
	switch {
	case ctx.Err() == nil && c.redirected:
		return RepoStatus{Active: err == nil, Redirected: true}, ErrNoAnswer
	case ctx.Err() == nil && since != 0 && (lacksMethod(err) || answered && err != nil): // An empty difference may have no root.
		return t.Exports(ctx, did, 0)
	case ctx.Err() == nil && lacksMethod(err):
		return RepoStatus{}, ErrNoMethod
	}
	status := RepoStatus{Active: true, Head: root.Short()}
	if err != nil {
		status, err = statusOf(err)
	}
	if t.lacksBoth && err == nil && !status.Missing {
		t.s.noteStandIn(t.job.Host, true)
	}
	return status, err
}

// IsEvasion reports whether a host has itself replied, in a way that some have for an account that they lack.
func IsEvasion(err error) bool {
	reply, ok := errors.AsType[*HTTPError](err)
	return ok && reply.Code == http.StatusInternalServerError || errors.Is(err, ErrNoMethod)
}

// IsNoMethod reports whether a reply says that the host lacks the method.
func IsNoMethod(err error) bool { return lacksMethod(err) }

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
	return s.getRepo(ctx, &call{class: Repair}, host, did, since)
}

func (s *Service) getRepo(ctx context.Context, c *call, host, did string, since atp.Rev) (io.ReadCloser, error) {
	c.url, c.maxBytes = host+getRepoPath+"?did="+url.QueryEscape(did), maxExportBytes
	if since != 0 {
		c.url += "&since=" + since.String()
	}
	return s.query(ctx, c)
}

// statusOf returns what a verdict says, or else the error.
func statusOf(err error) (RepoStatus, error) {
	if verdict, ok := errors.AsType[*RepoError](err); ok {
		return verdict.Status(), nil
	}
	if stranger, ok := errors.AsType[*strangerError](err); ok {
		status := stranger.verdict.Status()
		status.Redirected = true
		return status, nil
	}
	return RepoStatus{}, err
}

func (s *Service) status(ctx context.Context, c *call, host, did string) (RepoStatus, error) {
	c.url = host + getStatusPath + "?did=" + url.QueryEscape(did)
	reply, err := s.queryJSON(ctx, c)
	if err != nil {
		return statusOf(err)
	}
	l := parseAccount(reply)
	if !reply.Get("active").IsBool() || l.DID != did {
		return RepoStatus{}, errors.New("host's account status does not say whether this account is active")
	}
	return RepoStatus{Active: l.Active, Status: l.Status, Rev: l.Rev, Redirected: c.redirected}, nil
}

func (s *Service) latestCommit(ctx context.Context, c *call, host, did string) (RepoStatus, error) {
	c.url = host + getLatestPath + "?did=" + url.QueryEscape(did)
	reply, err := s.queryJSON(ctx, c)
	if err != nil {
		return statusOf(err)
	}
	latest := RepoStatus{Active: true, Redirected: c.redirected, Head: parseHead(reply.Get("cid"))}
	if latest.Rev, err = atp.ParseRev(reply.Get("rev").Str); err != nil && latest.Head == 0 {
		return RepoStatus{}, err
	}
	return latest, nil
}

// parseHead gives zero for what is not a CID.
func parseHead(value gjson.Result) atp.ShortCID {
	cid, _ := atp.ParseCID(value.Str)
	return cid.Short()
}

// parseAccount reads a row of a listing, or a reply to getRepoStatus. A field of
// the wrong type spoils nothing else. It keeps no part of the reply alive.
func parseAccount(row gjson.Result) Listed {
	l := Listed{Active: true}
	row.ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "did":
			l.DID = strings.Clone(value.Str)
		case "rev":
			l.Rev, _ = atp.RevFromText(value.Str)
		case "head":
			l.Head = parseHead(value)
		case "active":
			l.Active = value.Type != gjson.False
		case "status":
			if len(value.Str) <= maxStatusLen {
				l.Status = strings.ToValidUTF8(strings.Clone(value.Str), "?")
			}
		}
		return true
	})
	return l
}
