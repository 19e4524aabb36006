package client

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
)

// ErrRefused means that the guard would not let a request leave: the host is
// at a private address, or uses plain HTTP or an unusual port.
var ErrRefused = guard.ErrRefused

// RepoError is a host's own verdict on one repo, such as RepoNotFound or
// RepoDeactivated. Asking again will not change it.
type RepoError struct{ Name string }

func (e *RepoError) Error() string { return "host answered " + e.Name }

// Status is what the verdict says of the account.
func (e *RepoError) Status() RepoStatus {
	if strings.HasSuffix(e.Name, "NotFound") {
		return RepoStatus{Missing: true}
	}
	return RepoStatus{Status: strings.ToLower(strings.TrimPrefix(e.Name, "Repo"))}
}

// strangerError is such a verdict from a server that the host redirected to. That
// server may just not have the repo yet, so it is a failure like any other.
type strangerError struct{ verdict RepoError }

func (e *strangerError) Error() string {
	return "the host redirected to another server, which answered " + e.verdict.Name
}

// HTTPError is any other reply that is not a success. It says nothing about
// whether the repo exists.
type HTTPError struct{ Code int }

func (e *HTTPError) Error() string {
	return fmt.Sprintf("host answered %d %s", e.Code, http.StatusText(e.Code))
}

// LacksMethod says whether the status means that the server has no such method. The
// reference PDS answers 401, as it would pass the call on for a user.
func (e *HTTPError) LacksMethod() bool {
	return e.Code == http.StatusNotImplemented || e.Code/100 == 4 && e.Code != http.StatusTooManyRequests && e.Code != http.StatusRequestTimeout
}

// IsVerdict reports whether a server has given its word on a repo, or left that to another.
func IsVerdict(err error) bool {
	return errors.As(err, new(*RepoError)) || errors.As(err, new(*strangerError))
}

// HasStatus reports whether err is an HTTPError with that code.
func HasStatus(err error, code int) bool {
	reply, ok := errors.AsType[*HTTPError](err)
	return ok && reply.Code == code
}

// IsNoMethod reports whether a reply says that the server lacks the method.
func IsNoMethod(err error) bool {
	reply, ok := errors.AsType[*HTTPError](err)
	return ok && reply.LacksMethod()
}
