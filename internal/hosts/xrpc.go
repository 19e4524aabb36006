package hosts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

const (
	getRepoPath   = "/xrpc/com.atproto.sync.getRepo"
	getStatusPath = "/xrpc/com.atproto.sync.getRepoStatus"
	listReposPath = "/xrpc/com.atproto.sync.listRepos"
	listHostsPath = "/xrpc/com.atproto.sync.listHosts"

	maxPageBytes = 4 << 20
	maxCursorLen = 2560 // The reference PDS puts a DID in it.
	maxStatusLen = 64
)

// verdicts are the error names that speak of the repo, not of the request.
var verdicts = []string{"RepoNotFound", "RepoTakendown", "RepoSuspended", "RepoDeactivated", "RepoDeleted", "RepoInactive"}

// query makes an XRPC call, and turns any reply but 200 into an error.
func (s *Service) query(ctx context.Context, c *call) (io.ReadCloser, error) {
	resp, err := s.do(ctx, c)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer discard(resp)
	var reply struct{ Error string }
	// A proxy's HTML names no error, and a 5xx is never a verdict.
	if json.NewDecoder(io.LimitReader(resp.Body, maxErrorBytes)).Decode(&reply) == nil && resp.StatusCode/100 == 4 && slices.Contains(verdicts, reply.Error) {
		return nil, &RepoError{reply.Error}
	}
	return nil, &HTTPError{resp.StatusCode}
}

func (s *Service) queryBytes(ctx context.Context, c *call) ([]byte, error) {
	c.maxBytes = maxPageBytes
	body, err := s.query(ctx, c)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// account is a row of a listing, or a reply to getRepoStatus. Its fields take
// any JSON, so that one of the wrong type spoils nothing else.
type account struct{ DID, Rev, Active, Status any }

func (a account) parse() (l Listed, ok bool) {
	l.DID, _ = a.DID.(string)
	if rev, ok := a.Rev.(string); ok {
		l.Rev, _ = atp.ParseRev(rev)
	}
	if status, ok := a.Status.(string); ok && len(status) <= maxStatusLen {
		l.Status = status
	}
	l.Active = a.Active != false
	return l, atp.ValidDID(l.DID)
}

// parsePage decodes a paged reply whose rows are *rows. A row that is not an
// object is left zero.
func parsePage[Row any](data []byte, page any, rows *[]Row, cursor *any) (string, error) {
	err := json.Unmarshal(data, page)
	if _, wrongType := errors.AsType[*json.UnmarshalTypeError](err); err != nil && !wrongType {
		return "", fmt.Errorf("host's list is not JSON: %w", err)
	}
	if *rows == nil {
		// Taking this for the end would make every account seem to have vanished.
		return "", errors.New("host's reply holds no list")
	}
	next, isText := (*cursor).(string)
	if !isText && *cursor != nil || len(next) > maxCursorLen {
		return "", fmt.Errorf("host's cursor is not text of at most %d bytes", maxCursorLen)
	}
	return next, nil
}

func parseRepos(data []byte) (page sweep.Page, err error) {
	var reply struct {
		Cursor any
		Repos  []account
	}
	if page.Cursor, err = parsePage(data, &reply, &reply.Repos, &reply.Cursor); err != nil {
		return page, err
	}
	page.Repos = make([]Listed, 0, len(reply.Repos))
	for _, row := range reply.Repos {
		if repo, ok := row.parse(); ok {
			page.Repos = append(page.Repos, repo)
		}
	}
	return page, nil
}

func pageURL(host, path, cursor string) string {
	if cursor == "" {
		return host + path + "?limit=1000"
	}
	return host + path + "?limit=1000&cursor=" + url.QueryEscape(cursor)
}

func (s *Service) listRepos(ctx context.Context, host, cursor string, class Class) (sweep.Page, error) {
	c := &call{url: pageURL(host, listReposPath, cursor), class: class, patient: true}
	data, err := s.queryBytes(ctx, c)
	e, isStatus := errors.AsType[*HTTPError](err)
	switch {
	case isStatus && cursor != "" && e.Code == http.StatusBadRequest:
		return sweep.Page{}, fmt.Errorf("%w: %w", sweep.ErrBadCursor, err)
	case isStatus && cursor == "" && e.LacksMethod(), errors.Is(err, ErrRefused):
		return sweep.Page{}, fmt.Errorf("%w: %w", sweep.ErrHopeless, err)
	case err != nil:
		return sweep.Page{}, err
	}
	page, err := parseRepos(data)
	page.Took = time.Since(c.sent)
	return page, err
}

func (s *Service) listHosts(ctx context.Context, relay, cursor string) (names []string, next string, err error) {
	data, err := s.queryBytes(ctx, &call{url: pageURL(relay, listHostsPath, cursor), class: Busy, patient: true})
	if err != nil {
		return nil, "", err
	}
	var reply struct {
		Cursor any
		Hosts  []struct{ Hostname, Status string }
	}
	next, err = parsePage(data, &reply, &reply.Hosts, &reply.Cursor)
	for _, h := range reply.Hosts {
		if h.Hostname != "" && h.Status != "banned" {
			names = append(names, h.Hostname)
		}
	}
	return names, next, err
}

// Status asks a host about one account, as urgently as a repair. It fails at
// once for a host that is down.
func (s *Service) Status(ctx context.Context, host, did string) (RepoStatus, error) {
	return s.status(ctx, &call{class: Repair}, host, did)
}

func (s *Service) status(ctx context.Context, c *call, host, did string) (RepoStatus, error) {
	c.url = host + getStatusPath + "?did=" + url.QueryEscape(did)
	data, err := s.queryBytes(ctx, c)
	if e, ok := errors.AsType[*RepoError](err); ok && e.Name == "RepoNotFound" {
		return RepoStatus{Missing: true}, nil
	} else if err != nil {
		return RepoStatus{}, err
	}
	var reply account
	if err := json.Unmarshal(data, &reply); err != nil {
		return RepoStatus{}, fmt.Errorf("host's account status is not JSON: %w", err)
	}
	l, _ := reply.parse()
	if _, stated := reply.Active.(bool); !stated || l.DID != did {
		return RepoStatus{}, errors.New("host's account status does not say whether this account is active")
	}
	return RepoStatus{Active: l.Active, Status: l.Status, Rev: l.Rev}, nil
}
