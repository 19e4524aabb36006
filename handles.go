package atmirror

import (
	"context"
	"strings"

	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/query"
)

// ErrHandleNotFound means that a handle names no account, or one that does not claim it or is hidden.
var ErrHandleNotFound = handles.ErrNotFound

// HandleCheck says whether the handle that an account claims points back at it.
type HandleCheck string

// The outcomes of a check.
const (
	HandleVerified = HandleCheck(handles.Verified)
	// HandleInvalid means that the handle names another account or none, or that the account claims no handle.
	HandleInvalid = HandleCheck(handles.Invalid)
	// HandleUnchecked means that the handle's servers have not answered in time, or that the node is making too many lookups.
	HandleUnchecked = HandleCheck(handles.Unchecked)
)

// Resolve returns a DID as it is. For a handle it returns the DID of the active account that the handle names, and that
// claims it. [ErrHandleNotFound], [ErrUnknownRepo] and [ErrInvalid] are answers. After any other error the handle is unchecked.
//
// A handle's own word is up to ten minutes old. Asking for it takes up to five seconds, and a node asks 100 times a second at most.
func (e *Engine) Resolve(ctx context.Context, didOrHandle string) (did string, err error) {
	return e.accounts.Resolve(ctx, didOrHandle)
}

// Handle returns the handle that an active account claims, in lower case, and checks it as Resolve does.
// If ctx ends during the check, that goes on for a later call, and the handle is unchecked.
func (e *Engine) Handle(ctx context.Context, did string) (handle string, check HandleCheck, err error) {
	claimed, err := claimOf(e.accounts.Repo(ctx, did))
	if err != nil {
		return "", HandleUnchecked, err
	}
	return strings.ToLower(claimed), HandleCheck(handles.VerdictOf(e.accounts.Check(ctx, did, claimed))), nil
}

func claimOf(repo query.RepoInfo, err error) (handle string, _ error) {
	switch {
	case err != nil:
		return "", err
	case !repo.Active:
		return "", query.Inactive(repo.Status)
	case !repo.Loaded && repo.Handle == "":
		return "", ErrNotLoaded
	}
	return repo.Handle, nil
}

// Handle is the one that an account claims, in lower case. Show it as the account's only if it is verified.
type Handle struct {
	Name  string      `json:"name"`
	Check HandleCheck `json:"check"`
}

// Handles is [Engine.Handle] for a batch. It waits a second for lookups. Those that take longer go on for a later call.
func (e *Engine) Handles(ctx context.Context, dids []string) ([]Result[Handle], error) {
	repos, err := e.node.Reader("").Repos(ctx, dids)
	if err != nil {
		return nil, err
	}
	results, claims := make([]Result[Handle], len(dids)), make([]string, len(dids))
	for i, repo := range repos {
		claims[i], results[i].Err = claimOf(repo.Value, repo.Err)
	}
	for i, verdict := range e.accounts.CheckMany(ctx, dids, claims) {
		if results[i].Err == nil {
			results[i].Value = Handle{strings.ToLower(claims[i]), HandleCheck(verdict)}
		}
	}
	return results, nil
}

// lookups returns a new way to look handles up, with sockets and a pace of its own.
func (c Config) lookups(on machine.Machine, userAgent string) handles.Config {
	if on.HandleOwner != nil {
		return handles.Config{TestNames: true, Lookup: func(_ context.Context, handle string) (string, error) { return on.HandleOwner(handle), nil }}
	}
	return handles.Config{
		Lookup:    handles.Network{Net: on.Net, DNS: c.DNS, AllowNet: c.AllowNet, UserAgent: userAgent}.Lookup(),
		TestNames: c.DNS != "", TrustFor: handles.ReadsTrustFor, Rate: handles.ReadsRate,
	}
}
