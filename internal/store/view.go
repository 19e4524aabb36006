package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// View reads one shard. Over a Pebble snapshot it is consistent as a whole;
// over the database, only for rows that the caller knows nobody is changing.
type View struct {
	Shard  Shard
	Reader pebble.Reader
}

// get passes k's value to fn, if there is one. The value is valid during the call.
func (v View) get(k []byte, fn func(value []byte) error) (found bool, err error) {
	value, closer, err := v.Reader.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if len(value) > 0 {
		defer closer.Close()
	} else if err := closer.Close(); err != nil {
		return false, err // Pebble gives a value that it could not read from its blob file as empty, and says so only here.
	}
	return true, fn(value)
}

// copyOf returns k's value, or nil if it has none.
func (v View) copyOf(k []byte) (value []byte, err error) {
	_, err = v.get(k, func(b []byte) error {
		value = append([]byte{}, b...)
		return nil
	})
	return value, err
}

// errStop ends a scan early without an error.
var errStop = errors.New("stop")

// scan visits the keys that start with prefix, from prefix+from on. fn gets the
// rest of each key, and the iterator for the value.
func (v View) scan(prefix key, from []byte, fn func(rest []byte, it *pebble.Iterator) error) error {
	return v.scanBelow(prefix, from, prefix.end(), fn)
}

// scanBelow is scan for the keys before end. Unlike stopping there, it steps over none of the deletions that follow.
func (v View) scanBelow(prefix key, from, end []byte, fn func(rest []byte, it *pebble.Iterator) error) error {
	it, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: append(prefix.clip(), from...), UpperBound: end})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		if err = fn(it.Key()[len(prefix):], it); err != nil {
			break
		}
	}
	if errors.Is(err, errStop) {
		err = nil
	}
	return errors.Join(err, it.Close())
}

// scanValues is scan for callers that want every value.
func (v View) scanValues(prefix key, from []byte, fn func(rest, value []byte) error) error {
	return v.scan(prefix, from, func(rest []byte, it *pebble.Iterator) error {
		value, err := it.ValueAndErr()
		if err != nil {
			return err
		}
		return fn(rest, value)
	})
}

// first returns the rest of the first key that scan would visit, and its value.
func (v View) first(prefix key, from []byte) (rest, value []byte, err error) {
	err = v.scanValues(prefix, from, func(r, b []byte) error {
		rest, value = bytes.Clone(r), bytes.Clone(b)
		return errStop
	})
	return rest, value, err
}

// after returns the smallest key above k, or nothing for an empty k.
func after[T string | []byte](k T) []byte {
	if len(k) == 0 {
		return nil
	}
	return append(append(make([]byte, 0, len(k)+1), k...), 0)
}
