// Package changelogtest is a shard without Raft, hosts or signatures, for tests of the change log and its readers.
package changelogtest

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// Records is a repo's records by path.
type Records map[string]string

// NewStore returns a store in memory, which shards can share.
func NewStore(tb testing.TB) *pebble.DB {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Cache: pebbledb.NewCache(8 << 20), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, db.Close()) })
	return db
}

// Shard writes as a leader would. It is safe for concurrent use.
type Shard struct {
	tb   testing.TB
	skew time.Duration
	View store.View

	mu        sync.Mutex
	header    store.Header
	consumers *changelog.Consumers
	changed   chan struct{}
	// Recent has been given every update.
	Recent store.RecentChanges
}

// Lead takes over a shard as the store has it.
func Lead(tb testing.TB, db *pebble.DB, id int, era changelog.Era, old ...changelog.Format1Consumer) *Shard {
	return LeadAhead(tb, db, id, era, 0, old...)
}

// LeadAhead is Lead with a wrong clock.
func LeadAhead(tb testing.TB, db *pebble.DB, id int, era changelog.Era, by time.Duration, old ...changelog.Format1Consumer) *Shard {
	s := &Shard{tb: tb, skew: by, View: store.View{Shard: store.Shard(id), Reader: db}, changed: make(chan struct{})}
	s.Recent.Serving(true)
	var err error
	s.header, err = s.View.Header()
	require.NoError(tb, err)
	s.consumers, err = changelog.LoadConsumers(s.View, era)
	require.NoError(tb, err)
	s.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Start(u, old) })
	return s
}

// Update commits what fn writes.
func (s *Shard) Update(fn func(changelog.Update, *changelog.Consumers)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := changelog.Update{Writes: s.View.Shard.NewWrites(), Header: &s.header, Now: time.Now().Add(s.skew)}
	fn(u, s.consumers)
	u.PutHeader(&s.header)
	var batch pebble.Batch
	repr := u.Repr()
	require.NoError(s.tb, batch.SetRepr(repr))
	require.NoError(s.tb, s.View.Reader.(*pebble.DB).Apply(&batch, pebble.NoSync))
	s.Recent.Wrote(s.View.Shard, repr)
	close(s.changed)
	s.changed = make(chan struct{})
}

// Changed returns a channel that is closed at the next update.
func (s *Shard) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// Snapshot shows fn the shard as it is now.
func (s *Shard) Snapshot(fn func(store.View)) {
	snapshot := s.View.Reader.(*pebble.DB).NewSnapshot()
	defer snapshot.Close()
	fn(store.View{Shard: s.View.Shard, Reader: snapshot})
}

// Open is the leader's side of opening a consumer.
func (s *Shard) Open(o changelog.Opening) (opened changelog.Opened, err error) {
	s.Update(func(u changelog.Update, cs *changelog.Consumers) { opened, err = cs.Open(u, o) })
	return opened, err
}

// Read returns a page, with its marks stored.
func (s *Shard) Read(req changelog.Request) (changelog.Page, error) {
	return changelog.ReadAndMark(req, s.ReadUnmarked, s.Mark)
}

// ReadUnmarked is a replica's side of Read.
func (s *Shard) ReadUnmarked(req changelog.Request) (page changelog.Page, err error) {
	s.Snapshot(func(v store.View) {
		var h store.Header
		if h, err = v.Header(); err == nil {
			page, err = changelog.Read(v, h.Changes, req)
		}
	})
	return page, err
}

// Mark is the leader's side of Read.
func (s *Shard) Mark(m changelog.Marking) (marked changelog.Marked, err error) {
	s.Update(func(u changelog.Update, cs *changelog.Consumers) { marked, err = cs.Mark(u, m) })
	return marked, err
}

// State returns a repo's state.
func (s *Shard) State(did string) actor.State {
	state, err := s.View.State(did)
	require.NoError(s.tb, err)
	return state
}

// Records returns a repo's stored records.
func (s *Shard) Records(did string) Records {
	records := Records{}
	for e, err := range s.View.Records(s.State(did).Copy, "", "", false) {
		require.NoError(s.tb, err)
		records[e.Path] = string(e.Record)
	}
	return records
}

// Edit changes a repo's state, and logs nothing.
func (s *Shard) Edit(did string, fn func(changelog.Update, *actor.State)) {
	s.Update(func(u changelog.Update, cs *changelog.Consumers) {
		before := s.State(did)
		state := before
		if state.ID == 0 {
			u.Header.LastRepo++
			state.ID = u.Header.LastRepo
		}
		fn(u, &state)
		changelog.NeverLoaded(u, did, &state, state.Status != before.Status)
		changelog.NoteHiding(u, &state)
		cs.NoteLoad(u, before.InLog, state.InLog)
		u.PutState(did, &before, &state)
	})
}

