package server

import (
	"errors"
	"net/http"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/erasure"
)

// verdicts are the errors of orders that are answers. Package httpjson knows those of reads.
var verdicts = []struct {
	err  error
	code int
	name string
}{
	{erasure.ErrNotErased, http.StatusNotFound, "NotErased"},
	{cluster.ErrRefused, http.StatusBadRequest, "Refused"},
	{cluster.ErrStillNeeded, http.StatusConflict, "StillNeeded"},
	{backup.ErrNotListed, http.StatusServiceUnavailable, NotBackedUp},
}

func explain(err error) error {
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
