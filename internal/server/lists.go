package server

import (
	"net/http"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/memory"
)

const (
	usualRepos = 100
	maxListed  = 1000
	// Each shard offers a page of DIDs, at about listedBytes each.
	listedBytes = 96
)

func (s *Server) listTroubled(r *http.Request) (any, error) {
	ctx, params := r.Context(), r.URL.Query()
	limit, err := httpjson.Limit(r, usualRepos, maxListed)
	if err == nil {
		err = memory.ClaimOf(ctx).Take(ctx, int64(limit*s.node.Shards()*listedBytes))
	}
	if err != nil {
		return nil, err
	}
	return s.node.Troubled(ctx, params.Get("state"), params.Get("cursor"), limit)
}

func (s *Server) listHosts(r *http.Request) (any, error) {
	limit, err := httpjson.Limit(r, statusHosts, maxListed)
	switch params := r.URL.Query(); {
	case err != nil:
		return nil, err
	case params.Get("host") != "":
		return s.oneHost(r, params.Get("host"))
	case params.Get("state") == "unreachable":
		page, err := s.hosts(r.Context(), hosts.Query{Unreachable: true, After: params.Get("cursor"), Limit: limit + 1})
		if err == nil && len(page.Hosts) > limit {
			page.Hosts, page.Cursor = page.Hosts[:limit], page.Hosts[limit-1].Host
		}
		return page, err
	case params.Get("state") != "":
		return nil, httpjson.BadRequest("the only state that hosts are listed by is unreachable")
	}
	return s.hosts(r.Context(), hosts.Query{Limit: limit})
}

func (s *Server) oneHost(r *http.Request, text string) (*Hosts, error) {
	host, err := s.hostName(text)
	if err != nil {
		return nil, err
	}
	found, err := s.hosts(r.Context(), hosts.Query{Host: host})
	if err == nil {
		found.Repairing, err = s.node.Repairing(r.Context(), host)
	}
	if err == nil && found.Repairing {
		found.ToRepair, err = s.node.ToRepair(r.Context(), host)
	}
	return found, err
}
