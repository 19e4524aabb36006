package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// privateMemory returns a directory of this user's own under dir, which must be in memory.
func privateMemory(dir string) (string, error) {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return "", fmt.Errorf("%s: %w", dir, err)
	} else if kind := uint32(system.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return "", fmt.Errorf("%s is not in memory, so it could go back in time with the disk", dir)
	}
	own := filepath.Join(dir, fmt.Sprint("atmirror-", os.Geteuid()))
	if err := os.Mkdir(own, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	var s unix.Stat_t
	if err := unix.Lstat(own, &s); err != nil {
		return "", fmt.Errorf("%s: %w", own, err)
	} else if s.Mode&unix.S_IFMT != unix.S_IFDIR || int(s.Uid) != os.Geteuid() || s.Mode&0o002 != 0 {
		return "", fmt.Errorf("%s is not a directory of this user's own", own)
	}
	return own, nil
}

// inodeIdentity differs between a file and any copy of it. An inode's number alone comes again in a new file system.
func inodeIdentity(f vfs.File) ([]byte, error) {
	if f.Fd() == vfs.InvalidFd {
		return nil, nil // It is a simulated one.
	}
	var s unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME|unix.STATX_INO, &s) == nil && s.Mask&unix.STATX_BTIME != 0 {
		return appendVarints(nil, s.Ino, uint64(s.Btime.Sec), uint64(s.Btime.Nsec)), nil
	}
	// Before Linux 5.18 a tmpfs has no times of birth, but its handles have a random part.
	handle, _, err := unix.NameToHandleAt(int(f.Fd()), "", unix.AT_EMPTY_PATH)
	if err != nil {
		return nil, fmt.Errorf("this system cannot tell a file from its copy: %w", err)
	}
	return handle.Bytes(), nil
}
