package pack

import (
	"github.com/larkfeed/atmirror/internal/version"
)

// layoutWriters has one for each layout.
type layoutWriters struct {
	rows rowWriter
}

func (w *layoutWriters) of(clusterVersion int) layoutWriter {
	return &w.rows
}

// readers has one for each layout.
type readers struct {
	rows rowReader
}

// of also returns the version that brought a pack's layout.
func (r *readers) of(pack []byte) (Reader, int) {
	return &r.rows, version.First
}

// Version returns the cluster version that brought a pack's layout.
func Version(pack []byte) int {
	_, since := new(readers).of(pack)
	return since
}
