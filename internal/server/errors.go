package server

import (
	"errors"
	"net/http"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/query"
)

// verdicts are the engine's errors that are answers. Any other stays a 503.
var verdicts = []struct {
	err  error
	code int
	name string
}{
	{engine.ErrInvalid, http.StatusBadRequest, "InvalidRequest"},
	{query.ErrUnknownRepo, http.StatusNotFound, "RepoNotFound"},
	{query.ErrNotLoaded, http.StatusBadRequest, "RepoNotFound"},
	{query.ErrPartial, http.StatusNotImplemented, "MethodNotImplemented"},
	{query.ErrNotKept, http.StatusBadRequest, "CollectionNotMirrored"},
	{query.ErrNotFetched, http.StatusServiceUnavailable, "NotFetchedYet"},
	{erasure.ErrNotErased, http.StatusNotFound, "NotErased"},
	{cluster.ErrRefused, http.StatusBadRequest, "Refused"},
}

func refuseHidden(status string) error {
	name, ok := map[string]string{
		"takendown": "RepoTakendown", "suspended": "RepoSuspended", "deleted": "RepoNotFound", "untracked": "RepoNotFound",
	}[actor.PublicStatus(status)]
	if !ok {
		name = "RepoDeactivated"
	}
	return refuse(name, "the account is "+actor.PublicStatus(status))
}

func explain(err error) error {
	if status, ok := query.InactiveStatus(err); ok {
		return refuseHidden(status)
	}
	for _, v := range verdicts {
		if errors.Is(err, v.err) {
			return httpjson.Errorf(v.code, v.name, "%v", err)
		}
	}
	return err
}

func explained(fn httpjson.Handler) httpjson.Handler {
	return func(r *http.Request) (any, error) {
		reply, err := fn(r)
		return reply, explain(err)
	}
}
