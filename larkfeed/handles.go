package larkfeed

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
)

const (
	lookupsAtOnce = 4
	// checkPatience is how long an account's page waits for its handle. The lookup goes on, for the next refresh.
	checkPatience = time.Second
)

// withDIDs replaces, in place, the handles in accounts' names or at:// URIs. What is no handle stays as it is written.
func (s service) withDIDs(ctx context.Context, names []string) ([]string, error) {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(lookupsAtOnce)
	for i, name := range names {
		account, _, _ := strings.Cut(strings.TrimPrefix(name, "at://"), "/")
		if strings.HasPrefix(account, "did:") {
			continue
		}
		g.Go(func() error {
			did, err := s.engine.Resolve(ctx, account)
			if errors.Is(err, atmirror.ErrInvalid) {
				return nil
			} else if err != nil {
				return fmt.Errorf("%s: %w", account, err)
			}
			names[i] = strings.Replace(name, account, did, 1)
			return nil
		})
	}
	return names, g.Wait()
}

// checkHandle leaves an account's handle unchecked if that fails or takes long.
func (s service) checkHandle(ctx context.Context, a *account) {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	handle, check, err := s.engine.Handle(ctx, a.DID)
	if a.HandleCheck = check; err == nil {
		a.Handle = handle
	}
}
