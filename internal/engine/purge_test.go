package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/sim"
)

// hoarder keeps each record's text everywhere that an app can, and never cleans up.
func hoarder(_ context.Context, c *app.Change, b *app.Batch) error {
	b.Put([]byte("last "+c.Kind.String()), []byte("hoard "+c.DID))
	for op := range c.Ops {
		text := fmt.Appendf(nil, "hoard %s %s", c.DID, op.Path)
		b.Append(append([]byte("logged "), text...))
		b.Append(make([]byte, 500)) // so that a large repo's items become a run
		if op.Record != nil {
			b.Put([]byte(op.Path), text)
		}
	}
	if c.Kind == app.Snapshot {
		b.Index([]byte(c.DID+" "+c.Rev.String()), nil)
	}
	return nil
}

// stored reports whether any live row of the node's store holds text. A backup is a copy of those rows.
func (w *world) stored(text string) (found bool) {
	w.eachRow(func(_, value []byte) { found = found || bytes.Contains(value, []byte(text)) })
	return found
}

func (w *world) eachRow(fn func(k, value []byte)) {
	values := bulk.NewReader(w.node.db)
	defer values.Close()
	it, err := w.node.db.NewIter(nil)
	require.NoError(w.t, err)
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		value, err := values.At(it)
		require.NoError(w.t, err)
		fn(it.Key(), value)
	}
}

func TestAPurgedPersonIsNeitherServedNorKept(t *testing.T) {
	network := sized(90, 4, 400)
	network.Directory.Handles = true
	network.Traffic = traffic(50, 500*time.Millisecond)
	var machine wrongClock
	w := newWorld(t, network, machine.install, func(c *Config) {
		c.Shards = 1
		c.Apps = append(c.Apps, app.Config{Name: "hoarder", App: app.Func(hoarder)})
	})
	ctx := t.Context()
	w.converge()
	require.NoError(t, w.net.Play(ctx))
	w.converge()
	deleted, untracked, kept := w.net.Repo(0).DID(), w.net.Repo(1).DID(), w.net.Repo(2).DID()
	recent := func(did string) (n int) {
		items, err := w.node.Reader("hoarder").Recent(ctx, 4<<20)
		require.NoError(t, err)
		return bytes.Count(bytes.Join(items, nil), []byte("hoard "+did))
	}
	handles := map[string]string{}
	for _, did := range []string{deleted, untracked} {
		handles[did] = w.awaitRepo(did, func(info query.RepoInfo) bool { return info.Handle != "" }).Handle
		require.Positive(t, recent(did))
	}
	keptItems := recent(kept)

	require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "1"}))
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "delete", Repo: "0"}))
	require.NoError(t, w.node.Untrack(ctx, []string{untracked}))
	for did := range handles {
		require.Empty(t, w.awaitRepo(did, func(info query.RepoInfo) bool { return !info.Loaded }).Handle)
		require.Zero(t, recent(did))
	}
	w.start() // A new leader erases at once.
	for _, text := range []string{"hoard " + untracked, "logged hoard " + deleted, handles[untracked], handles[deleted]} {
		w.eventually(func() error { return unless(!w.stored(text), "%q is still stored", text) })
	}
	require.True(t, w.stored("logged hoard "+kept))
	require.NoError(t, w.node.Close())
	machine.set(8 * 24 * time.Hour) // The deleted account's keys are sealed for seven days.
	w.start()
	for did, handle := range handles {
		w.eventually(func() error { return unless(!w.stored("hoard "+did) && !w.stored(handle), "%s is still stored", did) })
		require.Zero(t, recent(did))
	}
	require.True(t, w.stored("hoard "+kept))
	require.Equal(t, keptItems, recent(kept))

	require.NoError(t, w.node.Track(ctx, []string{untracked}))
	require.Equal(t, handles[untracked], w.awaitRepo(untracked, func(info query.RepoInfo) bool { return info.Loaded }).Handle)
	w.converge()
	w.audit()
	values, err := w.node.Reader("hoarder").Get(ctx, []query.Key{{DID: untracked, Key: []byte("last commit")}, {DID: untracked, Key: []byte("last purge")}, {DID: untracked, Key: []byte("last snapshot")}})
	require.NoError(t, err)
	require.Equal(t, [][]byte{nil, nil, []byte("hoard " + untracked)}, values)
	entries, err := w.node.Reader("hoarder").Scan(ctx, query.Range{Prefix: []byte(untracked)})
	require.NoError(t, err)
	require.Len(t, entries, 1, "an index entry from before the purge is back")
}

// plainWrites takes a draft that is small and reads nothing.
type plainWrites struct {
	w *store.Writes
	layers.Ahead
}

func (p plainWrites) Writes() (*store.Writes, error) { return p.w, nil }

func TestAPurgeOfFormat1IsCompleted(t *testing.T) {
	w := newWorld(t, small(91, 2), func(c *Config) { c.Shards = 1 })
	w.converge()
	did := w.net.Repo(0).DID()
	require.NoError(t, w.node.Untrack(t.Context(), []string{did}))
	w.awaitRepo(did, func(info query.RepoInfo) bool { return !info.Loaded })
	w.closeSettled()

	db, err := pebbledb.Open(pebbledb.Options{Dir: filepath.Join(w.cfg.Dir, "data"), Logger: w.cfg.Logger})
	require.NoError(t, err)
	v := store.View{Reader: db}
	header, err := v.Header()
	require.NoError(t, err)
	purged, err := v.State(did)
	require.NoError(t, err)
	old := purged
	old.Handle, header.PurgesComplete = "left.behind.test", false
	writes, batch := plainWrites{w: v.Shard.NewWrites()}, db.NewBatch()
	draft := layers.NewDraft(v.Shard, old.ID, writes)
	writes.w.PutState(did, &purged, &old)
	writes.w.PutHeader(&header)
	writes.w.SetExcluded(store.Excluded{In: store.Untracked, Name: did}, false)
	draft.Put(layers.Space{App: header.LastApp, Repo: old.ID}, []byte("note"), []byte("a key left behind"))
	_, err = draft.Finish(true)
	require.NoError(t, err)
	entry := v.Shard.NewWrites()
	stack, err := layers.Restack(db, entry, 0)
	require.NoError(t, err)
	stack.Add(entry, writes.w, old.ID, 0)
	require.NoError(t, errors.Join(batch.SetRepr(entry.Repr()), batch.Commit(pebble.NoSync), db.Flush(), db.Close()))

	w.start()
	w.eventually(func() error {
		return unless(!w.stored("left.behind") && !w.stored("left behind"), "it is still stored")
	})
	w.eventually(func() error {
		page, err := w.node.Exclusions(t.Context(), "", 1)
		return unless(err == nil && len(page.Untracked) == 1, "it is not among the exclusions: %v", err)
	})
	require.NoError(t, w.node.Track(t.Context(), []string{did}))
	w.converge()
	w.audit()
}
