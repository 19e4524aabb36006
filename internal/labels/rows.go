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
	kindDropped = 'd' // DID -> dropped
	kindListed  = 'q' // DID and labeler -> nothing, if some of those came only from queryLabels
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
	// Mark tells the frame at Seq from another with that number.
	Mark uint64 `cbor:",omitempty"`
	// Cut says that the stream lacks labels from before Seq, and the listing has yet to bring them.
	Cut bool `cbor:",omitempty"`
	// ListedAt is when the last whole pass over the labeler's listing began, in Unix seconds. It is 0 before version.Seventh, like the next.
	ListedAt int64 `cbor:",omitempty"`
	// Unverified is the ID of a run that has met a label which the shard lacks and cannot verify, until a later run is whole.
	Unverified uint64 `cbor:",omitempty"`
	// Newest is a frame up to which every shard has been given the stream's end, whatever the run. It too is from version.Seventh.
	Newest int64 `cbor:",omitempty"`
}

// Received is a label with the sequence number of its frame, which orders those of one time. It is 0 for one from queryLabels.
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
	// Unverified are labels that a former key may have signed. None is stored.
	Unverified []Received `cbor:",omitempty"`
}

// Parts splits a batch into those that one write each can hold. Only the last moves the shard's place on.
func (b Batch) Parts() (parts []Batch) {
	part := b
	part.Place, part.Unverified = Place{Run: b.Place.Run, Seq: b.After, Newest: b.Place.Newest}, nil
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

// Apply writes a batch, unless the shard lacks something from before it. v must show all earlier writes of labels.
func Apply(v store.View, w *store.Writes, b Batch, now time.Time) (follows bool, _ error) {
	place, err := PlaceOf(v, b.Labeler)
	if err != nil || b.After != 0 && (place.Run != b.Place.Run || place.Seq < b.After) {
		return false, err
	}
	if place.Cut && place.Run == (Run{}) && !b.Place.Cut { // The follower has yet to hear that an unerased account needs the listing.
		return false, nil
	} else if b.ToAll {
		if startsOver, err := regainDropped(v, w, b, place); startsOver || err != nil {
			return false, err
		}
	}
	if b.Place.Run == place.Run && b.Place.Mark == 0 && place.Mark != 0 { // It is a part, which leaves the place as it is.
		b.Place = place
		b.Place.HeardAt = 0
	}
	if b.Place.Unverified, err = unverifiedAfter(v, b, place); err != nil {
		return false, err
	}
	b.Place.HeardAt, b.Place.ListedAt = cmp.Or(b.Place.HeardAt, place.HeardAt), max(b.Place.ListedAt, place.ListedAt)
	w.Set(v.Shard.LabelKey(kindPlace).Str(b.Labeler), encode(b.Place))
	return true, putAll(v, w, b, now)
}

// unverifiedAfter returns the [Place.Unverified] that a batch leaves.
func unverifiedAfter(v store.View, b Batch, was Place) (uint64, error) {
	run := b.Place.Run.ID | 1
	for _, r := range b.Unverified {
		erased, err := isErased(v, r.Label.account())
		held, failure := get[kept](v, v.Shard.LabelKey(kindLabel).Str(r.Label.Key()))
		if err = cmp.Or(err, failure); err != nil || !erased && (held.Position == 0 || held.Label.Created().Before(r.Label.Created())) {
			return run, err
		}
	}
	if was.Unverified != run && b.Place.HeardAt != 0 {
		return 0, nil
	}
	return was.Unverified, nil
}

func putAll(v store.View, w *store.Writes, b Batch, now time.Time) error {
	newest, moved := map[string]Received{}, map[string]kept{}
	for _, r := range b.Labels {
		if other, ok := newest[r.Label.Key()]; !ok || r.compare(other) >= 0 {
			newest[r.Label.Key()] = r
		}
	}
	last, err := get[uint64](v, v.Shard.LabelKey(kindHead))
	if err != nil || len(newest) == 0 {
		return err
	}
	// Positions follow the clock, so that a restored shard seldom gives out those that it has lost. Cursors without an era rely on that.
	last = max(last, uint64(max(now.UnixMicro(), 0)))
	for _, key := range slices.Sorted(maps.Keys(newest)) {
		last++
		l := newest[key].Label
		erased, err := isErased(v, l.account())
		if erased {
			err = noteDropped(v, w, l.account(), []string{b.Labeler})
		} else if err == nil {
			err = moveBare(v, w, l.BareKey(), moved)
		}
		if !erased && err == nil {
			err = put(v, w, key, kept{newest[key], last}, moved)
		}
		if err != nil {
			return err
		}
	}
	w.Set(v.Shard.LabelKey(kindHead), encode(last))
	return nil
}

// put stores a label unless a newer one is there. moved has the rows that w has given another key.
func put(v store.View, w *store.Writes, key string, row kept, moved map[string]kept) (err error) {
	k := v.Shard.LabelKey(kindLabel).Str(key)
	old, known := moved[key]
	if !known {
		old, err = get[kept](v, k)
	}
	if err != nil {
		return err
	} else if old.Position != 0 {
		// The same label comes in the stream with another signature once the labeler has changed its key.
		if order := row.compare(old.Received); order < 0 || order == 0 && (row.Seq == 0 || slices.Equal(row.Label.Sig, old.Label.Sig)) {
			return nil
		}
		w.Delete(v.Shard.LabelKey(kindChange).U64(old.Position))
	}
	write(w, key, row)
	return nil
}

func write(w *store.Writes, key string, row kept) {
	w.Set(w.Shard.LabelKey(kindLabel).Str(key), encode(row))
	w.Set(w.Shard.LabelKey(kindChange).U64(row.Position), []byte(key))
}

// moveBare gives a row that lies under a bare key its own. That precedes any write beside it, so rows are always in the order of [Label.Key].
func moveBare(v store.View, w *store.Writes, bare string, moved map[string]kept) error {
	k := v.Shard.LabelKey(kindLabel).Str(bare)
	row, err := get[kept](v, k)
	if _, done := moved[bare]; err == nil && !done && row.Label.Version() != "" {
		w.Delete(k)
		write(w, row.Label.Key(), row)
		moved[bare], moved[row.Label.Key()] = kept{}, row
	}
	return err
}
