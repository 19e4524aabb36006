package store

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/version"
)

// LogHeader is what a reader of the change log needs of the [Header]. Every entry and every page takes one, and the whole takes over twice as long to decode.
type LogHeader struct {
	Changes  ChangeLog
	Erasures uint32
}

// These are the keys of the header's fields.
const (
	formatField   = 1
	changesField  = 40
	erasuresField = 81
)

// decode reports false if the row needs [View.Header], which says what is wrong with it.
func (h *LogHeader) decode(row []byte) bool {
	*h = LogHeader{}
	r := dagcbor.NewReader(row)
	for range r.Len(dagcbor.Map) {
		switch r.Int() {
		case formatField:
			if r.Int() > version.Newest {
				return false
			}
		case changesField:
			if cbor.Unmarshal(r.Skip(), &h.Changes) != nil {
				return false
			}
		case erasuresField:
			h.Erasures = uint32(r.Int())
		default:
			r.Skip()
		}
	}
	return r.End() == nil
}

// LogHeader returns the shard's.
func (v View) LogHeader() (h LogHeader, err error) {
	decoded := false
	if _, err = v.Get(v.Shard.Key(kv.TagHeader), func(row []byte) error { decoded = h.decode(row); return nil }); decoded || err != nil {
		return h, err
	}
	whole, err := v.Header()
	return LogHeader{whole.Changes, whole.Erasures}, err
}
