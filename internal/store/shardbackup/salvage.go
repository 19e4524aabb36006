package shardbackup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// A salvage copies a replica whose only damage is in packs as any backup does. Of another it makes a sound shard that knows less:
//
//   - The rows that index repos are derived anew from the states, so damage there loses nothing.
//   - A repo whose state is lost begins again, with the operator's orders about it.
//   - The apps' rows are kept only if all are readable and no state is lost, since a counter sums over all repos.
//     Without them the next leader builds each app anew.
//   - The same goes for the change log, without which every consumer has lapsed.
//   - The rows under any other tag are kept if all are readable. The shard must be able to do without them.
//
// Its rows are not in order, so it cannot be a base.
var (
	unsavedTags  = []byte{kv.TagBackupNote, kv.TagBackup, kv.TagFolded, kv.TagDropped, kv.TagAside}
	derivedTags  = []byte{kv.TagTally, kv.TagIdentity, kv.TagHostRepo, kv.TagOwner, kv.TagTimer, kv.TagTroubled, kv.TagWanted, kv.TagExclusion}
	repoTags     = []byte{kv.TagState, kv.TagPack, kv.TagRow, kv.TagInbox, kv.TagLoad}
	layerTags    = []byte{kv.TagApp, kv.TagLayers, kv.TagOpened, kv.TagStage, kv.TagMerged}
	appTags      = slices.Concat(layerTags, []byte{kv.TagAppInfo, kv.TagRetired, kv.TagSeal, kv.TagIntent, kv.TagLog, kv.TagOldPublished, kv.TagOldStage})
	logTags      = []byte{kv.TagFork, kv.TagChange, kv.TagErasure, kv.TagChangeRun}
	consumerTags = []byte{kv.TagConsumer, kv.TagAck, kv.TagMark}
)

// LosesApps reports whether a salvage must do without the apps' rows.
func (s *Survey) LosesApps() bool { return s.losesBoth() || s.lacks(appTags...) }

// LosesLog reports whether it must do without the change log.
func (s *Survey) LosesLog() bool {
	return s.losesBoth() || s.lacks(logTags...) || s.lacks(consumerTags...)
}

// losesBoth covers the runs, which the two logs share.
func (s *Survey) losesBoth() bool {
	return len(s.Holes) > 0 || s.lacks(kv.TagRun, kv.TagChangeRun, kv.TagAside)
}

// LosesExclusions reports whether an order about an account may be in no readable row.
func (s *Survey) LosesExclusions() bool {
	return len(s.Holes) > 0 && s.lacks(kv.TagExclusion) || s.lacks(kv.TagOrder)
}

// LosesLabels reports whether a salvage must do without the labels.
func (s *Survey) LosesLabels() bool { return s.Headless || s.lacks(kv.TagLabels) }

// Salvage is a plan to save what a survey has found readable. Any other damage fails it.
type Salvage struct {
	Survey // with its Common filled from other shards
	Now    time.Time
}

// Write is [Backup.Write] for a snapshot of the replica that was surveyed.
func (s *Salvage) Write(ctx context.Context, v store.View, scan ScanFunc, put func([]byte) error) error {
	v.Reader = unfiltered{v.Reader}
	b := blankBackup(v, nil)
	b.unreadable.AddMany(slices.Collect(maps.Keys(s.Copies)))
	if len(s.Tags)+len(s.Holes) == 0 {
		if err := b.plan(); err != nil {
			return err
		}
		return b.Write(scan, put)
	}
	w := &salvager{Salvage: s, b: b, v: v, out: &writer{scan: scan, put: put, Writes: v.Shard.NewWrites()}}
	if !s.LosesApps() {
		w.out.Fail(b.planLayers())
	}
	w.out.Fail(b.encodeNote())
	w.out.Put(v.Shard.Key(kv.TagBackupNote), b.noteRow)
	w.beginHeader()
	w.writeRepos(ctx)
	w.writeOtherRows()
	w.out.PutHeader(&w.header)
	b.writeLargeRows(w.out)
	return w.out.err
}

