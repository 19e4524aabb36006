package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A replica that a dump is to replace may be its group's last, and the two cannot lie side by side in the data
// store. So the whole dump is first saved in a file, and checked. From then on the node needs nobody else to finish.
const (
	stagedName   = "fork-%d-%d.dump" // the group, and where it goes on
	stagedSuffix = ".part"           // until it is whole
)

// ErrNewerCopy refuses a dump that is older than the replica which it would replace.
var ErrNewerCopy = errors.New("this node's copy is newer than the one that was to replace it")

// ForkFrom is Fork from a dump, in place of what the node has of the group. That stays unless the dump is whole, and no older.
func (h *Host) ForkFrom(ctx context.Context, group uint16, at uint64, stream io.Reader) error {
	return h.replacing(ctx, group, func(ctx context.Context) error {
		if h.Lead(group) != nil {
			return errors.New("replica: this node leads the group, so nothing may replace its copy")
		} else if h.reached(group) == 0 || group == MetaGroup { // Every node has the latter's one row in a file.
			return h.replaceBy(ctx, group, at, stream)
		}
		dump, err := ReadDump(stream, group)
		if err != nil {
			return err
		} else if dump.Applied() < h.reached(group) {
			return ErrNewerCopy
		} else if err := h.stage(ctx, dump, h.stagedPath(group, at)); err != nil {
			return err
		}
		return h.loadStaged(group, at)
	})
}

// FinishForks waits for each ForkFrom that is under way, and ends those that a crash has interrupted.
func (h *Host) FinishForks(ctx context.Context) error {
	for group := range h.forking.Range {
		if err := h.replacing(ctx, group.(uint16), func(context.Context) error { return nil }); err != nil {
			return err
		}
	}
	names, err := h.cfg.FS.List(h.cfg.Dir)
	for _, name := range names {
		var group uint16
		var at uint64
		if n, _ := fmt.Sscanf(name, stagedName, &group, &at); n < 2 {
			continue
		}
		err = errors.Join(err, h.replacing(ctx, group, func(context.Context) error {
			path := h.cfg.FS.PathJoin(h.cfg.Dir, name)
			if _, err := h.cfg.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if strings.HasSuffix(name, stagedSuffix) {
				return h.cfg.FS.Remove(path)
			}
			return h.loadStaged(group, at)
		}))
	}
	return err
}

// reached returns the last entry of the node's copy, or 0 if it has no whole one.
func (h *Host) reached(group uint16) uint64 {
	g := h.group(group)
	if g == nil || g.status.Load().Installing || g.appliedTo.Load() == 0 {
		return 0
	}
	return max(g.appliedTo.Load(), g.status.Load().Last.Index)
}

// replacing runs one fn at a time for each group.
func (h *Host) replacing(ctx context.Context, group uint16, fn func(context.Context) error) error {
	return h.during(ctx, func(ctx context.Context) error {
		done := make(chan struct{})
		defer close(done)
		for {
			other, busy := h.forking.LoadOrStore(group, done)
			if !busy {
				break
			}
			select {
			case <-other.(chan struct{}):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		defer h.forking.Delete(group)
		return fn(ctx)
	})
}

func (h *Host) stagedPath(group uint16, at uint64) string {
	return h.cfg.FS.PathJoin(h.cfg.Dir, fmt.Sprintf(stagedName, group, at))
}

// stage leaves a durable file at path if all of the dump is sound, and otherwise none.
func (h *Host) stage(ctx context.Context, dump *DumpReader, path string) error {
	fsys := h.cfg.FS
	f, err := fsys.Create(path+stagedSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: tableSyncBytes})
	err = dump.Rewrite(f, Rows(dump.Each).paced(ctx, func(int) error {
		if h.flags.Load()&flagFull != 0 {
			return errors.New("the disk has no room for the backup beside the copy that it is to replace")
		}
		return nil
	}))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, fsys.Remove(path+stagedSuffix))
	} else if err := fsys.Rename(path+stagedSuffix, path); err != nil {
		return err
	}
	return SyncDir(fsys, h.cfg.Dir)
}

// loadStaged outlasts its caller, since the file may soon be the only copy. It keeps the file for as long as that is so.
func (h *Host) loadStaged(group uint16, at uint64) error {
	path := h.stagedPath(group, at)
	read := func(fn func(io.Reader) error) error {
		f, err := h.cfg.FS.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(fn(bufio.NewReaderSize(f, tableBufferBytes)), f.Close())
	}
	err := read(func(r io.Reader) error {
		dump, err := ReadDump(r, group)
		if err != nil {
			return err
		} else if dump.Applied() < h.reached(group) {
			return ErrNewerCopy
		}
		return dump.Each(func([]byte) error { return h.ctx.Err() })
	})
	if err == nil {
		if err := read(func(r io.Reader) error { return h.replaceBy(h.ctx, group, at, r) }); err != nil {
			return err
		}
	} else if h.reached(group) >= at { // A crash came before the file was removed.
		err = nil
	} else if !errors.Is(err, ErrNewerCopy) && !errors.Is(err, ErrDumpDamaged) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	return errors.Join(err, h.cfg.FS.Remove(path), SyncDir(h.cfg.FS, h.cfg.Dir))
}

func (h *Host) replaceBy(ctx context.Context, group uint16, at uint64, stream io.Reader) error {
	if err := h.Drop(group); err != nil {
		return err
	}
	h.adminMu.Lock()
	state, err := readApplied(h.cfg.DB, group)
	if err == nil && state.Condition == dropped && h.group(group) == nil {
		err = h.erase(group, applied{})
	}
	h.adminMu.Unlock()
	if err != nil {
		return err
	}
	return h.importAs(ctx, group, stream, func(applied) applied { return h.forked(at) })
}
