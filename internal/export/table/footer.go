package table

import (
	"encoding/binary"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
)

// End closes a writer, and returns a footer to replace all of its file from an offset on, which leaves no page index. For a column
// without bounds the library writes one which says that each page has only empty strings. A reader that trusts it skips every row.
func End(w *parquet.GenericWriter[any]) (offset int64, footer []byte, err error) {
	if err := w.Close(); err != nil {
		return 0, nil, err
	}
	meta := w.File().Metadata()
	if len(meta.RowGroups) == 0 {
		return w.File().Size(), nil, nil
	}
	offset = meta.RowGroups[0].Columns[0].ColumnIndexOffset
	for _, group := range meta.RowGroups {
		for i := range group.Columns {
			c := &group.Columns[i]
			c.ColumnIndexOffset, c.ColumnIndexLength, c.OffsetIndexOffset, c.OffsetIndexLength = 0, 0, 0, 0
		}
	}
	footer, err = thrift.Marshal(new(thrift.CompactProtocol), meta)
	return offset, append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), "PAR1"...), err
}

func (t *Table) end() error {
	offset, footer, err := End(t.writer)
	if err == nil {
		_, err = t.file.WriteAt(footer, offset)
	}
	if err != nil {
		return err
	}
	return t.file.Truncate(offset + int64(len(footer)))
}
