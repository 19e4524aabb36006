package backup

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/replica"
)

// Chain is a backup file with its base, that one's base, and so on back to a whole backup.
type Chain struct {
	files []*file // the whole one first
}

// file is a backup that can be read one shard at a time.
type file struct {
	*os.File
	Info
	size   int64
	starts []int64
	sum    string
}

// OpenChain finds a backup's bases in its directory, whatever they are named now. It reads only their ends. Close it.
func OpenChain(path string) (*Chain, error) {
	f, err := openFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c := &Chain{files: []*file{f}}
	for f.Base != nil {
		base, err := findFile(filepath.Dir(path), f.Base.Sum)
		if err == nil && (base == nil || c.Has(base.Name())) {
			err = fmt.Errorf("%s holds the changes since the backup of %s, which was named %q: that is not in its directory, or is damaged",
				f.Name(), f.Base.Began.Format(time.RFC3339), f.Base.Name)
		}
		if base != nil {
			f, c.files = base, slices.Insert(c.files, 0, base)
		}
		if err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

// findFile returns nil if no file in dir ends in sum.
func findFile(dir, sum string) (*file, error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if f, err := openFile(filepath.Join(dir, entry.Name())); err == nil && f.sum == sum {
			return f, nil
		} else if err == nil {
			f.Close()
		}
	}
	return nil, err
}

func openFile(path string) (*file, error) {
	stat, err := os.Stat(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	} else if !stat.Mode().IsRegular() {
		return nil, errors.New("this is not a regular file")
	}
	f := &file{size: stat.Size()}
	if f.File, err = os.Open(path); err != nil {
		return nil, errors.Unwrap(err)
	} else if err := f.readEnds(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *file) readEnds() error {
	r, err := newReader(f.from(0))
	if err != nil {
		return err
	} else if !r.indexed {
		return errors.New("a backup from the first release cannot be a base: take a whole one")
	}
	starts, sum, err := readTail(f.from(max(0, f.size-tailBytes(r.Shards))), r.Shards)
	f.Info, f.starts, f.sum = r.Info, starts, hex.EncodeToString(sum)
	return err
}

func (f *file) from(offset int64) io.Reader { return io.NewSectionReader(f, offset, f.size-offset) }

// Close closes the files.
func (c *Chain) Close() {
	for _, f := range c.files {
		f.Close()
	}
}

// Has reports whether one of the chain's files is at path.
func (c *Chain) Has(path string) bool {
	stat, err := os.Stat(path)
	return err == nil && slices.ContainsFunc(c.files, func(f *file) bool {
		own, err := f.Stat()
		return err == nil && os.SameFile(stat, own)
	})
}

func (c *Chain) newest() *file { return c.files[len(c.files)-1] }

// Verify reads every file to its end.
func (c *Chain) Verify() error { return verifyFiles(c.files) }

// VerifyBases leaves the newest out.
func (c *Chain) VerifyBases() error { return verifyFiles(c.files[:len(c.files)-1]) }

func verifyFiles(files []*file) error {
	for _, f := range files {
		if _, err := Verify(f.from(0)); err != nil {
			return fmt.Errorf("%s: %w", f.Name(), err)
		}
	}
	return nil
}

func (f *file) dump(shard int) (*replica.DumpReader, error) {
	return replica.ReadDump(newFrames(f.from(f.starts[shard])), uint16(shard))
}

func (c *Chain) dumps(shard int) (dumps []*replica.DumpReader, err error) {
	dumps = make([]*replica.DumpReader, len(c.files))
	for i := 0; i < len(dumps) && err == nil; i++ {
		dumps[i], err = c.files[i].dump(shard)
	}
	return dumps, err
}

// AsBase returns the request for the changes since the newest.
func (c *Chain) AsBase() (*Base, error) {
	f := c.newest()
	base := &Base{Reference: Reference{f.sum, filepath.Base(f.Name()), f.Began}, Cluster: f.Cluster}
	for shard := range f.Shards {
		note, err := noteOf(newFrames(f.from(f.starts[shard])), shard)
		if base.Notes = append(base.Notes, note); err != nil {
			return nil, fmt.Errorf("%s: shard %d: %w", f.Name(), shard, err)
		}
	}
	return base, nil
}

// noteOf returns a dump's first row.
func noteOf(stream io.Reader, shard int) ([]byte, error) {
	dump, err := replica.ReadDump(stream, uint16(shard))
	if err != nil {
		return nil, err
	}
	first := nextSection(dump)
	first.next()
	return bytes.Clone(first.value), first.err
}

// Extend checks a node's answer to that request, and writes it to w without the small rows that the chain has already.
func (c *Chain) Extend(w io.Writer, answer io.Reader) error {
	in, err := newReader(answer)
	if err != nil {
		return err
	} else if in.Base == nil || in.Base.Sum != c.newest().sum || in.Shards != c.newest().Shards {
		return errors.New("the node did not answer with the changes since the base")
	}
	out := newWriter(w, in.Info)
	err = in.shards(func(shard int, stream io.Reader) error {
		return out.shard(func() error {
			if err := c.extendShard(out, shard, stream); err != nil {
				return err
			}
			_, err := io.Copy(io.Discard, stream) // The node may yet take it back.
			return err
		})
	})
	if err != nil {
		return err
	}
	return out.finish()
}

func (c *Chain) extendShard(w io.Writer, shard int, stream io.Reader) error {
	now, err := replica.ReadDump(stream, uint16(shard))
	if err != nil {
		return err
	}
	old, err := c.dumps(shard)
	if err != nil {
		return fmt.Errorf("reading the base: %w", err)
	}
	return now.Rewrite(w, changesSince(old, now))
}

// changesSince returns the rows of now, without the small ones that a chain of dumps has already.
func changesSince(old []*replica.DumpReader, now *replica.DumpReader) replica.Rows {
	return func(write func([]byte) error) error {
		oldRows := nextSection(old...)
		if err := writeDifference(int(now.Group), oldRows, nextSection(now), write); oldRows.err != nil {
			return fmt.Errorf("reading the base: %w", err)
		} else if err != nil {
			return err
		} else if err := endSection(write); err != nil {
			return err
		}
		return now.Each(write)
	}
}

// WriteWhole writes the whole backup that the chain amounts to.
func (c *Chain) WriteWhole(w io.Writer) error {
	info := c.newest().Info
	info.Base = nil
	return (&Combination{info: info, from: slices.Repeat([]*Chain{c}, info.Shards)}).writeWhole(w)
}

// wholeRows returns those that a chain of dumps amounts to.
func wholeRows(dumps []*replica.DumpReader) replica.Rows {
	if len(dumps) == 1 { // It may be a salvage, which has sums to add up.
		return dumps[0].Each
	}
	return func(write func([]byte) error) error {
		if err := writeRows(nextSection(dumps...), write); err != nil {
			return err
		} else if err := endSection(write); err != nil {
			return err
		}
		return writeRows(nextSection(dumps...), write)
	}
}
