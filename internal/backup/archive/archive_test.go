package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/orders"
)

// breaking ends each download after 3 MB.
type breaking struct{ bucket.Bucket }

func (b breaking) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	body, err := b.Bucket.Get(ctx, key, offset)
	if err != nil {
		return nil, err
	}
	return io.NopCloser(io.MultiReader(io.LimitReader(body, 3e6), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
}

func TestAPartOutlastsBrokenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tried sync.Map
		objects := new(membucket.Bucket)
		objects.Before(func(_ context.Context, verb, key string) error {
			if _, again := tried.LoadOrStore(verb+key, nil); !again && !bytes.HasSuffix([]byte(key), []byte(doneName)) {
				return errors.New("reset")
			}
			return nil
		})
		a, chain := &Archive{Bucket: breaking{objects}}, Chain{{Dir: NewDir(7, IDAt(time.Now()))}}
		data := make([]byte, 3*pieceBytes+5)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		require.NoError(t, a.WritePart(t.Context(), chain, func(w io.Writer, cut func() error) error {
			_, smallErr := w.Write(data[:pieceBytes])
			cutErr := cut()
			_, err := w.Write(data[pieceBytes:])
			return errors.Join(smallErr, cutErr, err)
		}))
		read, err := io.ReadAll(a.ReadPart(t.Context(), chain[0]))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, read))

		require.NoError(t, a.Put(t.Context(), pieceKey(chain[0].Dir+largeName, 0), bytes.NewReader(data[:pieceBytes])))
		require.ErrorIs(t, a.ReadPart(t.Context(), chain[0]).Check(), ErrDamaged)
	})
}

func TestTheLastListOfAnOldReleaseCountsAndNamesNoTracks(t *testing.T) {
	a, ctx, c := &Archive{Bucket: new(membucket.Bucket)}, t.Context(), Cluster{ID: "c", Shards: 1}
	require.NoError(t, a.Claim(ctx, c))
	_, err := a.NoteListed(ctx, c, time.Now())
	require.NoError(t, err)
	have, err := a.Exclusions(ctx, c.ID)
	require.True(t, err == nil && have.At.IsZero(), "a shard has no list")

	want := orders.List{Erased: []string{"did:web:a.example"}, BlockedHosts: []string{"https://b.example"}}
	require.NoError(t, a.putJSON(ctx, listDir(c.ID, 0)+"000000000001-000000000006-000000000001.json", map[string][]string{"erased": want.Erased, "blockedHosts": want.BlockedHosts}))
	require.NoError(t, a.putJSON(ctx, listDir(c.ID, 0)+"000000000001-000000000005-000000000009.json", ShardList{}))
	have, err = a.Exclusions(ctx, c.ID)
	require.True(t, err == nil && !have.At.IsZero() && have.Unplaced)
	require.Equal(t, want.Lines(orders.Earliest), have.Orders)
}

func TestAClaimThatArrivesLateLeavesTheListsWhole(t *testing.T) {
	a, ctx, c := &Archive{Bucket: new(membucket.Bucket)}, t.Context(), Cluster{ID: "c", Shards: 1}
	require.NoError(t, a.Claim(ctx, c))
	require.NoError(t, a.ReplaceOrders(ctx, c.ID, 0, nil, Kept{}))
	_, err := a.NoteListed(ctx, c, time.Now())
	require.NoError(t, err)

	require.NoError(t, a.putClaim(ctx, c)) // The heartbeat and the first backup also found the folder new.
	have, err := a.Exclusions(ctx, c.ID)
	require.NoError(t, err)
	require.NotZero(t, have.At)
}
