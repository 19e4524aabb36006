package httpjson

import (
	"errors"
	"net/http"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
)

// verdicts are the errors of reads that have a reply of their own.
var verdicts = []struct {
	err  error
	code int
	name string
}{
	{query.ErrInvalid, http.StatusBadRequest, "InvalidRequest"},
	{query.ErrUnknownRepo, http.StatusNotFound, "RepoNotFound"},
	{query.ErrNotLoaded, http.StatusBadRequest, "RepoNotFound"},
	{query.ErrInactive, http.StatusBadRequest, "RepoDeactivated"}, // if it has no status
	{handles.ErrNotFound, http.StatusBadRequest, "HandleNotFound"},
	{handles.ErrNoAnswer, http.StatusServiceUnavailable, "HandleUnchecked"},
	{handles.ErrBusy, http.StatusServiceUnavailable, "Busy"},
	{query.ErrPartial, http.StatusNotImplemented, "MethodNotImplemented"},
	{query.ErrIncomplete, http.StatusBadRequest, "RepoIncomplete"},
	{query.ErrNotKept, http.StatusBadRequest, "CollectionNotMirrored"},
	{query.ErrNotFetched, http.StatusServiceUnavailable, "NotFetchedYet"},
	{atp.ErrNoJSON, http.StatusBadRequest, "RecordHasNoJSON"},
	{memory.ErrTooLarge, http.StatusBadRequest, "AnswerTooLarge"},
	{memory.ErrBusy, http.StatusServiceUnavailable, "Busy"},
	{query.ErrOverloaded, http.StatusServiceUnavailable, "Busy"},
}

// WriteError sends err. An [Error], or an error of a Reader that is an answer, gets the reply that the engine's own
// routes give. Any other says nothing about the thing asked for, so it becomes a 503, to be tried again here or on another node.
func WriteError(w http.ResponseWriter, err error) {
	e := replyTo(err)
	if e.Name == "Busy" {
		w.Header().Set("Retry-After", "1")
	}
	Write(w, e.Code, e)
}

func replyTo(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	} else if status, ok := query.InactiveStatus(err); ok {
		return hiddenAccount(actor.PublicStatus(status))
	} else if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return &Error{http.StatusRequestEntityTooLarge, "PayloadTooLarge", err.Error()}
	}
	for _, v := range verdicts {
		if errors.Is(err, v.err) {
			return &Error{v.code, v.name, err.Error()}
		}
	}
	return &Error{http.StatusServiceUnavailable, "Unavailable", err.Error()}
}

func hiddenAccount(status string) *Error {
	name, ok := map[string]string{
		"takendown": "RepoTakendown", "suspended": "RepoSuspended", "deleted": "RepoNotFound", "untracked": "RepoNotFound",
	}[status]
	if !ok {
		name = "RepoDeactivated"
	}
	return &Error{http.StatusBadRequest, name, "the account is " + status}
}
