package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Shard is a shard's number, and the source of its keys.
type Shard uint16

// Key returns what starts the shard's keys under a tag.
func (s Shard) Key(tag byte) kv.Key { return kv.AppendPrefix(make(kv.Key, 0, 96), uint16(s), tag) }

// View reads one shard. Over a Pebble snapshot it is consistent as a whole;
// over the database, only for rows that the caller knows nobody is changing.
type View struct {
	Shard  Shard
	Reader pebble.Reader
}

// Get is [kv.Get], also for a value that lies in a bulk file.
func (v View) Get(k []byte, fn func(value []byte) error) (found bool, err error) {
	if _, large := bulk.StreamOf(k); !large {
		return kv.Get(v.Reader, k, fn)
	}
	values := bulk.NewReader(v.Reader)
	defer values.Close()
	return kv.Get(v.Reader, k, func(value []byte) error {
		value, err := values.Value(k, value)
		if err != nil {
			return err
		}
		return fn(value)
	})
}

func (v View) copyOf(k []byte) ([]byte, error) { return kv.CopyOf(v.Reader, k) }

// errStop ends a scan early without an error.
var errStop = errors.New("stop")

// ScanKeys visits the keys that start with prefix, from prefix+from on. fn gets the
// rest of each key, and the iterator for the value. That of a pack or a stage takes a [bulk.Reader].
func (v View) ScanKeys(prefix kv.Key, from []byte, fn func(rest []byte, it *pebble.Iterator) error) error {
	return v.scanBelow(prefix, from, prefix.End(), fn)
}

// scanBelow is scan for the keys before end. Unlike stopping there, it steps over none of the deletions that follow.
func (v View) scanBelow(prefix kv.Key, from, end []byte, fn func(rest []byte, it *pebble.Iterator) error) error {
	it, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: append(prefix.Clip(), from...), UpperBound: end})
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

// ScanValues is scan for callers that want every value.
func (v View) ScanValues(prefix kv.Key, from []byte, fn func(rest, value []byte) error) error {
	values := bulk.NewReader(v.Reader)
	defer values.Close()
	return v.ScanKeys(prefix, from, func(rest []byte, it *pebble.Iterator) error {
		value, err := values.At(it)
		if err != nil {
			return err
		}
		return fn(rest, value)
	})
}

// First returns the rest of the first key that scan would visit, and its value.
func (v View) First(prefix kv.Key, from []byte) (rest, value []byte, err error) {
	err = v.ScanValues(prefix, from, func(r, b []byte) error {
		rest, value = bytes.Clone(r), bytes.Clone(b)
		return errStop
	})
	return rest, value, err
}
