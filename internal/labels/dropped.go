package labels

import (
	"cmp"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
)

// ErasedAtOnce is about how many bytes [Erase] lets w have. If it has so many, commit it and call again.
const ErasedAtOnce = 256 << 10

// dropped names the labelers of which an account has lost labels by its erasure. It is true for those whose history is being
// read again since the erasure ended. Formats before 6 left its row empty, which stands for all labelers.
type dropped map[string]bool

func isErased(v store.View, did string) (bool, error) {
	return v.IsExcluded(store.Excluded{In: store.Erased, Name: did})
}

func decodeDropped(v store.View, value []byte) (dropped, error) {
	d := dropped{}
	if len(value) > 0 {
		return d, decode(value, &d)
	}
	return d, v.ScanValues(v.Shard.LabelKey(kindPlace), nil, func(labeler, _ []byte) error {
		d[string(labeler)] = false
		return nil
	})
}

func noteDropped(v store.View, w *store.Writes, did string, labelers []string) error {
	k, d := v.Shard.LabelKey(kindDropped).Str(did), dropped{}
	_, err := v.Get(k, func(value []byte) (err error) {
		d, err = decodeDropped(v, value)
		return err
	})
	for _, labeler := range labelers {
		d[labeler] = false
	}
	w.Set(k, encode(d))
	return err
}

func listedKey(v store.View, did, labeler string) []byte {
	return v.Shard.LabelKey(kindListed).Str(did + " " + labeler)
}

// Erase deletes the labels of an account and of its records.
func Erase(v store.View, w *store.Writes, did string) error {
	var labelers []string
	for _, start := range []string{Exactly(did), Exactly("at://" + did), "at://" + did + "/"} {
		err := v.ScanValues(v.Shard.LabelKey(kindLabel).Str(start), nil, func(rest, value []byte) error {
			var row kept
			err := decode(value, &row)
			w.Delete(v.Shard.LabelKey(kindLabel).Str(start + string(rest)))
			w.Delete(v.Shard.LabelKey(kindChange).U64(row.Position))
			if row.Seq == 0 {
				w.Set(listedKey(v, did, row.Label.Src), nil)
			}
			if !slices.Contains(labelers, row.Label.Src) {
				labelers = append(labelers, row.Label.Src)
			}
			return cmp.Or(err, store.StopUnless(w.Len() < ErasedAtOnce))
		})
		if err != nil {
			return err
		}
	}
	if labelers == nil {
		return nil
	}
	return noteDropped(v, w, did, labelers)
}

// eachUnerased visits the accounts that have lost labels and are no longer erased, while w has room.
func eachUnerased(v store.View, w *store.Writes, visit func(did string, value []byte) error) error {
	return v.ScanValues(v.Shard.LabelKey(kindDropped), nil, func(did, value []byte) error {
		if erased, err := isErased(v, string(did)); erased || err != nil {
			return err
		}
		return cmp.Or(visit(string(did), value), store.StopUnless(w.Len() < ErasedAtOnce))
	})
}

// regainDropped has a labeler's history read again if such an account has lost labels of it, and notes when that is done.
// The batch must follow the place. Other accounts' labels, and other labelers', are served meanwhile.
func regainDropped(v store.View, w *store.Writes, b Batch, place Place) (startsOver bool, _ error) {
	cut := place.Cut
	err := eachUnerased(v, w, func(did string, value []byte) error {
		d, err := decodeDropped(v, value)
		switch rereading, lost := d[b.Labeler]; {
		case err != nil || !lost || rereading && b.Place.HeardAt == 0:
			return err
		case rereading:
			delete(d, b.Labeler)
			w.Delete(listedKey(v, did, b.Labeler))
		default:
			listed, err := v.Get(listedKey(v, did, b.Labeler), func([]byte) error { return nil })
			if err != nil {
				return err
			}
			d[b.Labeler], startsOver, cut = true, true, cut || listed
		}
		if k := v.Shard.LabelKey(kindDropped).Str(did); len(d) == 0 {
			w.Delete(k)
		} else {
			w.Set(k, encode(d))
		}
		return nil
	})
	if startsOver {
		w.Set(v.Shard.LabelKey(kindPlace).Str(b.Labeler), encode(Place{HeardAt: place.HeardAt, Cut: cut, ListedAt: place.ListedAt, Unverified: place.Unverified, Newest: b.Place.Newest}))
	}
	return startsOver, err
}

// checkNotDropped fails a query that could meet labels which an account has yet to regain.
func checkNotDropped(v store.View, q Query) error {
	check := func(did, value []byte) error {
		if erased, err := isErased(v, string(did)); erased || err != nil {
			return err
		}
		d, err := decodeDropped(v, value)
		for _, labeler := range q.Labelers {
			if _, lost := d[labeler]; lost {
				return loading(labeler)
			}
		}
		return err
	}
	for _, start := range q.Starts {
		did, one := AccountOf(start)
		if !one {
			return v.ScanValues(v.Shard.LabelKey(kindDropped), nil, check)
		} else if _, err := v.Get(v.Shard.LabelKey(kindDropped).Str(did), func(value []byte) error { return check([]byte(did), value) }); err != nil {
			return err
		}
	}
	return nil
}
