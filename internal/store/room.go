package store

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// claimBytes is how much a compaction writes between two looks at the disk.
	claimBytes = 64 << 10
	// roomRest is how long compactions wait after one has lacked room. Pebble would try it again at once.
	roomRest = 15 * time.Second
)

// ErrNoRoom ends a compaction, which deletes what it has written.
var ErrNoRoom = errors.New("the disk has too little room for a compaction, which will be tried again")

// room keeps compactions from filling the disk. One frees nothing until it ends, so it would then wait for space
// for ever, and so would the log. They may go down to half of the disk's reserve, or use half of what is free.
type room struct {
	fs      vfs.FS
	dir     string
	reserve func(vfs.DiskUsage) uint64 // nil sets no limit

	mu        sync.Mutex
	outputs   map[string]output // of the running compactions, by path
	refusedAt time.Time
}

type output struct {
	job   int
	bytes uint64
}

// created notes which job writes a file.
func (r *room) created(job int, reason, path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if reason == "compacting" {
		r.outputs[path] = output{job: job}
	}
}

func (r *room) ended(job int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.outputs, func(_ string, o output) bool { return o.job == job })
}

// claim adds to a file's size, and returns ErrNoRoom if its compaction must give up.
func (r *room) claim(path string, bytes int) error {
	usage, err := r.fs.GetDiskUsage(r.dir)
	r.mu.Lock()
	defer r.mu.Unlock()
	if o, known := r.outputs[path]; known {
		r.outputs[path] = output{o.job, o.bytes + uint64(bytes)}
	}
	if err != nil || r.reserve == nil || usage.AvailBytes >= r.reserve(usage)/2 {
		return nil // A disk that does not tell its size sets no limit.
	}
	var held uint64
	for _, o := range r.outputs {
		held += o.bytes
	}
	if held < usage.AvailBytes {
		return nil
	}
	r.refusedAt = time.Now()
	return ErrNoRoom
}

func (r *room) resting() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.refusedAt) < roomRest
}
