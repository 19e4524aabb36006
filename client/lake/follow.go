package lake

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

// follow writes the feed of one node, and always returns an error.
func (s *session) follow(node string) (committed bool, err error) {
	for err = errWholer; errors.Is(err, errWholer); {
		var some bool
		some, err = s.connect(node)
		committed = committed || some
	}
	if plan := s.follower.PlanRewind(err, s.state.Load().Cursors, true, true); plan != nil {
		err = cmp.Or(stored(s.rewind(plan)), plan.Done)
	}
	return committed, cmp.Or(context.Cause(s.ctx), err)
}

// connect runs each worker on one connection.
func (s *session) connect(node string) (committed bool, err error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	connected, end := context.WithCancelCause(s.ctx)
	defer end(nil)
	marks := &marks{session: s, node: node, workers: make([]sink.Age, s.follower.Workers)}
	marks.ask(connected)
	watching.Go(func() { marks.watch(connected); end(errWholer) })
	watching.Go(func() { marks.listen(connected, s.arrived) })
	committed, err = s.follower.Follow(connected, node, slices.Clone(s.state.Load().Cursors), func(ctx context.Context, b *sink.Batch) error {
		out := s.newOutput(ctx, "")
		defer out.release()
		if err := b.Each(func(changes []client.Change) error { return stored(s.add(out, changes)) }); err != nil {
			return err
		} else if err := out.close(); err != nil {
			return stored(err)
		}
		if marks.ask(ctx); ctx.Err() != nil {
			return ctx.Err()
		}
		return s.commit(ctx, func(next *manifest) {
			next.Cursors[b.Worker], next.Files = b.To, append(next.Files, out.files...)
			marks.add(next, b.Worker, b.Age)
		})
	})
	return committed, cmp.Or(context.Cause(connected), err)
}

// stored takes an error of the store, such as a full disk, which another try may cure.
func stored(err error) error {
	if err == nil {
		return nil
	}
	return sink.Passing(err)
}

// add writes a run of changes under one version.
func (s *session) add(out *output, changes []client.Change) error {
	version, now := s.version.Add(1), time.Now()
	due, erased := now.Add(s.sizes.deletedFor).Unix(), map[string]bool{}
	for i := range changes {
		switch c := &changes[i]; {
		case c.Status == "erased":
			erased[c.DID] = true
			fallthrough
		case c.Kind == "withdraw": // One tombstone does for all its ops.
			c.Kind = "purge"
		}
	}
	for _, r := range sink.NetRepos(changes) {
		did := r.Last.DID
		switch {
		case erased[did]:
			out.addTombstone(did, wholeAccount, "", tombstone{version, now.Unix()})
		case r.Emptied:
			out.addTombstone(did, wholeAccount, "", tombstone{version, due})
		case r.HasIdentity:
			out.addTombstone(did, "", "", tombstone{version, due})
		}
		if r.HasIdentity && r.Last.Status == "active" && r.Last.Kind != "purge" {
			identity, _ := json.Marshal(map[string]string{"handle": r.Handle, "host": r.Host}) // Strings always marshal.
			out.addRecord(did, &client.Op{Record: identity}, version)
		}
	}
	for _, w := range sink.NetWrites(changes) {
		if w.First.Action != "create" {
			collection, rkey := w.First.Split()
			out.addTombstone(w.Change.DID, collection, rkey, tombstone{version, due})
		}
		if w.Last.Action != "delete" {
			out.addRecord(w.Change.DID, w.Last, version)
		}
	}
	return out.flush()
}

// rewind gives up the accounts of which the mirror has lost writes, in one commit with the new cursors.
// They leave the files at once, since the feed says nothing more of one that has been erased.
func (s *session) rewind(plan *sink.Rewind) error {
	s.rewinding.Lock()
	defer s.rewinding.Unlock()
	out, gone := s.newOutput(s.ctx, ""), tombstone{s.version.Add(1), time.Now().Unix()}
	defer out.release()
	for _, f := range s.state.Load().Files {
		if plan.Lost == nil || f.hasTombstones() {
			continue
		}
		err := scan(s.ctx, s.store, f.Name, func(rows []parquet.Row) error {
			for _, row := range rows {
				if len(row[collectionColumn].ByteArray()) > 0 {
					continue // Each account has a row without one.
				} else if did := row[didColumn].String(); plan.Lost.Has(did) {
					out.addTombstone(did, wholeAccount, "", gone)
				}
			}
			return out.flush()
		})
		if err != nil {
			return err
		}
	}
	if err := out.close(); err != nil {
		return err
	}
	return s.commit(s.ctx, func(next *manifest) {
		next.Partial = union(next.Partial, []string{loading})
		if next.Cursors, next.Files = plan.Cursors, append(next.Files, out.files...); plan.All {
			next.retire(next.Files)
		}
	})
}
