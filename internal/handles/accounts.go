package handles

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
)

// The budget of a node's reads.
const (
	ReadsTrustFor = 10 * time.Minute
	ReadsRate     = 100
)

// ErrNotFound means that a handle names no account, or one that does not claim it or is hidden.
var ErrNotFound = errors.New("no account has this handle")

// Verdict is what a check has found.
type Verdict string

// The verdicts.
const (
	Verified  Verdict = "verified"
	Invalid   Verdict = "invalid"
	Unchecked Verdict = "unchecked"
)

// VerdictOf names the outcome of [Checker.Check].
func VerdictOf(verified bool, err error) Verdict {
	if err != nil {
		return Unchecked
	} else if verified {
		return Verified
	}
	return Invalid
}

// Accounts finds a mirror's accounts by their handles.
type Accounts struct {
	*Checker
	Repo func(ctx context.Context, did string) (query.RepoInfo, error)
}

// Resolve returns a DID as it is. For a handle, with or without an @, it returns the DID of its active account.
func (a Accounts) Resolve(ctx context.Context, name string) (string, error) {
	return a.resolve(ctx, name, false)
}

// ResolveAny is Resolve for an operator, who may see hidden accounts. Those that were erased or untracked have no handle.
func (a Accounts) ResolveAny(ctx context.Context, name string) (string, error) {
	return a.resolve(ctx, name, true)
}

func (a Accounts) resolve(ctx context.Context, name string, evenHidden bool) (string, error) {
	if atp.ValidDID(name) {
		return name, nil
	} else if name = strings.TrimPrefix(name, "@"); !atp.ValidHandle(name) {
		return "", fmt.Errorf("%w name: %.80q is not a DID, like did:plc:ewvi7nxzyoun6zhxrhs64oiz, or a handle", query.ErrInvalid, name)
	}
	handle, ok := a.Normal(name)
	if !ok {
		return "", ErrNotFound
	}
	did, err := a.owner(ctx, handle, evenHidden, anyDID)
	if errors.Is(err, errNotClaimed) || errors.Is(err, query.ErrUnknownRepo) { // The handle may have passed to another account.
		return a.owner(ctx, handle, evenHidden, "")
	}
	return did, err
}

// errNotClaimed reads as ErrNotFound does, so that it tells nothing of a hidden account.
var errNotClaimed = fmt.Errorf("%w", ErrNotFound)

func (a Accounts) owner(ctx context.Context, handle string, evenHidden bool, expected string) (string, error) {
	did, err := a.named(ctx, handle, expected)
	if err != nil {
		return "", err
	} else if did == "" {
		return "", ErrNotFound
	}
	switch repo, err := a.Repo(ctx, did); {
	case err != nil:
		return "", err
	case repo.Active && !repo.Loaded && repo.Handle == "":
		return "", query.ErrNotLoaded // Its document may not have been read yet.
	case !repo.Active && !evenHidden || !atp.ValidHandle(repo.Handle) || !strings.EqualFold(repo.Handle, handle):
		return "", errNotClaimed
	}
	return did, nil
}