// Change takes a repo to the next revision with these records, or logs a change that
// has none. A first snapshot is written as packs, and all else as rows.
func (s *Shard) Change(kind app.Kind, did string, records Records) {
	s.Edit(did, func(u changelog.Update, state *actor.State) {
		c := describe(kind, did, state)
		var ops []atp.Op
		if kind == app.Commit || kind == app.Snapshot || kind == app.Purge {
			ops = Diff(s.Records(did), records)
		}
		if kind == app.Commit || kind == app.Snapshot {
			c.Rev = nextRev(u, state)
			Store(u, state, c.Rev, ops)
		}
		if kind == app.Purge {
			require.NoError(s.tb, u.DeleteCopy(s.View, state.Copy))
			state.Copy, state.Root, state.Damaged = 0, atp.CID{}, false
		}
		c.Ops = slices.Values(ops)
		draft, err := changelog.NewDraft(c, ahead{u})
		require.NoError(s.tb, err)
		draft.Append(u, &state.InLog)
	})
}

// Log writes a change's entry and nothing else.
func (s *Shard) Log(c *app.Change) {
	s.Update(func(u changelog.Update, _ *changelog.Consumers) {
		draft, err := changelog.NewDraft(c, ahead{u})
		require.NoError(s.tb, err)
		draft.Append(u, new(actor.InLog))
	})
}

// Retell makes a repo's records news from a date on, as a commit does that its first load overtook.
func (s *Shard) Retell(did string, since atp.Rev) {
	s.Edit(did, func(u changelog.Update, state *actor.State) {
		state.InLog.Streamed, state.InLog.Untold = since, true
		changelog.Retell(u, did, state)
	})
}

// Repair ends a repo's damage.
func (s *Shard) Repair(did string) {
	s.Edit(did, func(u changelog.Update, state *actor.State) {
		state.Damaged = false
		changelog.Repaired(describe(app.Status, did, state), false).Append(u, &state.InLog)
	})
}

// Resync takes a damaged copy to the next revision with these records, and logs only some of the ops.
func (s *Shard) Resync(did string, records Records) {
	s.Edit(did, func(u changelog.Update, state *actor.State) {
		c, ops := describe(app.Snapshot, did, state), Diff(s.Records(did), records)
		c.Rev, c.Ops, state.Damaged = nextRev(u, state), slices.Values(ops[:len(ops)/2]), false
		Store(u, state, c.Rev, ops)
		draft, err := changelog.NewDraft(c, ahead{u})
		require.NoError(s.tb, err)
		draft.Unsure()
		draft.Append(u, &state.InLog)
	})
}

func nextRev(u changelog.Update, state *actor.State) atp.Rev {
	return max(state.Rev+1, atp.Rev(u.Now.UnixMicro())<<10)
}

// Store applies ops to a repo's copy, and logs nothing.
func Store(u changelog.Update, state *actor.State, rev atp.Rev, ops []atp.Op) {
	if state.Rev = rev; state.Loaded() {
		for _, op := range ops {
			u.PutOp(state.Copy, op)
		}
		return
	}
	state.Copy, state.Root = ahead{u}.NewRun(), atp.SumCID(atp.CodecCBOR, nil)
	packer := store.NewPacker(state.Copy)
	defer packer.Close()
	for _, op := range ops {
		packer.Add(u.Writes, atp.Entry{Path: op.Path, CID: op.CID, Record: op.Record})
	}
	packer.Flush(u.Writes)
}

func describe(kind app.Kind, did string, s *actor.State) *app.Change {
	c := &app.Change{Kind: kind, DID: did, Rev: s.Rev, Active: s.Active(), Status: s.Status, Handle: s.Handle, Host: s.Host}
	if s.Loaded() {
		c.Since = s.Rev
	}
	return c
}

// Diff returns the ops that turn one set of records into another.
func Diff(from, to Records) (ops []atp.Op) {
	both := maps.Clone(from)
	maps.Copy(both, to)
	for _, path := range slices.Sorted(maps.Keys(both)) {
		op := atp.Op{Action: atp.Update, Path: path}
		if record, ok := to[path]; ok {
			op.CID, op.Record = atp.SumCID(atp.CodecCBOR, []byte(record)), atp.Record(record)
		} else {
			op.Action = atp.Delete
		}
		if old, ok := from[path]; ok {
			op.Prev, op.Old = atp.SumCID(atp.CodecCBOR, []byte(old)), atp.Record(old)
		} else {
			op.Action = atp.Create
		}
		if op.CID != op.Prev {
			ops = append(ops, op)
		}
	}
	return ops
}

// Text returns a record whose one field is a text.
func Text(text string) string {
	switch n := len(text); {
	case n < 24:
		return fmt.Sprintf("\xa1\x61t%s%s", []byte{0x60 + byte(n)}, text)
	case n < 1<<8:
		return fmt.Sprintf("\xa1\x61t\x78%s%s", []byte{byte(n)}, text)
	default:
		return fmt.Sprintf("\xa1\x61t\x79%s%s", []byte{byte(n >> 8), byte(n)}, text)
	}
}

type ahead struct{ u changelog.Update }

func (a ahead) NewRun() uint64 {
	a.u.Header.LastID++
	return a.u.Header.LastID
}

func (a ahead) WriteAhead(fn func(*store.Writes)) error {
	fn(a.u.Writes)
	return nil
}
