package store

import (
	"github.com/larkfeed/atmirror/internal/version"
)

// packWriters has one for each layout.
type packWriters struct {
	rows rowWriter
}

func (w *packWriters) of(clusterVersion int) packWriter {
	return &w.rows
}

// packReaders has one for each layout.
type packReaders struct {
	rows rowReader
}

// of also returns the version that brought a pack's layout.
func (r *packReaders) of(pack []byte) (packReader, int) {
	return &r.rows, version.First
}