// WriteEmpty is Write for [NothingLeft].
func (s *Salvage) WriteEmpty(shard store.Shard, put func([]byte) error) error {
	db, err := pebbledb.Open(pebbledb.Options{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	noRows := func(_, _ []byte, _ func([]byte) error) error { return nil }
	return errors.Join(s.Write(context.Background(), store.View{Shard: shard, Reader: db}, noRows, put), db.Close())
}

type salvager struct {
	*Salvage
	b      *Backup
	v      store.View
	out    *writer
	header store.Header
}

// beginHeader leaves the counts of repos to putState.
func (w *salvager) beginHeader() {
	h, now := &w.header, uint64(w.Now.UnixMicro())
	if !w.Headless {
		var err error
		*h, err = w.v.Header()
		w.out.Fail(err)
	} else if from := w.Header; from != nil {
		h.Format, h.Scope, h.Collections, h.FilterChange.Order = from.Format, from.Scope, from.Collections, from.FilterChange.Order
		h.Changes.Lineage = from.Changes.Lineage
		h.Directory, h.DirectoryRead = from.Directory, from.DirectoryRead // Its own lookups cost less than the whole export again.
	}
	h.Repos, h.Records, h.Unkept, h.Refused, h.UnsupportedKeys, h.FilterChange.Lacking = store.Tallies{}, 0, 0, 0, 0, 0
	h.Owed = store.Owed{Counted: true}
	if log := &h.Changes; w.LosesLog() && (log.Head != 0 || w.Headless) { // A shard of format 1 has no log yet.
		log.Head = max(log.Head+1, now)
		log.Start, log.Trimmed = log.Head, log.Bytes
	}
	if len(w.Holes) > 0 {
		h.LastID++
		h.SweepOwed = h.LastID
		h.Changes.Named = 1 // That of an empty shard: a consumer may hold repos that this one cannot name, and so cannot replace.
	}
}

func (w *salvager) writeRepos(ctx context.Context) {
	from := ""
	for _, hole := range w.Holes {
		if hole.After != "" {
			w.keepRange(ctx, from, hole.After)
		}
		from = hole.Before
	}
	if from != "" || len(w.Holes) == 0 {
		w.keepRange(ctx, from, "")
	}
	forgotten, err := forgottenRepos(w.v, &w.Survey)
	w.out.Fail(err)
	for _, did := range slices.Sorted(maps.Keys(forgotten)) {
		w.beginAgain(did, forgotten[did])
	}
}

// keepRange takes no step past the last DID, since that would read the damage.
func (w *salvager) keepRange(ctx context.Context, first, last string) {
	w.out.Fail(w.v.ScanValues(w.v.Shard.Key(kv.TagState), []byte(first), func(did, value []byte) error {
		r := &actor.Repo{DID: string(did)}
		w.out.Fail(store.DecodeState(value, &r.State))
		w.keep(ctx, r)
		return cmp.Or(w.out.err, ctx.Err(), store.StopUnless(r.DID != last))
	}))
}

// keep writes a repo whose state can be read, all but its packs.
func (w *salvager) keep(ctx context.Context, r *actor.Repo) {
	s := w.v.Shard
	if r.Copy != 0 {
		w.b.note.copies.Add(r.Copy)
		if !w.copyAll(ctx, s.Key(kv.TagRow).U64(r.Copy), w.Copies[r.Copy] != "") {
			r.FoundDamaged("a salvage could not read its latest records") // Its packs alone would give older ones.
		}
	}
	if r.Inbox > 0 && !w.copyAll(ctx, s.Key(kv.TagInbox).U32(r.ID), w.lacks(kv.TagInbox)) {
		r.Inbox, r.InboxBytes = 0, 0 // The sweep after the restore finds it behind.
	}
	if number := r.InLog.Load; number != 0 {
		k := s.Key(kv.TagLoad).U32(number)
		if _, err := w.v.Get(k, func(value []byte) error { w.out.Put(k, value); return nil }); store.IsDamage(err) {
			w.out.PutLoad(store.Load{Number: number, DID: r.DID, Returned: true})
		} else {
			w.out.Fail(err)
		}
	}
	w.putState(r)
}

// copyAll writes the rows under a prefix. If they may be damaged and are, it writes none, and returns false.
func (w *salvager) copyAll(ctx context.Context, prefix kv.Key, mayBeDamaged bool) bool {
	if mayBeDamaged && store.IsDamage(readAll(w.v, ctx, prefix)) {
		return false
	}
	w.out.Fail(w.v.ScanValues(prefix, nil, func(rest, value []byte) error {
		w.out.Put(slices.Concat(prefix, rest), value)
		return errors.Join(w.out.err, ctx.Err())
	}))
	return true
}

// beginAgain writes a repo as if the mirror had only had the operator's orders about it. It may have been inactive, so its status is checked.
func (w *salvager) beginAgain(did string, lists []store.Exclusion) {
	r := &actor.Repo{State: store.NewState(), DID: did}
	w.header.LastRepo++
	r.ID = w.header.LastRepo
	switch {
	case slices.Contains(lists, store.Erased):
		r.Erase()
	case slices.Contains(lists, store.Untracked):
		r.Untrack()
	default:
		r.Track(actor.World{Now: max(w.header.Clock, actor.At(w.Now)), Chosen: w.header.Scope == store.ChosenRepos})
		r.Check = true
	}
	r.Hide(slices.Contains(lists, store.Hidden))
	w.putState(r)
}

// putState writes a state with all that is derived from it.
func (w *salvager) putState(r *actor.Repo) {
	none := store.NewState()
	w.out.PutState(r.DID, &none, &r.State)
	w.out.flushIfFull()
	w.header.Count(&none, &r.State)
}

func (w *salvager) writeOtherRows() {
	s := w.v.Shard
	skipped := slices.Concat(w.Tags, unsavedTags, derivedTags, repoTags, layerTags, []byte{kv.TagHeader, kv.TagRun, kv.TagOrder})
	if w.LosesApps() {
		skipped = append(skipped, appTags...)
	} else {
		w.b.layers.WriteList(w.out.Writes)
	}
	if w.LosesLog() {
		skipped = append(skipped, logTags...)
	}
	if w.Headless || w.lacks(consumerTags...) {
		skipped = append(skipped, consumerTags...)
		w.writeLapsedConsumers()
	}
	for tag := byte(kv.TagBackupNote); tag < math.MaxUint8 && !w.Headless; tag++ {
		if !slices.Contains(skipped, tag) {
			w.out.Each(s.Key(tag), s.Key(tag).End(), w.out.Put)
		}
	}
	placed := s.Key(kv.TagOrder) // Each stands by itself.
	_, err := scanAround(w.v, placed, func(rest, value []byte) error { w.out.Put(slices.Concat(placed, rest), value); return w.out.err })
	if w.out.Fail(err); !w.losesBoth() {
		w.writeRuns()
	}
	if w.HiddenHosts != nil {
		for _, host := range *w.HiddenHosts {
			w.out.Put(s.ExcludedKey(store.Excluded{In: store.HiddenHost, Name: host}), nil)
			w.out.Put(s.ExcludedKey(store.Excluded{In: store.UnsettledHost, Name: host}), nil)
		}
	}
	if unsettled := s.ExcludedKey(store.Excluded{In: store.UnsettledHost}); !w.lacks(kv.TagExclusion) {
		w.out.Each(unsettled, unsettled.End(), w.out.Put)
	}
}

// writeRuns keeps those of the logs that are kept.
func (w *salvager) writeRuns() {
	ofChanges, runs := roaring64.New(), w.v.Shard.Key(kv.TagRun)
	w.out.Fail(w.v.ScanValues(w.v.Shard.Key(kv.TagChangeRun), nil, func(_, run []byte) error {
		ofChanges.Add(binary.BigEndian.Uint64(run))
		return nil
	}))
	add, err := w.v.WithoutAsideRuns(w.out.Put)
	w.out.Fail(err)
	w.out.Each(runs, runs.End(), func(k, value []byte) {
		if isChange := ofChanges.Contains(binary.BigEndian.Uint64(k[len(runs):])); isChange && !w.LosesLog() || !isChange && !w.LosesApps() {
			add(k, value)
		}
	})
}

// writeLapsedConsumers gives them no acks. A shard that did not know a consumer would let it begin anew, on top of what it holds.
func (w *salvager) writeLapsedConsumers() {
	if w.Consumers == nil {
		return
	}
	for _, c := range *w.Consumers {
		log := &w.header.Changes
		log.LastConsumer++
		c.ID, c.Own, c.Marked = log.LastConsumer, nil, false
		w.out.PutConsumer(c)
		w.out.flushIfFull()
	}
}
