package engine

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/query"
)

// The latest copy cannot read its orders, and an earlier one has the first of two.
func TestASalvageOfRunningNodesHasTheOrdersOfAll(t *testing.T) {
	w, ctx := newWorld(t, sized(31, 150, 2), quiet, oneShard), t.Context()
	w.converge()
	nodes := w.grow(3)
	earlier, want := nodes[2], query.Exclusions{BlockedHosts: []string{"https://spam.example"}}
	require.NoError(t, w.node.Exclude(ctx, want))
	require.NoError(t, errors.Join(earlier.node.cluster.Replicas().Confirm(ctx, 0), earlier.node.Close()))
	require.NoError(t, w.node.Untrack(ctx, []string{w.repos()[2].DID()}))
	require.NoError(t, errors.Join(w.node.cluster.Replicas().Confirm(ctx, 0), w.node.Close(), nodes[1].node.Close()))
	db := w.openStore(w.cfg.Dir)
	require.NoError(t, errors.Join(db.Compact(ctx, []byte{0}, []byte{0xff, 0xff, 0xff}, false), db.Close()))

	w.start() // Both wait for the third node, so neither catches up.
	earlier.start()
	w.eventually(func() error {
		copies, err := w.node.cluster.FurthestReplicas(ctx)
		return errors.Join(err, unless(err == nil && len(copies[0]) == 2 && copies[0][0].Applied > copies[0][1].Applied, "the copies are %v", copies))
	})
	levels, err := w.node.db.SSTables()
	require.NoError(t, err)
	const exclusions, datedOrders = "\x00\x00O", "\x00\x00Q"
	table := filepath.Join(w.cfg.Dir, "data", levels[len(levels)-1][0].BackingSSTNum.String()+".sst")
	if unreadable := spoilBlock(t, table, exclusions); !unreadable(datedOrders) {
		spoilBlock(t, table, datedOrders)
	}
	w.node.cache.Empty()
	var out bytes.Buffer
	require.NoError(t, w.node.Backups().Salvage(ctx, &out))
	info, err := backup.Verify(bytes.NewReader(out.Bytes()))
	require.NoError(t, err)
	require.True(t, info.Loss.Exclusions, "the second order may be lost, and the salvage must say so")

	require.NoError(t, earlier.node.Close())
	w.cfg.PeerListen, w.cfg.Join = "", nil
	w.restoreAndStart(out.Bytes())
	require.Equal(t, want.BlockedHosts, w.excluded().BlockedHosts)
}
