package spool

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/memory"
)

// Each set is bounded, but a stranger can start many downloads, and compressed
// blocks cost little to send. So a large set grows only while the node has room.
// One that is refused ends, which frees what it holds. Small ones are never refused.
// Nor may a stranger keep the room by sending slowly: once a brisk download has been refused, the slow ones end.

const (
	freeIndexBytes = 1 << 20 // about 100,000 blocks
	diskStepBytes  = 16 << 20

	// A set is slow if it takes longer than slowAfter for briskBlocks new blocks, whose CIDs cannot be compressed.
	briskBlocks = 10_000
	slowAfter   = 10 * time.Second
	// wantedFor outlasts the longest wait between a repo's tries.
	wantedFor = 5 * time.Minute
)

// ErrNoRoom says nothing about the input, and a later attempt may succeed.
var ErrNoRoom = errors.New("this node has no room for another large export just now")

var (
	indexes = memory.Budget{Size: max(memory.Share(4<<30, 4), 256<<20)} // The largest index fits.
	// wantedAt is when a brisk set last found no room there.
	wantedAt atomic.Pointer[time.Time]
)

// charge pays for an index's growth to so many bytes.
func (x *index) charge(bytes int64) error {
	if bytes <= freeIndexBytes {
		return nil
	} else if !indexes.Has(bytes - x.charged) {
		if !x.slow() {
			wantedAt.Store(new(time.Now()))
		}
		return ErrNoRoom
	}
	indexes.Add(bytes - x.charged)
	x.charged = bytes
	return nil
}

// keepUp precedes each block, and ends a slow set that has room which another wants.
func (x *index) keepUp() error {
	if x.count%briskBlocks == 0 && x.count != x.stepCount {
		x.stepCount, x.stepBefore, x.stepAt = x.count, x.stepAt, time.Now()
	}
	if at := wantedAt.Load(); x.charged > 0 && at != nil && time.Since(*at) < wantedFor && x.slow() {
		return ErrNoRoom
	}
	return nil
}

func (x *index) slow() bool { return max(x.stepAt.Sub(x.stepBefore), time.Since(x.stepAt)) > slowAfter }

// mayGrow asks for the next step each time that n more bytes pass one.
func (f *file) mayGrow(n int64) error {
	if f.room != nil && f.written/diskStepBytes != (f.written+n)/diskStepBytes {
		if err := f.room(f.written, n+diskStepBytes); err != nil {
			return diskError(err)
		}
	}
	return nil
}
