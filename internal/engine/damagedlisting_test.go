package engine

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

func TestAListingGoesPastADamagedRepoAndSaysSo(t *testing.T) {
	const likes = "app.bsky.feed.like"
	network := sized(27, 4, 2000)
	network.Hosts = []sim.HostGroup{{Count: 1}}
	w := newWorld(t, network, quiet, func(c *Config) { c.Shards = 1 })
	w.converge()
	w.eventually(w.hasSavedListing)
	all, _, err := w.node.ListReposByCollection(t.Context(), likes, "", 100)
	require.NoError(t, err)
	w.flip(ofPacks)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "host-down", Host: "0", For: forGood}))
	w.start(scrubbing)
	w.eventually(func() error { return w.node.Backups().Write(t.Context(), io.Discard, nil) }) // By then all damage is marked.
	var sound []string
	for _, did := range all {
		if !w.storedState(did).Damaged {
			sound = append(sound, did)
		}
	}
	require.Less(t, len(sound), len(all))
	ctx := query.ForRequest(t.Context())
	listed, _, err := w.node.ListReposByCollection(ctx, likes, "", 100)
	require.NoError(t, err)
	require.Equal(t, sound, listed)
	require.Equal(t, "parked", query.GapsOf(ctx).String())
}

// hasSavedListing fails while a restart would leave the only host unlisted, and so mark every answer.
func (w *world) hasSavedListing() error {
	unsaved := errors.New("the host's listing is not saved")
	err := w.node.hostRows(0, func(key string, value []byte) {
		var saved sweep.Saved
		if strings.HasPrefix(key, "s/") && cbor.Unmarshal(value, &saved) == nil && !saved.Began.IsZero() && !saved.Partial {
			unsaved = nil
		}
	})
	return errors.Join(err, unsaved)
}
