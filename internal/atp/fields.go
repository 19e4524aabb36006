package atp

import (
	"iter"

	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
)

// Fields yields the names and values of the map at path, or nothing. A name is not copied, and need not be UTF-8.
func (r Record) Fields(path ...string) iter.Seq2[[]byte, Record] {
	return func(yield func([]byte, Record) bool) { r.eachField(path, yield) }
}

func (r Record) eachField(path []string, yield func([]byte, Record) bool) {
	in := r.seek(path)
	for range in.Len(dagcbor.Map) {
		if name, value := in.Text(), in.Skip(); in.Err() != nil || !yield(name, value) {
			return
		}
	}
}
