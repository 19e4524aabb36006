package pebbledb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes any record of its manifest that it cannot read for the torn end of a crash, and deletes
// the files that came after it. So the store notes how much of the manifest is synced, and looks first.

const (
	manifestPrefix = "MANIFEST-"
	// extentFile has the synced length of the newest manifest, and a hash of that and the manifest's name.
	extentFile = "synced"
)

func encodeExtent(manifest string, length int64) []byte {
	b := binary.BigEndian.AppendUint64(nil, uint64(length))
	return binary.BigEndian.AppendUint64(b, xxhash.Sum64String(string(b)+manifest))
}

// manifestNotingFS keeps the extentFile.
type manifestNotingFS struct{ vfs.FS }

func (m manifestNotingFS) Unwrap() vfs.FS { return m.FS }

func (m manifestNotingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := m.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(m.PathBase(path), manifestPrefix) {
		return f, err
	}
	extent, err := m.OpenReadWrite(m.PathJoin(m.PathDir(path), extentFile), category)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &manifestFile{File: f, name: m.PathBase(path), extent: extent}, nil
}

type manifestFile struct {
	vfs.File
	name   string
	length int64
	extent vfs.File
}

func (f *manifestFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.length += int64(n)
	return n, err
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	_, err := f.extent.WriteAt(encodeExtent(f.name, f.length), 0)
	return errors.Join(err, f.extent.SyncData())
}

func (f *manifestFile) Close() error { return errors.Join(f.File.Close(), f.extent.Close()) }

// checkManifest refuses a manifest that has lost a record which was synced.
func checkManifest(fsys vfs.FS, path string) error {
	return checkRecords(fsys, path, syncedLength(fsys, path)) // That is read first, since a manifest in use grows.
}

// syncedLength is 0 if it is not known. Formats 1 and 2 have no extent, and one that is lost or torn says nothing.
func syncedLength(fsys vfs.FS, manifest string) int64 {
	if extent, _ := readFile(fsys, fsys.PathJoin(fsys.PathDir(manifest), extentFile)); len(extent) > 8 {
		if n := int64(binary.BigEndian.Uint64(extent)); bytes.Equal(extent, encodeExtent(fsys.PathBase(manifest), n)) {
			return n
		}
	}
	return 0
}

func checkRecords(fsys vfs.FS, path string, synced int64) error {
	text, err := readFile(fsys, path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s", errBadFile, err.Error())
	} else if err != nil {
		return err
	}
	var sound int64
	for records := record.NewReader(bytes.NewReader(text), 0); ; sound = records.Offset() {
		r, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, r)
		}
		if err != nil {
			break
		}
	}
	if sound == 0 || sound < synced || hasLaterRecord(text[sound:]) {
		return fmt.Errorf("%w: %s can be read only up to offset %d", errBadFile, path, sound)
	}
	return nil
}

// hasLaterRecord reports whether a sound record begins after the one that rest begins with,
// which was then synced. A chunk is a checksum, a length, a type and its data.
func hasLaterRecord(rest []byte) bool {
	const header, whole, first = 7, 1, 2
	for ; len(rest) > 2*header; rest = rest[1:] {
		chunk := rest[header:] // Up to six bytes of padding may come before the bad one.
		end := header + int(binary.LittleEndian.Uint16(chunk[4:]))
		if kind := chunk[header-1]; (kind == whole || kind == first) && end <= len(chunk) && sumsTo(chunk[header-1:end], chunk) {
			return true
		}
	}
	return false
}

func readFile(fsys vfs.FS, path string) ([]byte, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}
