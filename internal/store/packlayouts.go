package store

import (
	"bytes"

	"github.com/larkfeed/atmirror/internal/version"
)

// packWriters has one for each layout.
type packWriters struct {
	rows    rowWriter
	columns columnWriter
}

func (w *packWriters) of(clusterVersion int) packWriter {
	if clusterVersion >= version.PacksInColumns {
		return &w.columns
	}
	return &w.rows
}

// packReaders has one for each layout.
type packReaders struct {
	rows    rowReader
	columns columnReader
}

// of also returns the version that brought a pack's layout.
func (r *packReaders) of(pack []byte) (packReader, int) {
	if bytes.HasPrefix(pack, []byte(columnsMark)) {
		return &r.columns, version.PacksInColumns
	}
	return &r.rows, version.First
}
