package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var errBadBlobFile = errors.New("a blob file is missing or damaged")

// blobCheckingFS finds a blob file that is missing, or whose footer is damaged,
// before Pebble does. Pebble 2.1 panics as it reports either.
type blobCheckingFS struct {
	vfs.FS
	report func(pebble.DataCorruptionInfo)
}

func (c blobCheckingFS) Unwrap() vfs.FS { return c.FS }

func (c blobCheckingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, ".blob") {
		return c.FS.Open(name, opts...)
	}
	f, err := c.FS.Open(name, opts...)
	if err == nil {
		if err = readBlobFooter(f); err == nil {
			return f, nil
		}
		f.Close()
	}
	if errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err) {
		c.report(pebble.DataCorruptionInfo{Path: name, Details: err})
		err = fmt.Errorf("%w: %s", errBadBlobFile, err.Error()) // Pebble must not recognise the cause.
	}
	return nil, err
}

func readBlobFooter(f vfs.File) error {
	readable, err := sstable.NewSimpleReadable(f)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{}) // Closing it would close f.
	}
	return err
}
