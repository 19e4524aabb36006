package identity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestExportAgreesWithLookups(t *testing.T) {
	const repos = pageLines + 200
	network, err := sim.Start(t.Context(), sim.Config{Seed: 1, Repos: sim.ReposConfig{Count: repos, MaxRecords: 1}})
	require.NoError(t, err)
	defer network.Close()
	r := NewResolver(network.DirectoryURL(), func(ctx context.Context, url string, _ bool) (*http.Response, error) {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return nil, err
		}
		return http.DefaultClient.Do(req)
	})
	entries := 0
	require.Equal(t, io.EOF, r.Follow(t.Context(), "", func(ctx context.Context, p Page) error {
		for _, e := range p.Entries {
			doc, err := r.Resolve(ctx, e.DID, false)
			if err != nil || doc != e.Doc || doc.Key == "" || doc.Host == "" {
				return errors.Join(err, fmt.Errorf("%s is %+v in the export and %+v when looked up", e.DID, e.Doc, doc))
			}
		}
		if entries += len(p.Entries); p.CaughtUp {
			return io.EOF
		}
		return nil
	}))
	require.Equal(t, repos, entries)
}
