// Package memdisk gives tests a disk in memory that can be copied, at any moment, as a crash would leave it.
package memdisk

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is Pebble's crashable MemFS, with a copy kept apart from the three calls that can deadlock with it.
// Lock and ReuseForWrite take its read lock twice, and Link takes its two locks in the wrong order.
type Disk struct {
	*vfs.MemFS
	copying sync.Mutex
}

// New returns an empty disk.
func New() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns what a crash would leave now.
func (d *Disk) CrashClone(cfg vfs.CrashCloneCfg) *Disk {
	d.copying.Lock()
	defer d.copying.Unlock()
	return &Disk{MemFS: d.MemFS.CrashClone(cfg)}
}

// Lock implements vfs.FS.
func (d *Disk) Lock(name string) (io.Closer, error) {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.Lock(name)
}

// Link implements vfs.FS.
func (d *Disk) Link(old, name string) error {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.Link(old, name)
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.ReuseForWrite(old, name, category)
}
