package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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
