package labels

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/store"
)

// The kinds of a shard's rows. They share one tag, so a salvage that loses any loses the places too.
const (
	kindLabel   = 'l' // Label.Key -> kept
	kindChange  = 'c' // position -> Label.Key, for each kept label
	kindHead    = 'h' // -> the last position
	kindPlace   = 'p' // labeler -> Place
	kindDropped = 'd' // the DID of an erased account whose labels were dropped
)

// Run is one reading of a labeler's stream from its start, which may take many connections.
type Run struct {
	// Source is the labeler's key and host.
	Source string
	ID     uint64
}

// Place says how much of a labeler's stream a shard has.
type Place struct {
	Run Run
	Seq int64
	// HeardAt is when the shard last had all that the labeler had sent, in Unix seconds, or 0 if it never has.
	HeardAt int64
}

// Received is a label with the sequence number of its frame, which orders those of one time.
type Received struct {
	Label Label
	Seq   int64
}

func (r Received) compare(other Received) int {
	return cmp.Or(r.Label.Created().Compare(other.Label.Created()), cmp.Compare(r.Seq, other.Seq))
}

type kept struct {
	Received
	Position uint64
}

// Batch is all of a shard's labels from after one sequence number up to a place.
type Batch struct {
	Labeler string
	After   int64
	Place   Place
	Labels  []Received
	// ToAll is set every few seconds, when all shards get a batch.
	ToAll bool
}

// Parts splits a batch into those that one write each can hold. Only the last moves the shard's place on.
func (b Batch) Parts() (parts []Batch) {
	part := b
	part.Place = Place{Run: b.Place.Run, Seq: b.After}
	from, size := 0, 0
	for i, r := range b.Labels {
		if size >= batchBytes {
			part.Labels = b.Labels[from:i]
			parts, from, size = append(parts, part), i, 0
		}
		size += r.Label.size()
	}
	b.Labels = b.Labels[from:]
	return append(parts, b)
}

func get[T any](v store.View, k []byte) (row T, err error) {
	_, err = v.Get(k, func(value []byte) error { return decode(value, &row) })
	return row, err
}

func decode(value []byte, row any) error {
	if err := cbor.Unmarshal(value, row); err != nil {
		return fmt.Errorf("%w: a row of labels: %w", store.ErrCorrupt, err)
	}
	return nil
}

// PlaceOf returns a shard's place in a labeler's stream.
func PlaceOf(v store.View, labeler string) (Place, error) {
	return get[Place](v, v.Shard.LabelKey(kindPlace).Str(labeler))
}

func isErased(v store.View, did string) (bool, error) {
	return v.IsExcluded(store.Excluded{In: store.Erased, Name: did})
}

// Apply writes a batch, unless the shard lacks something from before it. v must show all earlier writes of labels.
func Apply(v store.View, w *store.Writes, b Batch, now time.Time) (follows bool, _ error) {
	if b.ToAll {
		if lacks, err := startOverForUnerased(v, w); lacks || err != nil {
			return false, err
		}
	}
	place, err := PlaceOf(v, b.Labeler)
	if err != nil || b.After != 0 && (place.Run != b.Place.Run || place.Seq < b.After) {
		return false, err
	}
	b.Place.HeardAt = cmp.Or(b.Place.HeardAt, place.HeardAt)
	w.Set(v.Shard.LabelKey(kindPlace).Str(b.Labeler), encode(b.Place))

	newest := map[string]Received{}
	for _, r := range b.Labels {
		if other, ok := newest[r.Label.Key()]; !ok || r.compare(other) >= 0 {
			newest[r.Label.Key()] = r
		}
	}
	head, err := get[uint64](v, v.Shard.LabelKey(kindHead))
	if err != nil || len(newest) == 0 {
		return true, err
	}
	// Positions follow the clock, so that a restored shard does not give out those that it has lost.
	head = max(head, uint64(max(now.UnixMicro(), 0)))
	for _, key := range slices.Sorted(maps.Keys(newest)) {
		head++
		if err := put(v, w, kept{newest[key], head}); err != nil {
			return false, err
		}
	}
	w.Set(v.Shard.LabelKey(kindHead), encode(head))
	return true, nil
}

func put(v store.View, w *store.Writes, row kept) error {
	if erased, err := isErased(v, row.Label.account()); erased || err != nil {
		w.Set(v.Shard.LabelKey(kindDropped).Str(row.Label.account()), nil)
		return err
	}
	k := v.Shard.LabelKey(kindLabel).Str(row.Label.Key())
	old, err := get[kept](v, k)
	if err != nil {
		return err
	} else if old.Position != 0 {
		// The same label comes with another signature once the labeler has changed its key.
		if order := row.compare(old.Received); order < 0 || order == 0 && slices.Equal(row.Label.Sig, old.Label.Sig) {
			return nil
		}
		w.Delete(v.Shard.LabelKey(kindChange).U64(old.Position))
	}
	w.Set(k, encode(row))
	w.Set(v.Shard.LabelKey(kindChange).U64(row.Position), []byte(row.Label.Key()))
	return nil
}

// Erase deletes the labels of an account and of its records.
func Erase(v store.View, w *store.Writes, did string) error {
	for _, start := range []string{Exactly(did), Exactly("at://" + did), "at://" + did + "/"} {
		found := false
		err := v.ScanValues(v.Shard.LabelKey(kindLabel).Str(start), nil, func(_, value []byte) error {
			var row kept
			err := decode(value, &row)
			w.Delete(v.Shard.LabelKey(kindLabel).Str(row.Label.Key()))
			w.Delete(v.Shard.LabelKey(kindChange).U64(row.Position))
			found = true
			return cmp.Or(err, store.StopUnless(w.Len() < ErasedAtOnce))
		})
		if found {
			w.Set(v.Shard.LabelKey(kindDropped).Str(did), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ErasedAtOnce is about how many bytes [Erase] lets w have. If it has so many, commit it and call again.
const ErasedAtOnce = 256 << 10

// startOverForUnerased forgets the shard's places if an account whose labels were dropped is no longer erased.
func startOverForUnerased(v store.View, w *store.Writes) (found bool, _ error) {
	err := v.ScanValues(v.Shard.LabelKey(kindDropped), nil, func(did, _ []byte) error {
		erased, err := isErased(v, string(did))
		if !erased {
			w.Delete(v.Shard.LabelKey(kindDropped).Str(string(did)))
			found = true
		}
		return cmp.Or(err, store.StopUnless(w.Len() < ErasedAtOnce))
	})
	if places := v.Shard.LabelKey(kindPlace); found {
		w.DeleteRange(places, places.End())
	}
	return found, err
}
