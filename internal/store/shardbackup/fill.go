package shardbackup

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Batches passes all of a shard's rows to put.
type Batches = func(put func(batch []byte) error) error

// Fill passes a salvage on, and then gives the repos that begin again in it their copies from another backup, which it reads twice.
// It leaves out a repo that the salvage cannot name, since that may have been purged. See journal/the-fullest-copy.md.
func Fill(shard store.Shard, salvage, other Batches, put func([]byte) error) error {
	lost, used := map[string]*actor.State{}, roaring64.New()
	header, err := readStates(shard, salvage, put, func(did string, s *actor.State) {
		if used.Add(s.Copy); s.Copy == 0 && s.Tracked && !s.Removed() {
			lost[did] = s
		}
	})
	if err != nil || len(lost) == 0 {
		return err
	}
	found := map[string]*actor.State{}
	then, err := readStates(shard, other, func([]byte) error { return nil }, func(did string, s *actor.State) {
		if now := lost[did]; now != nil && now.ID != s.ID && s.Loaded() && !s.Removed() && s.Copy <= header.LastID && used.CheckedAdd(s.Copy) {
			found[did] = s
		}
	})
	if err != nil || then.Scope != header.Scope || then.FilterChange.Order != header.FilterChange.Order {
		return nil //nolint:nilerr // The salvage must not fail with the other backup.
	}
	out, copies := &writer{put: put, Writes: shard.NewWrites()}, roaring64.New()
	for _, did := range slices.Sorted(maps.Keys(found)) {
		now, r := lost[did], &actor.Repo{DID: did, State: *found[did]}
		r.ID, r.Inbox, r.InboxBytes = now.ID, 0, 0
		r.Hide(now.Hidden)
		r.ListingUnreliable()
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

// readStates passes the batches on, and returns the last header.
func readStates(shard store.Shard, batches Batches, put func([]byte) error, fn func(string, *actor.State)) (header store.Header, _ error) {
	err := batches(func(batch []byte) (failure error) {
		if h, found := shard.HeaderIn(batch); found {
			header = h
		}
		err := kv.EachRow(batch, func(row kv.Row) {
			if tag, did := splitKey(row.Key); tag == kv.TagState && failure == nil {
				s := new(actor.State)
				if failure = store.DecodeState(slices.Clone(row.Value), s); failure == nil {
					fn(string(did), s)
				}
			}
		})
		return cmp.Or(err, failure, put(batch))
	})
	return header, err
}
