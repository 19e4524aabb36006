package server

import (
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"strings"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/labels"
)

// mostPatterns bounds one call of queryLabels. A pattern that names no one account is looked for in every shard.
const mostPatterns = 250

var errNoLabeler = httpjson.Errorf(http.StatusNotImplemented, "MethodNotImplemented", "this node follows no labeler; give it one with --labeler")

func (s *Server) queryLabels(r *http.Request) (any, error) {
	params := r.URL.Query()
	patterns := params["uriPatterns"]
	limit, err := httpjson.Limit(r, 50, 250)
	after, cursorErr := base64.RawURLEncoding.DecodeString(params.Get("cursor"))
	switch {
	case len(s.node.Labelers()) == 0:
		return nil, errNoLabeler
	case err != nil:
		return nil, err
	case cursorErr != nil:
		return nil, httpjson.BadRequest("cursor must come from an earlier page")
	case len(patterns) == 0 || len(patterns) > mostPatterns:
		return nil, httpjson.BadRequest("give uriPatterns from 1 to %d times", mostPatterns)
	}
	q := labels.Query{Labelers: params["sources"], Public: true, After: string(after), Limit: limit}
	for _, pattern := range patterns {
		start, wild := strings.CutSuffix(pattern, "*")
		if strings.ContainsAny(start, "*\x00") {
			return nil, httpjson.BadRequest("a pattern must be a DID or a URI, or the start of one followed by *")
		} else if !wild {
			start = labels.Exactly(start)
		}
		q.Starts = append(q.Starts, start)
	}
	page, err := s.node.FindLabels(r.Context(), q)
	reply := object{"labels": append([]labels.Label{}, page.Labels...)}
	if page.End != "" {
		reply["cursor"] = base64.RawURLEncoding.EncodeToString([]byte(page.End))
	}
	return reply, err
}

// labelChanges is the labels' feed. Its cursor is a position in each shard, and then each shard's era, if any has one.
func (s *Server) labelChanges(r *http.Request) (any, error) {
	limit, err := httpjson.Limit(r, 1000, 5000)
	if err != nil {
		return nil, err
	}
	n := s.node.Shards()
	cursor, err := base64.RawURLEncoding.DecodeString(r.URL.Query().Get("cursor"))
	if err != nil || len(cursor) != 0 && len(cursor) != 8*n && len(cursor) != 12*n {
		return nil, httpjson.BadRequest("cursor must come from an earlier page of this mirror")
	}
	cursor = append(cursor, make([]byte, 12*n-len(cursor))...)
	places, eras, size := make([]labels.Cursor, n), cursor[8*n:], 8*n
	for i := range places {
		places[i] = labels.Cursor{Position: binary.BigEndian.Uint64(cursor[8*i:]), Era: binary.BigEndian.Uint32(eras[4*i:])}
	}
	found, more, err := s.node.LabelChanges(r.Context(), places, limit)
	for i, place := range places {
		binary.BigEndian.PutUint64(cursor[8*i:], place.Position)
		if binary.BigEndian.PutUint32(eras[4*i:], place.Era); place.Era != 0 {
			size = len(cursor)
		}
	}
	return object{"labels": append([]labels.Label{}, found...), "cursor": base64.RawURLEncoding.EncodeToString(cursor[:size]), "more": more}, err
}

func checkLabelers(s *Status, raise raiser) {
	const behindAfter = 120 // seconds
	for _, l := range s.Labelers {
		raise(!l.Loaded, "the labels of %s have not all been read yet, so reads that need labels fail", l.DID)
		raise(l.BehindSeconds > behindAfter, "the labels of %s may be %d s out of date; the nodes' logs say why", l.DID, l.BehindSeconds)
	}
}
