package nodes

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
)

func (n *Node) savedDir() string { return n.Dir + ".saved" }

// SaveDisk keeps a copy of the data directory for RestoreDisk. A running node
// is frozen meanwhile, so the copy is what a crash would have left.
func (n *Node) SaveDisk() (err error) {
	if n.Running() {
		if err := n.Pause(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, n.Resume()) }()
	}
	if err := os.RemoveAll(n.savedDir()); err != nil {
		return err
	}
	return os.CopyFS(n.savedDir(), os.DirFS(n.Dir))
}

// RestoreDisk replaces a stopped node's data with the copy made by SaveDisk.
func (n *Node) RestoreDisk() error {
	if _, err := os.Stat(n.savedDir()); err != nil {
		return fmt.Errorf("%s has no saved disk: %w", n, err)
	}
	if err := n.WipeDisk(); err != nil {
		return err
	}
	return os.Rename(n.savedDir(), n.Dir)
}

// WipeDisk removes a stopped node's data.
func (n *Node) WipeDisk() error {
	if n.Running() {
		return fmt.Errorf("%s is still using its disk", n)
	}
	return os.RemoveAll(n.Dir)
}

// DropCache evicts the node's files, and no others, from the page cache.
func (n *Node) DropCache() error {
	var g errgroup.Group
	g.SetLimit(32) // Their syncs then share the disk's.
	err := n.walk(func(path string, _ fs.FileInfo) error {
		g.Go(func() error {
			if err := evict(path); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
		return nil
	})
	return errors.Join(err, g.Wait())
}

// BoundCache keeps the node's memory and the cached pages of its files within a limit, until ctx ends. It returns the
// most that they can have been. A page is cached only by being read or written, so all are dropped once enough have been.
// That needs no privileges, unlike a cgroup, but it leaves the cache half empty on average, and the node is not told of the limit.
func (n *Node) BoundCache(ctx context.Context, limit int64) (most int64, err error) {
	const every = 25 * time.Millisecond
	for err == nil && ctx.Err() == nil {
		before := n.Usage()
		err = n.DropCache()
		for syncx.Sleep(ctx, every) {
			u := n.Usage()
			held := u.RSS + u.Read + u.Written - before.Read - before.Written
			if most = max(most, held); held > max(limit*3/4, u.RSS+limit/32) { // More comes in while they are dropped.
				break
			}
		}
	}
	return most, err
}

// DiskBytes is the size of the node's files, logs of Raft included.
func (n *Node) DiskBytes() (int64, error) {
	var total int64
	err := n.walk(func(_ string, info fs.FileInfo) error {
		total += info.Size()
		return nil
	})
	return total, err
}

// walk visits the node's files, skipping those that vanish under it.
func (n *Node) walk(fn func(string, fs.FileInfo) error) error {
	if n.external {
		return nil
	}
	return filepath.Walk(n.Dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			err = fn(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
