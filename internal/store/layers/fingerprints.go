package layers

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A run of fingerprints ends after so many rows have been read, or bytes of them.
const runRows, runBytes = 4096, 1 << 20

// Fingerprint stands for an app row.
type Fingerprint struct {
	_     struct{} `cbor:",toarray"`
	Key   []byte
	Value uint64 // never 0
}

// Fingerprints describes a run of all apps' rows, up to a key unless that is nil. next is where it has stopped short, if it has.
// Replicas agree in them however they have merged, since they leave out all that a merge may drop by a date. v must be a snapshot.
func Fingerprints(v store.View, from, to []byte, date time.Time) (run []Fingerprint, next []byte, err error) {
	served, read := map[uint32]bool{}, extent{}
	isServed := func(repo uint32) (is bool, err error) {
		is, known := served[repo]
		if !known {
			_, is, err = v.Owner(repo)
			served[repo] = is
		}
		return is, err
	}
	err = eachLasting(v, kv.Span{Lo: from, Hi: to}, (*layerList).all, leastAhead, date, isServed, func(row *kv.Row, value []byte, lasts bool) bool {
		if read.fills(1) {
			next = bytes.Clone(row.Key)
		} else if read.add(row); lasts {
			run = append(run, Fingerprint{Key: bytes.Clone(row.Key), Value: xxhash.Sum64(value) | 1})
		}
		return next == nil
	})
	return run, next, err
}

// extent is how much has been read.
type extent struct{ rows, bytes int }

func (e *extent) add(row *kv.Row) { e.rows, e.bytes = e.rows+1, e.bytes+len(row.Key)+len(row.Value) }

func (e *extent) fills(runs int) bool { return e.rows >= runs*runRows || e.bytes >= runs*runBytes }

// Digest stands for the fingerprints from the end of the one before, up to To. That is nil at the end of all rows.
type Digest struct {
	_   struct{} `cbor:",toarray"`
	To  []byte
	Sum uint64
}

// Digests describes the next runs at far less cost for a row than Fingerprints: it opens the layers once, reads
// all the shard's owners at once, and keeps no row. So there should be hundreds of them.
// With closedOnly they are of the layers published so far, whose number it returns, so later commits do not show in a comparison.
// If that number is 0, they are of all layers.
func Digests(v store.View, from []byte, runs int, closedOnly bool, date time.Time) (all []Digest, published uint64, err error) {
	closed := func(list *layerList) []Layer {
		if closedOnly {
			published = list.published
		}
		return list.upTo(published)
	}
	var sum uint64
	var read extent
	err = eachDigested(v, kv.Span{Lo: from}, closed, date, func(row *kv.Row, hash uint64) bool {
		if read.fills(1) {
			all, sum, read = append(all, Digest{To: bytes.Clone(row.Key), Sum: sum}), 0, extent{}
		}
		read.add(row)
		sum += hash
		return len(all) < runs
	})
	if len(all) < runs {
		all = append(all, Digest{Sum: sum})
	}
	return all, published, err
}

// Differing returns the places of another replica's digests that do not fit this one's rows.
// If it has far more rows there, it gives up on the rest, and counts those in.
// Runs may also differ because it has merged a later layer with those that were published.
func Differing(v store.View, from []byte, theirs []Digest, published uint64, date time.Time) (places []int, err error) {
	if len(theirs) == 0 {
		return nil, nil
	}
	earlier := func(list *layerList) []Layer { return list.upTo(published) }
	sums, at := make([]uint64, len(theirs)), 0
	var read extent
	err = eachDigested(v, kv.Span{Lo: from, Hi: theirs[len(theirs)-1].To}, earlier, date, func(row *kv.Row, hash uint64) bool {
		for at < len(theirs)-1 && bytes.Compare(row.Key, theirs[at].To) >= 0 {
			at++
		}
		read.add(row)
		sums[at] += hash
		return !read.fills(2 * len(theirs))
	})
	for i, sum := range sums {
		if sum != theirs[i].Sum || i >= at && read.fills(2*len(theirs)) {
			places = append(places, i)
		}
	}
	return places, err
}

// eachDigested gives each row's hash, or 0 if it has no fingerprint.
func eachDigested(v store.View, span kv.Span, in func(*layerList) []Layer, date time.Time, fn func(row *kv.Row, hash uint64) bool) error {
	var served *roaring.Bitmap // A stretch of counters needs none.
	isServed := func(repo uint32) (_ bool, err error) {
		if served == nil {
			served = roaring.New()
			err = v.ServedRepos(served.Add)
		}
		return served.Contains(repo), err
	}
	return eachLasting(v, span, in, mostAhead/16, date, isServed, func(row *kv.Row, value []byte, lasts bool) bool {
		var hash uint64
		if lasts {
			hash = xxhash.Sum64(row.Key) * (xxhash.Sum64(value) | 1)
		}
		return fn(row, hash)
	})
}

func (list *layerList) all() []Layer { return append(slices.Clip(list.closed), list.openLayer()) }

// upTo returns the layers that there were when so many had been published, as far as merges allow, or all for 0.
func (list *layerList) upTo(published uint64) []Layer {
	if published == 0 {
		return list.all()
	} else if i := slices.IndexFunc(list.closed, func(l Layer) bool { return l.last == published }); i >= 0 {
		return list.closed[:i+1]
	}
	return list.closed
}

// eachLasting visits the rows of all apps in some layers, and says of each whether it outlasts every merge up to a date, and with what value.
func eachLasting(v store.View, span kv.Span, in func(*layerList) []Layer, ahead int, date time.Time, isServed func(repo uint32) (bool, error), fn func(row *kv.Row, value []byte, lasts bool) bool) error {
	apps, err := v.Apps()
	if err != nil {
		return err
	}
	r, err := OpenAppRows(v)
	if err != nil {
		return err
	}
	layers := in(&r.list)
	if len(layers) == 0 {
		return r.Close()
	}
	var kept []uint32
	for _, a := range apps {
		if !a.Lapsed {
			kept = append(kept, a.ID)
		}
	}
	minute, number := minuteOf(date), make([]byte, 0, binary.MaxVarintLen64)
	for row := r.merged(layers, span, ahead); row.next(); {
		value, lasts := row.Value, !row.Deleted && slices.Contains(kept, appOf(row.Key))
		if lasts && appKind(row.Key) == kindCounter {
			sum := codec.Varint(value)
			value, lasts = binary.AppendVarint(number, sum), sum != 0 && !lapsed(row.Key, minute)
		} else if lasts {
			if lasts, err = isServed(repoOf(row.Key)); err != nil {
				r.fail(err)
			}
		}
		if !fn(&row.Row, value, lasts) {
			break
		}
	}
	return r.Close()
}
