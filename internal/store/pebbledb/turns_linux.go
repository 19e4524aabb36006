package pebbledb

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const canWriteBack = true

// writeBack sends a part of a file to the disk, and waits for it. That makes nothing durable.
func writeBack(fd uintptr, from, bytes int64) error {
	err := unix.SyncFileRange(int(fd), from, bytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EINTR) {
		return nil // The sync at the file's end does it all.
	}
	return os.NewSyscallError("sync_file_range", err)
}
