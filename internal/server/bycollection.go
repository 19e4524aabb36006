package server

import (
	"net/http"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/atp"
)

func (s *Server) listReposByCollection(r *http.Request) (any, error) {
	collection, err := collectionOf(r)
	if err != nil {
		return nil, err
	}
	limit, err := httpjson.Limit(r, 500, 2000)
	if err != nil {
		return nil, err
	}
	dids, cursor, err := s.node.ListReposByCollection(r.Context(), collection, r.URL.Query().Get("cursor"), limit)
	type repo struct {
		DID string `json:"did"`
	}
	reply := struct {
		Cursor string `json:"cursor,omitempty"`
		Repos  []repo `json:"repos"`
	}{cursor, make([]repo, len(dids))}
	for i, did := range dids {
		reply.Repos[i].DID = did
	}
	return reply, err
}

func collectionOf(r *http.Request) (string, error) {
	collection := r.URL.Query().Get("collection")
	if !atp.ValidNSID(collection) {
		return "", httpjson.BadRequest("collection must be like app.bsky.feed.post")
	}
	return collection, nil
}
