package server

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
)

// xrpcRoutes are the protocol's own reads. Like a PDS, they refuse with status
// 400 and an error name.
func (s *Server) xrpcRoutes() {
	s.Mux.HandleFunc("GET /xrpc/com.atproto.sync.getRepo", s.getRepo)
	s.json("GET /xrpc/com.atproto.sync.listRepos", s.listRepos)
	s.json("GET /xrpc/com.atproto.sync.listReposByCollection", s.listReposByCollection)
	s.json("GET /xrpc/com.atproto.sync.getLatestCommit", s.getLatestCommit)
	s.json("GET /xrpc/com.atproto.sync.getRepoStatus", s.getRepoStatus)
	s.json("GET /xrpc/com.atproto.repo.getRecord", s.getRecord)
	s.json("GET /xrpc/com.atproto.repo.listRecords", s.listRecords)
	s.json("GET /xrpc/com.atproto.repo.describeRepo", s.describeAccount)
	s.json("GET /xrpc/com.atproto.identity.resolveHandle", s.resolveHandle)
	s.json("GET /xrpc/com.atproto.label.queryLabels", s.queryLabels)
}

var unknownMethod = httpjson.Handler(func(r *http.Request) (any, error) {
	return nil, httpjson.Errorf(http.StatusNotImplemented, "MethodNotImplemented", "a mirror does not serve %s %s", r.Method, strings.TrimPrefix(r.URL.Path, protocolPath))
})

func refuse(name, message string) error {
	return httpjson.Errorf(http.StatusBadRequest, name, "%s", message)
}

// readRepo runs one read of the repo that a parameter names, by its DID or its handle, and refuses as a PDS would.
func readRepo[T any](s *Server, r *http.Request, parameter string, read func(ctx context.Context, did string) (T, error)) (answer T, err error) {
	name := r.URL.Query().Get(parameter)
	if name == "" {
		return answer, httpjson.BadRequest("the parameter %s is required", parameter)
	}
	did, err := s.accounts.Resolve(r.Context(), name)
	if err == nil {
		answer, err = read(r.Context(), did)
	}
	switch {
	case errors.Is(err, query.ErrUnknownRepo):
		err = refuse("RepoNotFound", "the mirror does not know "+name)
	case errors.Is(err, query.ErrNotLoaded):
		err = errNotLoaded
	}
	return answer, err
}

var errNotLoaded = refuse("RepoNotFound", "the mirror has not loaded this repo yet")

type repoStatus struct {
	DID    string  `json:"did"`
	Head   atp.CID `json:"head,omitzero"`
	Rev    atp.Rev `json:"rev,omitzero"`
	Active bool    `json:"active"`
	Status string  `json:"status,omitempty"`
}

func (s *Server) listRepos(r *http.Request) (any, error) {
	limit, err := httpjson.Limit(r, 500, 1000)
	if err != nil {
		return nil, err
	}
	repos, cursor, err := s.node.ListRepos(r.Context(), r.URL.Query().Get("cursor"), limit)
	reply := struct {
		Cursor string       `json:"cursor,omitempty"`
		Repos  []repoStatus `json:"repos"`
	}{cursor, make([]repoStatus, len(repos))}
	for i, repo := range repos {
		reply.Repos[i] = repoStatus{repo.DID, repo.Head, repo.Rev, repo.Active, actor.PublicStatus(repo.Status)}
	}
	return reply, err
}

func (s *Server) getLatestCommit(r *http.Request) (any, error) {
	repo, err := readRepo(s, r, "did", s.node.ShownRepo)
	switch {
	case err != nil:
	case !repo.Active:
		err = query.Inactive(repo.Status)
	case !repo.Loaded:
		err = errNotLoaded
	}
	return map[string]any{"cid": repo.Head, "rev": repo.Rev}, err
}

func (s *Server) getRepoStatus(r *http.Request) (any, error) {
	repo, err := readRepo(s, r, "did", s.node.ShownRepo)
	if repo.Active && !repo.Loaded { // Its host has yet to say so.
		return nil, errNotLoaded
	}
	reply := repoStatus{DID: repo.DID, Active: repo.Active, Status: actor.PublicStatus(repo.Status)}
	if repo.Active {
		reply.Rev = repo.Rev
	}
	return reply, err
}

type record struct {
	URI   string          `json:"uri"`
	CID   string          `json:"cid"`
	Value json.RawMessage `json:"value"`
	// CBOR holds a record that has no JSON form. Its value is then empty, so that
	// one such record does not make a client refuse the page.
	CBOR []byte `json:"value_cbor,omitempty"`
	// Refused is set in a listing for a record that has neither.
	Refused bool `json:"refused,omitempty"`
}

func newRecord(did string, e atp.Entry) record {
	rec := record{URI: "at://" + did + "/" + e.Path, CID: e.CIDText(), Refused: e.Refused()}
	var err error
	if rec.Value, err = e.Record.AppendJSON(nil); err != nil {
		rec.Value, rec.CBOR = json.RawMessage("{}"), e.Record
	}
	return rec
}

func (s *Server) getRecord(r *http.Request) (any, error) {
	q := r.URL.Query()
	path := q.Get("collection") + "/" + q.Get("rkey")
	if !atp.ValidPath(path) {
		return nil, httpjson.BadRequest("collection and rkey must be like app.bsky.feed.post and 3jzfcijpj2z2a")
	}
	ref := query.RecordRef{Path: path}
	entry, err := readRepo(s, r, "repo", func(ctx context.Context, did string) (atp.Entry, error) {
		ref.DID = did
		return s.node.Record(ctx, ref)
	})
	if err != nil {
		return nil, err
	}
	if cid := entry.CIDText(); cid == "" || q.Get("cid") != "" && q.Get("cid") != cid {
		return nil, refuse("RecordNotFound", "there is no such record")
	} else if entry.Refused() {
		return nil, refuse("RecordRefused", "the record "+cid+" is over 1 MiB, or has an unusual kind of CID, so the mirror does not keep its content")
	}
	return newRecord(ref.DID, entry), nil
}

// listRecords goes from the highest record key down, unless reversed.
func (s *Server) listRecords(r *http.Request) (any, error) {
	q := r.URL.Query()
	collection, err := collectionOf(r)
	if err != nil {
		return nil, err
	}
	ascending, err := strconv.ParseBool(q.Get("reverse"))
	if err != nil && q.Get("reverse") != "" {
		return nil, httpjson.BadRequest("reverse must be true or false")
	}
	limit, err := httpjson.Limit(r, 50, 100)
	if err != nil {
		return nil, err
	}
	return readRepo(s, r, "repo", func(ctx context.Context, did string) (any, error) {
		entries, err := s.node.ListRecords(ctx, did, collection, q.Get("cursor"), limit, !ascending)
		reply := struct {
			Cursor  string   `json:"cursor,omitempty"`
			Records []record `json:"records"`
		}{Records: make([]record, len(entries))}
		for i, e := range entries {
			reply.Records[i] = newRecord(did, e)
			_, reply.Cursor = atp.SplitPath(e.Path)
		}
		return reply, err
	})
}
