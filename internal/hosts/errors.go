package hosts

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/larkfeed/atmirror/internal/hosts/guard"
)

// ErrRefused means that the guard would not let a request leave: the host is
// at a private address, or uses plain HTTP or an unusual port.
var ErrRefused = guard.ErrRefused

// ErrNoAnswer means that a server has nothing of its own to say about an account.
// It lacks the method, or redirects to another server.
var ErrNoAnswer = errors.New("the server gives no answer of its own")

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

// ErrUnknownHost means that the mirror does not list the host.
var ErrUnknownHost = errors.New("not a host that this mirror lists")

// LacksMethod says whether the status means that the server has no such method. The
// reference PDS answers 401, as it would pass the call on for a user.
func (e *HTTPError) LacksMethod() bool {
	return e.Code == http.StatusNotImplemented || e.Code/100 == 4 && e.Code != http.StatusTooManyRequests && e.Code != http.StatusRequestTimeout
}

func lacksMethod(err error) bool {
	reply, ok := errors.AsType[*HTTPError](err)
	return ok && reply.LacksMethod()
}
