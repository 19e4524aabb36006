package kv

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// Row is a key with its value, or its deletion.
type Row struct {
	Key, Value []byte
	Deleted    bool
}

// CopyValue returns the value, or nil for a deletion.
func (r Row) CopyValue() []byte {
	if r.Deleted {
		return nil
	}
	return append([]byte{}, r.Value...)
}

// EachRow visits the point writes in a batch, in order.
func EachRow(repr []byte, fn func(Row)) error {
	for r := batchrepr.Read(repr); ; {
		kind, k, value, ok, err := r.Next()
		if !ok {
			return err
		}
		if kind != pebble.InternalKeyKindRangeDelete {
			fn(Row{k, value, kind == pebble.InternalKeyKindDelete})
		}
	}
}

// Get passes k's value to fn, if there is one. The value is valid during the call.
func Get(r pebble.Reader, k []byte, fn func(value []byte) error) (found bool, err error) {
	value, closer, err := r.Get(k)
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

// CopyOf returns k's value, or nil if it has none.
func CopyOf(r pebble.Reader, k []byte) (value []byte, err error) {
	_, err = Get(r, k, func(b []byte) error {
		value = append([]byte{}, b...)
		return nil
	})
	return value, err
}
