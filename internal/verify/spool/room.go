package spool

import (
	"errors"
	"syscall"

	"github.com/larkfeed/atmirror/internal/memory"
)

// Each set is bounded, but a stranger can start many downloads, and compressed
// blocks cost little to send. So a large set grows only while the node has room.
// One that is refused ends, which frees what it holds. Small ones are never refused.

const (
	freeIndexBytes = 1 << 20 // about 100,000 blocks
	diskStepBytes  = 16 << 20
)

// ErrNoRoom says nothing about the input, and a later attempt may succeed.
var ErrNoRoom = errors.New("this node has no room for another large export just now")

var (
	indexes = memory.Budget{Size: max(memory.Share(4<<30, 4), 256<<20)} // The largest index fits.
	// spareDiskBytes are left for the store, whose writes wait while the disk is full.
	spareDiskBytes uint64 = 1 << 30
)

// charge pays for an index's growth to so many bytes.
func (x *index) charge(bytes int64) error {
	if bytes <= freeIndexBytes {
		return nil
	} else if !indexes.Has(bytes - x.charged) {
		return ErrNoRoom
	}
	indexes.Add(bytes - x.charged)
	x.charged = bytes
	return nil
}

// mayGrow looks at the disk each time that n more bytes pass a step.
func (f *file) mayGrow(n int64) error {
	var disk syscall.Statfs_t
	if f.written/diskStepBytes != (f.written+n)/diskStepBytes &&
		syscall.Fstatfs(int(f.f.Fd()), &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < spareDiskBytes {
		return diskError(ErrNoRoom)
	}
	return nil
}
