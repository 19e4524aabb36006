package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// No copy of a seal's file may pass for it, since a backup can take it along with the disk. So it holds the identity
// of its inode, which a new file lacks. And it gets a new name with each write, so that no copy is put back over it.
//
// It has the counts of writes, syncs and pins (8 bytes each), a checksum and a length (4 each), that identity, and a sealRecord.
const (
	sealCountsBytes = 24
	sealHeader      = 32
)

type sealCounts struct{ syncs, pins uint64 }

type sealFile struct {
	fs       vfs.FS
	stem     string // of its path
	lock     io.Closer
	file     vfs.File // nil once it has been removed
	identity []byte
	writes   uint64
	written  bool
}

func (f *sealFile) path() string { return fmt.Sprint(f.stem, f.writes, ".seal") }

// openSealFile takes over a node's seal, and returns what that held, if anything. No later start can use it.
func openSealFile(fsys vfs.FS, dir string, node uint64) (_ *sealFile, counts sealCounts, record []byte, err error) {
	if fsys == nil {
		if dir, err = privateMemory(dir); err != nil {
			return nil, counts, nil, err
		}
		fsys = vfs.Default
	}
	prefix := fmt.Sprintf("%016x.", node)
	f := &sealFile{fs: fsys, stem: fsys.PathJoin(dir, prefix)}
	if f.lock, err = fsys.Lock(f.stem + "lock"); err != nil {
		return nil, counts, nil, fmt.Errorf("%slock cannot be taken, as when a copy of this node runs on its machine: %w", f.stem, err)
	}
	names, err := fsys.List(dir)
	for _, name := range names {
		var writes uint64
		rest, own := strings.CutPrefix(name, prefix)
		if n, _ := fmt.Sscanf(rest, "%d.seal", &writes); !own || n == 0 {
			continue
		} else if writes >= f.writes {
			f.writes = writes
			counts, record = f.read()
		}
		err = errors.Join(err, fsys.Remove(fsys.PathJoin(dir, name)))
	}
	if f.writes++; err == nil {
		f.file, err = fsys.Create(f.path(), vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		f.identity, err = inodeIdentity(f.file)
	}
	if err != nil {
		f.close()
		return nil, sealCounts{}, nil, err
	}
	return f, counts, record, nil
}

// read returns no record unless the file is whole, and is the one that was written.
func (f *sealFile) read() (counts sealCounts, record []byte) {
	file, err := f.fs.Open(f.path())
	if err != nil {
		return counts, nil
	}
	defer file.Close()
	identity, err := inodeIdentity(file)
	b, _ := io.ReadAll(file) // A part of it fails the checksum.
	if err != nil || len(b) < sealHeader || binary.BigEndian.Uint64(b) < f.writes {
		return counts, nil
	}
	text := b[sealHeader:][:min(len(b)-sealHeader, int(binary.BigEndian.Uint32(b[sealCountsBytes+4:])))]
	record, own := bytes.CutPrefix(text, identity)
	if !own || binary.BigEndian.Uint32(b[sealCountsBytes:]) != crc32.Checksum(text, castagnoli) {
		return counts, nil
	}
	return sealCounts{binary.BigEndian.Uint64(b[8:]), binary.BigEndian.Uint64(b[16:])}, record
}

// write keeps the record as it is, if that is nil. After an error there is no seal, rather than one that is behind.
func (f *sealFile) write(counts sealCounts, record []byte) error {
	b := make([]byte, 0, sealHeader)
	for _, count := range [...]uint64{f.writes + 1, counts.syncs, counts.pins} {
		b = binary.BigEndian.AppendUint64(b, count)
	}
	if record != nil {
		text := slices.Concat(f.identity, record)
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, crc32.Checksum(text, castagnoli)), uint32(len(text)))
		b = append(b, text...)
	}
	_, err := f.file.WriteAt(b, 0)
	if err == nil {
		f.written = true
		before := f.path()
		f.writes++
		if err = f.fs.Rename(before, f.path()); err != nil {
			f.writes--
		}
	}
	if err != nil {
		f.remove()
	}
	return err
}

// remove spoils the file too, in case it has only been moved away or is out of reach. Either is enough.
func (f *sealFile) remove() {
	_, unspoilt := f.file.WriteAt(make([]byte, sealHeader), 0)
	f.file.Close()
	f.file = nil
	if err := f.fs.RemoveAll(f.path()); unspoilt != nil && f.written {
		must(err) // The run must not go on beside a seal that says less than it has acknowledged.
	}
}

// inPlace reports whether the next start would find the file. If not, it is given up.
func (f *sealFile) inPlace() bool {
	if f.file == nil {
		return false
	}
	_, err := f.fs.Stat(f.path())
	if err != nil {
		f.remove()
	}
	return err == nil
}

func (f *sealFile) close() {
	if f.file != nil {
		f.file.Close()
	}
	f.lock.Close()
}
