package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

func TestRecordsThatWereLatelyReadFollowEveryChange(t *testing.T) {
	w := newWorld(t, sized(28, 1, 50), quiet, oneShard)
	w.converge()
	repo := w.net.Repo(0)
	var refs []query.RecordRef
	for path := range truth(t, repo, atp.Rev(repo.State().Rev)) {
		refs = append(refs, query.RecordRef{DID: repo.DID(), Path: path})
	}
	requireTrue := func() (gone int) {
		want := truth(t, repo, atp.Rev(repo.State().Rev))
		for range 2 {
			entries, err := w.node.Records(t.Context(), refs)
			require.NoError(t, err)
			gone = 0
			for i, e := range entries {
				if cid, exists := want[refs[i].Path]; exists {
					require.Equal(t, cid, atp.SumCID(atp.CodecCBOR, e.Record).String())
				} else {
					require.Zero(t, e)
					gone++
				}
				clear(e.Record)
			}
		}
		return gone
	}
	for requireTrue() == 0 {
		require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "0", Count: 100}))
		w.converge()
	}

	require.NoError(t, w.node.SetCollections(t.Context(), []string{"com.example.other"}))
	w.eventually(func() error {
		p, err := w.node.Progress(t.Context())
		return errors.Join(err, unless(!p.Kept.Changing, "it has not ended"))
	})
	for _, ref := range refs {
		_, err := w.node.Records(t.Context(), []query.RecordRef{ref})
		require.ErrorIs(t, err, query.ErrNotKept)
	}
}
