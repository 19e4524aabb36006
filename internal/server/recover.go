package server

import (
	"errors"
	"io"
	"net/http"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/strictjson"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// recoverShards takes a list as long as nodes can pass on, since no shard may open with only a part of it.
// That may not fit into the memory for clients, so it is bounded by reading one order at a time.
func (s *Server) recoverShards() http.HandlerFunc {
	var reading syncx.LongMutex
	return func(w http.ResponseWriter, r *http.Request) {
		body := http.MaxBytesReader(w, r.Body, peer.MaxMessage)
		explained(func(r *http.Request) (any, error) {
			reading.Lock()
			order, err := readRecovery(body)
			reading.Unlock()
			if err != nil {
				return nil, err
			}
			return s.node.Recover(r.Context(), order)
		}).Within(moveTimeout)(w, r)
	}
}

func readRecovery(body io.Reader) (order engine.Recovery, _ error) {
	err := strictjson.Read(body, &order)
	if _, tooLong := errors.AsType[*http.MaxBytesError](err); tooLong {
		return order, httpjson.BadRequest("the list of exclusions is too long: leave out its #added lines, and track those accounts afterwards")
	} else if err != nil {
		return order, httpjson.BadRequest("the request's JSON body: %v", err)
	}
	return order, nil
}
