package pebbledb

import (
	"errors"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// claimBytes is how much a compaction writes between two looks at the disk.
	claimBytes = 64 << 10
	// roomRest is how long compactions wait after one has lacked room. Pebble would try it again at once.
	roomRest = 15 * time.Second
	// compactionLingers allows for the deletion of a compaction's files after its end.
	compactionLingers = 5 * time.Second
)

// ErrNoRoom ends a compaction, which deletes what it has written.
var ErrNoRoom = errors.New("the disk has too little room for a compaction, which will be tried again")

// room keeps compactions from filling the disk. One frees nothing until it ends, so it would then wait for space
// for ever, and so would the log. They may go down to half of the disk's reserve, or use half of what is free.
type room struct {
	fs      vfs.FS
	dir     string
	reserve func(vfs.DiskUsage) uint64 // nil sets no limit

	endedAt atomic.Int64 // when a job last did, in Unix nanoseconds

	mu        sync.Mutex
	outputs   map[string]output // of the running compactions, by path
	refusedAt time.Time
	ending    Loan // of those that have just ended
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
	r.endedAt.Store(time.Now().UnixNano())
	r.ending.Note(r.held(), compactionLingers)
	maps.DeleteFunc(r.outputs, func(_ string, o output) bool { return o.job == job })
}

// claim adds to a file's size, and returns ErrNoRoom if its compaction must give up.
func (r *room) claim(path string, bytes int) error {
	free, reserve := r.free()
	r.mu.Lock()
	defer r.mu.Unlock()
	if o, known := r.outputs[path]; known {
		r.outputs[path] = output{o.job, o.bytes + uint64(bytes)}
	}
	if r.fits(free, reserve, 0) {
		return nil
	}
	r.refusedAt = time.Now()
	return ErrNoRoom
}

// fits reports whether the running compactions may have written so much more. mu is held.
func (r *room) fits(free, reserve uint64, more int) bool {
	return free >= reserve/2 || r.held()+uint64(more) < free
}

// awaitsDeletions reports whether a claim would fail while the files of an earlier job may yet be deleted.
func (r *room) awaitsDeletions(bytes int) bool {
	if time.Since(time.Unix(0, r.endedAt.Load())).Abs() >= compactionLingers {
		return false
	}
	free, reserve := r.free()
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.fits(free, reserve, bytes)
}

// held is what the running compactions have written. mu is held.
func (r *room) held() (bytes uint64) {
	for _, o := range r.outputs {
		bytes += o.bytes
	}
	return bytes
}

func (r *room) borrowed() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(r.held(), r.ending.Bytes())
}

// free returns the disk's free space and its reserve. A disk that sets no limit has plenty.
func (r *room) free() (free, reserve uint64) {
	usage, err := r.fs.GetDiskUsage(r.dir)
	if err != nil || r.reserve == nil { // Some do not tell their size.
		return math.MaxUint64, 0
	}
	return usage.AvailBytes, r.reserve(usage)
}

// available is how much a compaction could write.
func (r *room) available() uint64 {
	free, reserve := r.free()
	return free - min(free, reserve)/2
}

// tight reports whether the disk is within a reserve of being nearly full.
func (r *room) tight() bool {
	free, reserve := r.free()
	return free < 2*reserve
}

func (r *room) resting() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.refusedAt) < roomRest
}
