package cluster

// The mark is a file that holds its own time of birth, which no copy of the file shares. So it shows a directory that was
// put back file by file. It cannot show a volume's snapshot, so a mark that fits excuses no other wait.

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

const markName = "mark"

// copied reports whether the node's directory is known to be a copy.
func (c *Cluster) copied() bool {
	if c.file.Format < version.Sixth && (c.nodeFileIsCopy() || c.isYoungerThanItsData()) {
		return true
	}
	f, err := c.cfg.FS.Open(c.markPath())
	if err != nil {
		return false
	}
	defer f.Close()
	written, err := io.ReadAll(io.LimitReader(f, 64))
	return err == nil && string(written) != birth(f)
}

// nodeFileIsCopy is for the directory of a release that left no mark on a lone node. A copy that keeps the times has files that were written before their birth.
func (c *Cluster) nodeFileIsCopy() bool {
	f, err := c.cfg.FS.Open(c.cfg.FS.PathJoin(c.cfg.Dir, nodeFileName))
	if err != nil {
		return false
	}
	defer f.Close()
	info, err := f.Stat()
	return err == nil && isBornAfter(f, info.ModTime())
}

// isYoungerThanItsData shows any other copy: the original's directory was there before its shards had a leader.
func (c *Cluster) isYoungerThanItsData() bool {
	dir, err := c.cfg.FS.OpenDir(c.cfg.FS.PathJoin(c.cfg.Dir, raftDir))
	if err != nil {
		return false
	}
	defer dir.Close()
	return c.cfg.LastLed != nil && isBornAfter(dir, c.cfg.LastLed())
}

func isBornAfter(f vfs.File, t time.Time) bool {
	return !t.IsZero() && birth(f) > fmt.Sprintf("%d.%09d", t.Unix(), t.Nanosecond())
}

// noteLoneCopy precedes a new mark. Without a peer, nothing shows whether the original went on after it was copied.
func (c *Cluster) noteLoneCopy() error {
	if c.cfg.OnLoneCopy == nil || len(c.view.Load().Nodes) > 1 || !c.copied() {
		return nil
	}
	c.log.Warn("the data directory is a copy, and may be an old one, so consumers without a cursor wait for `atmirror consumers resume` or `drop`")
	return c.cfg.OnLoneCopy()
}

func (c *Cluster) markPath() string { return c.cfg.FS.PathJoin(c.cfg.Dir, raftDir, markName) }

// keepMark makes a new mark whenever the members change, so that even a copy which is written over the old files differs.
func (c *Cluster) keepMark() {
	var marked []member
	for {
		if v := c.view.Load(); !c.mayHaveGrown() && !slices.Equal(marked, v.Nodes) {
			marked = v.Nodes
			if err := c.writeMark(); err != nil {
				c.log.Warn("cannot mark the data directory, so a copy of it may pass for the original", "err", err)
			}
		}
		if c.pool == nil || !syncx.Sleep(c.ctx, greetEvery) {
			return
		}
	}
}

func (c *Cluster) writeMark() error {
	fsys, path := c.cfg.FS, c.markPath()
	dir, err := fsys.OpenDir(fsys.PathDir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	if birth(dir) == "" {
		return fsys.RemoveAll(path)
	}
	f, err := fsys.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(f, birth(f))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(fsys.Rename(path+".new", path), dir.Sync())
}
