package scrub

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// maxSuspects bounds the reports in hand. The rest come up again.
const maxSuspects = 1024

// suspect is a repo's copy or, without a DID, any of a shard's rows.
type suspect struct {
	Shard int
	DID   string
}

// Reports holds the damage that has been met and not yet dealt with. It exists before the store is opened.
type Reports struct {
	queue       chan suspect
	suspects    sync.Map // suspect -> none, until its report has been dealt with
	badRows     sync.Map // shard -> error: a checksum has failed, and no rebuild has followed
	files       chan pebble.DataCorruptionInfo
	badFiles    sync.Map // path -> none
	compactions failures
}

// NewReports returns an empty set.
func NewReports() *Reports {
	return &Reports{queue: make(chan suspect, maxSuspects), files: make(chan pebble.DataCorruptionInfo, 64)}
}

// Add takes an error that speaks of damage. It does not block.
func (r *Reports) Add(s int, did string, err error) {
	if did == "" {
		r.badRows.Store(s, err)
	}
	who := suspect{s, did}
	if _, known := r.suspects.LoadOrStore(who, none{}); !known {
		select {
		case r.queue <- who:
		default:
			r.suspects.Delete(who)
		}
	}
}

// AddFile takes Pebble's word, which may be the only one if a compaction met the damage.
func (r *Reports) AddFile(info pebble.DataCorruptionInfo) {
	if _, known := r.badFiles.LoadOrStore(info.Path, none{}); !known {
		select {
		case r.files <- info:
		default:
			r.badFiles.Delete(info.Path)
		}
	}
}
