package hosts

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

// A host whose page holds this many repos is asked, once, whether it is a relay.
const relayPageRows = 500

// errRelay ends the listing of a server that a DID names as its host, but that lists other hosts' repos.
var errRelay = errors.New("it is a relay, not a host")

// listOwnRepos reads a page of a listing, unless the server is a relay.
func (s *Service) listOwnRepos(ctx context.Context, host, cursor string, class Class) (sweep.Page, error) {
	if slices.Contains(s.relays, host) {
		if err := s.refuseRelay(ctx, host); err != nil {
			return sweep.Page{}, err
		}
	}
	page, err := s.listRepos(ctx, host, cursor, class)
	if len(page.Repos) >= relayPageRows && host != s.cfg.Seed {
		if refusal := s.refuseRelay(ctx, host); errors.Is(refusal, errRelay) {
			return sweep.Page{}, refusal
		}
	}
	return page, markDown(err)
}

// markDown tells package sweep that a request was not made, since its host is down.
func markDown(err error) error {
	if errors.As(err, new(*permit.DownError)) {
		return fmt.Errorf("%w: %w", sweep.ErrDown, err)
	}
	return err
}

// refuseRelay returns an error that wraps errRelay if host has a list of hosts, and is not on it.
func (s *Service) refuseRelay(ctx context.Context, host string) error {
	if _, ok := s.plainHosts.Load(host); ok {
		return nil
	}
	rows, _, err := s.ListHosts(ctx, host, "", true)
	switch {
	case err != nil && (ctx.Err() != nil || slices.Contains(s.relays, host) && !IsNoMethod(err)):
		return err
	case s.areOthers(rows, host):
		return fmt.Errorf("%w: %w", sweep.ErrHopeless, errRelay)
	}
	s.plainHosts.Store(host, struct{}{})
	return nil
}

// areOthers reports whether the first page of a server's list of hosts is a relay's.
func (s *Service) areOthers(rows []client.ListedHost, server string) bool {
	return len(rows) > 0 && !slices.ContainsFunc(rows, func(row client.ListedHost) bool { return endpointOf(row.Name, server, s.cfg.AllowNet) == server })
}

// listRepos tells package sweep which failures are worth another try.
func (s *Service) listRepos(ctx context.Context, host, cursor string, class Class) (sweep.Page, error) {
	page, err := s.ListRepos(ctx, host, cursor, class)
	switch {
	case cursor != "" && client.HasStatus(err, http.StatusBadRequest):
		err = fmt.Errorf("%w: %w", sweep.ErrBadCursor, err)
	case cursor == "" && IsNoMethod(err), errors.Is(err, ErrRefused):
		err = fmt.Errorf("%w: %w", sweep.ErrHopeless, err)
	}
	return page, err
}
