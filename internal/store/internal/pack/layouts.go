package pack

import (
	"bytes"

	"github.com/larkfeed/atmirror/internal/version"
)

// layoutWriters has one for each layout.
type layoutWriters struct {
	rows    rowWriter
	columns columnWriter
}

func (w *layoutWriters) of(clusterVersion int) layoutWriter {
	if clusterVersion >= version.PacksInColumns {
		return &w.columns
	}
	return &w.rows
}

// readers has one for each layout.
type readers struct {
	rows    rowReader
	columns columnReader
}

// of also returns the version that brought a pack's layout.
func (r *readers) of(pack []byte) (Reader, int) {
	if bytes.HasPrefix(pack, []byte(columnsMark)) {
		return &r.columns, version.PacksInColumns
	}
	return &r.rows, version.First
}

// Version returns the cluster version that brought a pack's layout.
func Version(pack []byte) int {
	if hasSum(pack) {
		return version.Sixth
	}
	_, since := new(readers).of(pack)
	return since
}
