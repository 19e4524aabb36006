package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/atp"
)

// EachTally visits the number of repos of each host in each condition.
func (v View) EachTally(fn func(host []byte, t Tally, repos int64)) error {
	return v.scanValues(v.Shard.key(tagTally), nil, func(rest, value []byte) error {
		fn(rest[:len(rest)-2], Tally(rest[len(rest)-1]), varint(value))
		return nil
	})
}

// OldestInInbox returns the revision of a repo's first waiting frame, or 0.
func (v View) OldestInInbox(repo uint32) (rev atp.Rev, err error) {
	err = v.scan(v.Shard.inbox(repo, ""), nil, func(rest []byte, _ *pebble.Iterator) error {
		rev = atp.Rev(binary.BigEndian.Uint64(rest))
		return errStop
	})
	return rev, err
}
