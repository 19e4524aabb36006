package shardbackup

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Batches passes all of a shard's rows to put.
type Batches = func(put func(batch []byte) error) error

// Fill passes a salvage on, and gives the repos that begin again in it their copies from another backup, which it reads twice.
// It leaves out a repo that the salvage cannot name, since that may have been purged,
// and one that it knows to have changed or become inactive since.
// It also leaves out one that the operator hides, since the log has none of its changes. See journal/the-fullest-copy.md.
func Fill(shard store.Shard, salvage, other Batches, put func([]byte) error) error {
	lost, used := map[string]*actor.State{}, roaring64.New()
	var header store.Header
	read := readingStates(shard, &header, func(did string, s *actor.State) {
		if used.Add(s.Copy); s.Copy == 0 && s.Tracked && !s.Removed() && !s.Check && !s.Hidden && !s.HostHidden {
			lost[did] = s
		} else {
			delete(lost, did) // Another backup has filled it.
		}
	})
	return salvage(func(batch []byte) error {
		if len(batch) > batchrepr.HeaderLen || len(lost) == 0 {
			return cmp.Or(read(batch), put(batch))
		}
		// The first section ends here, and only its rows may be out of order.
		return cmp.Or(fillLost(shard, header, lost, used, other, put), put(batch))
	})
}

// fillLost takes no copy whose number is used.
func fillLost(shard store.Shard, header store.Header, lost map[string]*actor.State, used *roaring64.Bitmap, other Batches, put func([]byte) error) error {
	var then store.Header
	found := map[string]*actor.State{}
	err := other(readingStates(shard, &then, func(did string, s *actor.State) {
		if now := lost[did]; now != nil && now.ID != s.ID && s.Rev >= now.Rev && s.Loaded() && !s.Removed() && s.Copy <= header.LastID && used.CheckedAdd(s.Copy) {
			found[did] = s
		}
	}))
	if err != nil || then.Scope != header.Scope || then.FilterChange.Order != header.FilterChange.Order {
		return nil //nolint:nilerr // The salvage must not fail with the other backup.
	}
	world := actor.World{Now: header.Clock, Chosen: header.Scope == store.ChosenRepos}
	out, copies := &writer{put: put, Writes: shard.NewWrites()}, roaring64.New()
	for _, did := range slices.Sorted(maps.Keys(found)) {
		now, r := lost[did], &actor.Repo{DID: did, State: *found[did]}
		r.ID, r.Inbox, r.InboxBytes = now.ID, 0, 0
		if r.Hide(false); r.HostHidden {
			r.Settle(world)
		}
		r.Revived(world)
		if r.InLog.Load != 0 {
			out.PutLoad(store.Load{Number: r.InLog.Load, DID: did, Returned: true})
		}
		out.PutState(did, now, &r.State)
		out.flushIfFull()
		header.Count(now, &r.State)
		copies.Add(r.Copy)
	}
	out.PutHeader(&header)
	out.Fail(other(func(batch []byte) error {
		out.Fail(kv.EachRow(batch, func(row kv.Row) {
			if tag, rest := splitKey(row.Key); (tag == kv.TagPack || tag == kv.TagRow) && copies.Contains(binary.BigEndian.Uint64(rest)) {
				out.Put(row.Key, row.Value)
			}
		}))
		return out.err
	}))
	out.flush()
	return out.err
}

func splitKey(k []byte) (tag byte, rest []byte) { return k[2], k[3:] }

// readingStates returns what takes batches, keeps their last header, and passes their states to fn.
func readingStates(shard store.Shard, header *store.Header, fn func(string, *actor.State)) func([]byte) error {
	return func(batch []byte) (failure error) {
		if h, found := shard.HeaderIn(batch); found {
			*header = h
		}
		err := kv.EachRow(batch, func(row kv.Row) {
			if tag, did := splitKey(row.Key); tag == kv.TagState && failure == nil {
				s := new(actor.State)
				if failure = store.DecodeState(slices.Clone(row.Value), s); failure == nil {
					fn(string(did), s)
				}
			}
		})
		return cmp.Or(err, failure)
	}
}
