package server

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/query"
)

func (s *Server) export(w http.ResponseWriter, r *http.Request) {
	options, err := s.exportOptions(r)
	var sub *feed.Subscription
	var gaps query.Gaps
	if err == nil {
		gaps = s.node.Gaps()
		sub, err = s.Feed.Open(r.Context(), options)
	}
	if err != nil {
		httpjson.WriteError(w, err)
		return
	}
	defer sub.Close()
	if gaps != 0 {
		w.Header().Set(httpjson.PartialHeader, gaps.String())
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	err = export.Send(sub, s.Feed.Scope(options.Name, feed.Part{}), r.URL.Query().Has(export.FirstSeenQuery), func(frame []byte) error {
		_, err := w.Write(frame)
		return errors.Join(err, http.NewResponseController(w).Flush())
	})
	if err != nil {
		s.log.Info("export cut short", "consumer", options.Name, "err", err)
	}
}

func (s *Server) exportOptions(r *http.Request) (o feed.Options, err error) {
	var req export.Request
	if err := httpjson.Read(r, &req); err != nil {
		return o, err
	}
	o = feed.Options{Name: r.PathValue("name"), HistoryOnly: true, Recycle: true, NoDeletes: req.Temporary}
	o.Spec, err = feed.NewSpec(req.Detail, req.Collections, nil)
	switch err = errors.Join(err, feed.CheckName(o.Name), s.node.Collections(r.Context()).CheckOverlap(o.Spec.Collections)); {
	case req.Version != export.Version:
		return o, refuse("InvalidRequest", "this node's exports have another version; use the program that the node runs")
	case err != nil:
		return o, refuse("InvalidRequest", err.Error())
	case o.Spec.Detail != changelog.Full && o.Spec.Detail != changelog.New:
		return o, refuse("InvalidRequest", "an export needs the detail full or new")
	case s.node.PartialShards() != nil:
		return o, refuse("Refilling", "recovered shards may lack repos: `atmirror cluster recover` says which, and with --accept-partial allows exports without them")
	}
	ctx, cancel := context.WithTimeout(r.Context(), httpjson.Timeout)
	defer cancel()
	all, err := s.node.Consumers(ctx)
	if slices.ContainsFunc(all, func(c engine.Consumer) bool { return c.Name == o.Name }) {
		return o, refuse("ConsumerExists", "an export needs a new consumer: choose another name, or if nothing uses this one run `atmirror consumers drop "+o.Name+"`")
	}
	return o, err
}

// partial is for those who follow the feed. That goes on while recovered shards refill, which makes other reads fail.
func (s *Server) partial(*http.Request) (any, error) {
	refilling := s.node.PartialShards() != nil // This comes first, since the end of a refill can leave a gap.
	reasons := append([]string{}, s.node.Gaps().Names()...)
	if refilling && !slices.Contains(reasons, "loss") {
		reasons = append(reasons, "loss")
	}
	return map[string][]string{"partial": reasons}, nil
}
