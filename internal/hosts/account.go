package hosts

import (
	"context"
	"errors"
	"net/url"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/atp"
)

// Status asks a relay or host about one account, as urgently as a repair. It
// fails at once for one that is down.
func (s *Service) Status(ctx context.Context, host, did string) (RepoStatus, error) {
	return s.status(ctx, &call{class: Repair}, host, did)
}

// Status asks the host about one account. Not every host has getRepoStatus, or
// gives a revision with it, and then getLatestCommit stands in. That is also
// asked if the caller needs the commit's CID.
func (t *Turn) Status(ctx context.Context, did string, needHead bool) (RepoStatus, error) {
	status, err := t.s.status(ctx, t.begin(), t.job.Host, did)
	defer func() { t.end(err, 0) }()
	if reply, ok := errors.AsType[*HTTPError](err); ok && reply.LacksMethod() || status.Active && (status.Rev == 0 || needHead) {
		if latest, failure := t.s.latestCommit(ctx, t.begin(), t.job.Host, did); failure == nil {
			status, err = latest, nil
		} else if _, verdict := errors.AsType[*RepoError](failure); verdict && err != nil {
			err = failure
		}
	}
	if verdict, ok := errors.AsType[*RepoError](err); ok {
		return verdict.Status(), nil
	}
	return status, err
}

func (s *Service) status(ctx context.Context, c *call, host, did string) (RepoStatus, error) {
	c.url = host + getStatusPath + "?did=" + url.QueryEscape(did)
	reply, err := s.queryJSON(ctx, c)
	if e, ok := errors.AsType[*RepoError](err); ok && e.Name == "RepoNotFound" {
		return e.Status(), nil
	} else if err != nil {
		return RepoStatus{}, err
	}
	l := parseAccount(reply)
	if !reply.Get("active").IsBool() || l.DID != did {
		return RepoStatus{}, errors.New("host's account status does not say whether this account is active")
	}
	return RepoStatus{Active: l.Active, Status: l.Status, Rev: l.Rev}, nil
}

func (s *Service) latestCommit(ctx context.Context, c *call, host, did string) (RepoStatus, error) {
	c.url = host + getLatestPath + "?did=" + url.QueryEscape(did)
	reply, err := s.queryJSON(ctx, c)
	if err != nil {
		return RepoStatus{}, err
	}
	latest := RepoStatus{Active: true, Head: parseHead(reply.Get("cid"))}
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
