package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
)

// hostOrderTimeout bounds the wait for an order that touches each repo of a host.
const hostOrderTimeout = time.Hour

// HiddenHost is the reply to hiding or unhiding a host.
type HiddenHost struct {
	Host string `json:"host"`
	// Repos counts those that the mirror knows there, so that a mistyped name shows.
	Repos int64 `json:"repos"`
}

// Imported is the reply to a list of which some orders were passed over.
type Imported struct {
	// Outdated counts those that had been lifted since they were given.
	Outdated int `json:"outdated"`
}

// exclusionRoutes erase and hide, and carry the list of what is ruled out.
func (s *Server) exclusionRoutes() {
	s.json("POST /v1/repos/erase", s.rulingOut(s.node.Erase))
	s.json("POST /v1/repos/hurry-erasure", withDIDs(s.node.HurryErasures))
	s.json("POST /v1/repos/unerase", withDIDs(s.node.Unerase))
	s.json("GET /v1/repos/{did}/erasure", httpjson.WithDID(s.erasureReport))
	s.json("POST /v1/repos/hide", s.rulingOut(s.node.Hide))
	s.json("POST /v1/repos/unhide", withDIDs(s.node.Unhide))
	s.Mux.Handle("POST /v1/hosts/hide", bodiless(s.hideHost(true)).Within(hostOrderTimeout))
	s.Mux.Handle("POST /v1/hosts/unhide", bodiless(s.hideHost(false)).Within(hostOrderTimeout))
	s.json("GET /v1/exclusions", s.listExclusions)
	s.Mux.Handle("POST /v1/exclusions", explained(s.exclude).Within(hostOrderTimeout))
}

func (s *Server) rulingOut(order func(context.Context, []string) error) httpjson.Handler {
	return withDIDs(s.node.RefusingTypos(order))
}

func (s *Server) hideHost(hidden bool) httpjson.Handler {
	return func(r *http.Request) (any, error) {
		text := r.URL.Query().Get("host")
		host, err := s.hostName(text)
		if err != nil {
			return nil, err
		}
		// Only the work may take long. A node that is cut off must not give the order when it returns, perhaps after a later one.
		ctx, cancel := context.WithTimeout(r.Context(), httpjson.Timeout)
		defer cancel()
		progress, err := s.node.Progress(ctx, host)
		if err != nil {
			return nil, err
		}
		reply := HiddenHost{host, progress.Hosts[host].Known}
		if reply.Repos == 0 && !strings.Contains(text, "://") {
			return nil, httpjson.Errorf(http.StatusNotFound, "HostNotFound",
				"the mirror knows no repo on %s. If that is a handle, give its DID; if it is a host, give its whole URL", text)
		}
		await, err := s.node.OrderHosts(ctx, []string{host}, hidden)
		if err != nil {
			return nil, err
		}
		return reply, await(r.Context())
	}
}

func (s *Server) listExclusions(r *http.Request) (any, error) {
	ctx := r.Context()
	limit, err := httpjson.Limit(r, maxListed, maxListed)
	if err == nil {
		err = memory.ClaimOf(ctx).Take(ctx, int64(limit*s.node.Shards()*listedBytes))
	}
	if err != nil {
		return nil, err
	}
	if r.URL.Query().Get("orders") == "true" {
		return s.node.Orders(ctx, r.URL.Query().Get("cursor"), limit)
	}
	return s.node.Exclusions(ctx, r.URL.Query().Get("cursor"), limit)
}

func (s *Server) exclude(r *http.Request) (any, error) {
	var list query.Exclusions
	if err := httpjson.Read(r, &list); err != nil {
		return nil, err
	} else if list.Len() == 0 {
		return nil, httpjson.BadRequest("give some of erased, untracked, blocked and blocked_hosts")
	}
	var reply Imported
	exclude := s.node.RefusingTypos(func(ctx context.Context, _ []string) (err error) {
		reply.Outdated, err = s.node.Import(ctx, list)
		return err
	})
	if err := exclude(r.Context(), slices.Concat(list.Erased, list.Untracked, list.Blocked)); err != nil || reply.Outdated == 0 {
		return okReply, err
	}
	return reply, nil
}
