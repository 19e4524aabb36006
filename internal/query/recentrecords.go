package query

import (
	"bytes"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store"
)

// recentRecords keeps those that were lately read in batches. A page of an app shows the same few to many
// users, and each would cost a pack's decompression. The repo's state is still read each time, and is part of the key,
// so nothing here is ever out of date, and no write need tell of itself.
type recentRecords struct {
	*lru.Cache[recordVersion, atp.Entry]
}

type recordVersion struct {
	root atp.CID
	// A change of the collections that are kept leaves the root as it is.
	copyID uint64
	unkept int64
	// So does making a record again.
	firstSeenSum uint32
	path         string
}

// recentRecordBytes is the most that one takes, with its path.
const recentRecordBytes = 2 << 10

func newRecentRecords() recentRecords {
	cache, _ := lru.New[recordVersion, atp.Entry](int(max(1, memory.Share(128<<20, 64)/recentRecordBytes))) // The size is positive.
	return recentRecords{cache}
}

// read is [store.View.Record] for a repo that is served.
func (c recentRecords) read(v store.View, s *actor.State, path string) (atp.Entry, error) {
	key := recordVersion{s.Root, s.Copy, s.Unkept, s.FirstSeenSum, path}
	e, known := c.Get(key)
	if !known {
		var err error
		if e, err = readStored(v, s, path); err != nil || len(e.Record) == 0 || len(e.Record)+len(path) > recentRecordBytes {
			return e, err
		}
		key.path = strings.Clone(path)
		c.Add(key, e)
	}
	e.Record = bytes.Clone(e.Record) // An app may change it.
	return e, nil
}

func readStored(v store.View, s *actor.State, path string) (atp.Entry, error) {
	return v.Record(s.Copy, path, nil)
}
