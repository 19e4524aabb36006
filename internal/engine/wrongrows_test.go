package engine

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// replaceInStore changes some bytes wherever a value has them, under sound checksums.
func (w *world) replaceInStore(right, wrong []byte) {
	found := false
	w.eachRow(func(k, value []byte) {
		if bytes.Contains(value, right) {
			found = true
			require.NoError(w.t, w.node.db.Set(k, bytes.ReplaceAll(value, right, wrong), pebble.NoSync))
		}
	})
	require.NoError(w.t, w.node.db.Flush())
	require.True(w.t, found)
}

// awaitComparison waits for a whole pass over the app rows that begins after the call.
func (w *world) awaitComparison() {
	now := actor.At(time.Now())
	for s := range w.node.Shards() {
		w.eventually(func() error {
			p, err := store.View{Shard: store.Shard(s), Reader: w.node.db}.Comparison()
			return unless(err == nil && p.Began > now && p.From == nil, "shard %d has come to %+v: %v", s, p, err)
		})
	}
}

func TestAReplicaWithAWrongAppRowIsRebuilt(t *testing.T) {
	right, wrong := []byte("the right value"), []byte("the wrong value")
	w := newWorld(t, small(7, 1), quiet, oneShard, func(c *Config) {
		c.Apps[0].App = app.Func(func(_ context.Context, _ *app.Change, b *app.Batch) error {
			for i := range 10_000 { // These make a stage. Nodes in one process share what they have read of smaller changes.
				b.Index(fmt.Append(nil, i), []byte("v"))
			}
			b.Index([]byte("k"), right)
			return nil
		})
	})
	w.converge()
	nodes := w.trio()
	w.replaceInStore(right, wrong)
	w.start(scrubbing)
	w.eventually(func() error { return unless(rebuilds(nodes) == 1, "no rebuild") })
	w.awaitComparison()
	page, err := w.node.Reader("ledger").Scan(t.Context(), query.Range{Prefix: []byte("k"), Limit: 1})
	require.NoError(t, err)
	require.Equal(t, right, page[0].Value)
}

func TestANewNodesFirstComparisonWaitsForAPeriod(t *testing.T) {
	w := newWorld(t, small(8, 2), quiet, oneShard)
	w.converge()
	for _, n := range w.trio() {
		n.eventually(func() error {
			p, err := store.View{Reader: n.node.db}.Comparison()
			return unless(err == nil && p.Began != 0 && p.Took == 0 && p.From == nil, "it has come to %+v: %v", p, err)
		})
	}
}

func TestReplicasThatAreWrittenToDoNotSeemToDiffer(t *testing.T) {
	network := small(8, 20)
	network.Traffic = traffic(100, 2*time.Second)
	w := newWorld(t, network, quiet, oneShard)
	w.converge()
	nodes := w.trio(scrubbing)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "delete", Repo: "19"}))
	require.NoError(t, w.net.Play(t.Context()))
	for _, n := range nodes {
		n.awaitComparison()
		require.Empty(t, n.node.scrub.Stats().Damage)
	}
	require.Zero(t, rebuilds(nodes))
}

func TestARecordThatWasStoredWrongIsNeverServed(t *testing.T) {
	w := newWorld(t, sized(9, 1, 50), quiet)
	w.converge()
	did := w.net.Repo(0).DID()
	w.eventually(func() error {
		p, err := store.View{Shard: store.Shard(w.node.ShardOf(did)), Reader: w.node.db}.Scrub()
		return unless(err == nil && p.Began != 0 && !p.Running, "the scrub is running: %v", err)
	})
	entries := w.entries(did)
	w.falsify(did, entries[0].Path, entries[1].Record)
	got, _ := w.node.Record(t.Context(), query.RecordRef{DID: did, Path: entries[0].Path}) // An error would be right.
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, entries[1].Record, got.Record) })
}
