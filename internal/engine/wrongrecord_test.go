package engine

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
)

func TestARecordThatChangesInTheStoreIsRepairedAtItsFirstRead(t *testing.T) {
	w := newWorld(t, sized(9, 1, 50), quiet)
	w.converge()
	did := w.net.Repo(0).DID()
	w.eventually(func() error {
		p, err := store.View{Shard: store.Shard(w.node.ShardOf(did)), Reader: w.node.db}.Scrub()
		return unless(err == nil && p.Began != 0 && !p.Running, "the scrub is running: %v", err)
	})
	right := w.entries(did)[0]
	w.falsify(did, right.Path, right.Record) // In a row its bytes can be found.
	wrong := bytes.Clone(right.Record)
	wrong[len(wrong)-1] ^= 1
	w.replaceInStore(right.Record, wrong)
	w.eventually(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		got, err := w.node.Record(ctx, query.RecordRef{DID: did, Path: right.Path})
		if err == nil {
			require.Equal(t, right, got)
		}
		return err
	})
}
