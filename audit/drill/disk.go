//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	diskBytes = 8_600_000_000 // leaves 8.3 GB free

	slowBytes, slowOperations = 5 << 20, 50 // a second

	ext4Shutdown, withoutFlush = 0x8004587d, 2          // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	freezeRequest, thawRequest = 0xc0045877, 0xc0045878 // FIFREEZE and FITHAW
)

// A disk is an ext4 file system in an image file, mounted at the path that it names.
type disk string

func newDisk(parent string) (disk, error) {
	dir, err := os.MkdirTemp(parent, "disk")
	if err != nil {
		return "", err
	}
	d := disk(dir)
	if err := command("mkfs.ext4", "-q", "-m0", "-b4096", "-N65536", d.image(), fmt.Sprint(diskBytes>>10, "k")); err != nil {
		return "", err
	}
	return d, d.mount()
}

func (d disk) image() string { return string(d) + ".img" }
func (d disk) data() string  { return filepath.Join(string(d), "data") }

func (d disk) mount() error   { return command("mount", "-o", "loop,discard", d.image(), string(d)) }
func (d disk) unmount() error { return command("umount", string(d)) }

func (d disk) destroy() error { return errors.Join(d.unmount(), os.Remove(d.image())) }

// cutPower makes the file system drop whatever was not synced, and fail until it is mounted again.
func (d disk) cutPower() error { return d.control(ext4Shutdown, withoutFlush) }

// freeze makes every write wait until thaw. A process that waits so cannot even be killed.
func (d disk) freeze() error { return d.control(freezeRequest, 0) }
func (d disk) thaw() error   { return d.control(thawRequest, 0) }

func (d disk) control(request uint, value int) error {
	dir, err := os.Open(string(d))
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), request, value)
}

func (d disk) ballast() string { return filepath.Join(string(d), "ballast") }

// fill takes all the space that is free now.
func (d disk) fill() error {
	file, err := os.Create(d.ballast())
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, diskBytes); !errors.Is(err, unix.ENOSPC) {
		return errors.Join(errors.New("the disk did not fill"), err)
	}
	return nil
}

// throttle limits what the processes in the group read from this disk, and what they sync to it. Zero is no limit.
func (d disk) throttle(cgroup string, bytes, operations int) error {
	var stat unix.Stat_t
	err := unix.Stat(string(d), &stat)
	for name, limit := range map[string]int{"read_bps": bytes, "write_bps": bytes, "read_iops": operations, "write_iops": operations} {
		rule := fmt.Appendf(nil, "%d:%d %d", unix.Major(stat.Dev), unix.Minor(stat.Dev), limit)
		err = errors.Join(err, os.WriteFile(filepath.Join(cgroup, "blkio.throttle."+name+"_device"), rule, 0))
	}
	return err
}
