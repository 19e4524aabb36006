package tap

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/query"
)

// Mux takes routes, as [http.ServeMux] does.
type Mux interface {
	Handle(pattern string, h http.Handler)
	HandleFunc(pattern string, h func(http.ResponseWriter, *http.Request))
}

func (s *Service) adminRoutes(mux Mux) {
	mux.Handle("POST /repos/add", order(s.node.Track))
	mux.Handle("POST /repos/remove", order(s.node.RefusingTypos(s.node.Untrack)))
	mux.Handle("GET /resolve/{did}", httpjson.WithDID(s.resolve))
	mux.Handle("GET /info/{did}", httpjson.WithDID(s.info))
	mux.Handle("GET /stats/{name}", httpjson.Handler(s.stats))
	mux.Handle("GET /health", httpjson.Handler(func(*http.Request) (any, error) {
		return map[string]string{"status": "ok"}, s.node.Ready()
	}))
}

// order answers success with an empty body.
func order(fn func(context.Context, []string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), httpjson.Timeout)
		defer cancel()
		r.Body = http.MaxBytesReader(w, r.Body, httpjson.MaxBodyBytes)
		var body struct{ DIDs []string }
		err := httpjson.Read(r, &body)
		if err == nil {
			err = fn(ctx, body.DIDs)
		}
		if errors.Is(err, engine.ErrInvalid) {
			err = httpjson.BadRequest("%v", err)
		}
		if err != nil {
			httpjson.WriteError(w, err)
		}
	}
}

func (s *Service) resolve(ctx context.Context, did string) (any, error) {
	if repo, err := s.node.Repo(ctx, did); err != nil && !errors.Is(err, query.ErrUnknownRepo) {
		return nil, err
	} else if repo.Status == actor.Erased {
		return nil, httpjson.Errorf(http.StatusNotFound, "DIDNotFound", "this account has been erased")
	}
	doc, err := s.node.Resolver().Document(ctx, did, true)
	if errors.Is(err, identity.ErrNotFound) {
		return nil, httpjson.Errorf(http.StatusNotFound, "DIDNotFound", "%v", err)
	} else if err != nil {
		return nil, httpjson.Errorf(http.StatusInternalServerError, "InternalServerError", "%v", err)
	}
	return json.RawMessage(doc), nil
}

// tapStates names the engine's states as Tap would. There "active" means in step.
var tapStates = map[string]string{
	query.StatePending:        "pending",
	query.StateSynchronized:   "active",
	query.StateInactive:       "active",
	query.StateDesynchronized: "desynchronized",
	query.StateDamaged:        "resyncing",
	query.StateParked:         "error",
}

func (s *Service) info(ctx context.Context, did string) (any, error) {
	repo, err := s.node.Repo(ctx, did)
	if errors.Is(err, query.ErrUnknownRepo) || actor.IsRemoval(repo.Status) {
		return nil, httpjson.Errorf(http.StatusNotFound, "RepoNotFound", "this repo is not tracked")
	} else if err != nil {
		return nil, err
	}
	handle, _ := s.handles.Normal(repo.Handle)
	if verified, _ := s.handles.Check(ctx, did, repo.Handle); !verified {
		handle = handles.None
	}
	state, problem := tapStates[repo.State], ""
	if state != "active" && (repo.Retries > 0 || state == "error") {
		state, problem = "error", repo.Why
	}
	return map[string]any{
		"did": did, "handle": handle, "state": state, "rev": repo.Rev.String(),
		"records": repo.Records, "error": problem, "retries": repo.Retries,
	}, nil
}

func (s *Service) stats(r *http.Request) (any, error) {
	switch name := r.PathValue("name"); name {
	case "repo-count", "record-count", "resync-buffer":
		p, err := s.node.Progress(r.Context())
		return map[string]map[string]int64{
			"repo-count":    {"repo_count": p.Known},
			"record-count":  {"record_count": p.Records},
			"resync-buffer": {"resync_buffer": p.Behind},
		}[name], err
	case "outbox-buffer":
		home := firstOf(s.look.CallWithin(r.Context(), struct{}{}, lookPatience), 0)
		reply, err := s.ack.Call(r.Context(), home, ackRequest{})
		return map[string]int{"outbox_buffer": reply.Unacked}, err
	case "cursors":
		cursors := map[string]atp.Seq{}
		if streams := s.node.Stats().Streams; len(streams) > 0 && streams[0].Seq > 0 {
			cursors["firehose"] = streams[0].Seq
		}
		return cursors, nil
	}
	return nil, httpjson.Errorf(http.StatusNotFound, "NotFound", "the stats are repo-count, record-count, outbox-buffer, resync-buffer and cursors")
}
