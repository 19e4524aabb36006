// Package hosts is everything that the mirror asks of other people's servers.
package hosts

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/cluster"
)

// Service is one node's part in talking to hosts.
type Service struct{}

// New registers the service's methods, so call it before c.Start.
func New(Config, *cluster.Cluster, Mirror) *Service { return &Service{} }

// Close stops the service's background work.
func (s *Service) Close() {}

// Lead blocks until ctx ends, owning the hosts that hash to shard and
// dispatching the shard's wanted repos. It returns once every Work has.
func (s *Service) Lead(context.Context, int, Shard) error { return errors.ErrUnsupported }

// Notify says that a wanted row was just applied. It does not block.
func (s *Service) Notify(int, string, Class) {}

// Add makes a host known. It does not block, and repeats are free.
func (s *Service) Add(string) {}

// Suspect gives every host a listing at full speed.
func (s *Service) Suspect(context.Context) error { return errors.ErrUnsupported }

// Sweep gives one host a listing at full speed.
func (s *Service) Sweep(context.Context, string) error { return errors.ErrUnsupported }

// Get makes a guarded, budgeted request. Any status but 429 is a response.
func (s *Service) Get(context.Context, string, Class) (*http.Response, error) {
	return nil, errors.ErrUnsupported
}

// Status asks a host about one account, as urgently as a repair.
func (s *Service) Status(context.Context, string, string) (RepoStatus, error) {
	return RepoStatus{}, errors.ErrUnsupported
}

// Hosts reports on the whole cluster's hosts.
func (s *Service) Hosts(context.Context, Query) (Summary, error) {
	return Summary{}, errors.ErrUnsupported
}

// Turn is one repo's go at its host.
type Turn struct{ class Class }

// Class is the class under which the repo was wanted.
func (t *Turn) Class() Class { return t.class }

// GetRepo downloads an export, or with since only what is newer.
func (t *Turn) GetRepo(context.Context, string, atp.Rev) (io.ReadCloser, error) {
	return nil, errors.ErrUnsupported
}

// Status asks the host about one account.
func (t *Turn) Status(context.Context, string) (RepoStatus, error) {
	return RepoStatus{}, errors.ErrUnsupported
}
