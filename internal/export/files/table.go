package files

import (
	"errors"
	"fmt"
	"os"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

const (
	// A row group is held in memory, compressed, and is a query's unit of work. It ends at either bound.
	groupRows  = 120_000
	groupBytes = 64 << 20 // before compression
	fileBytes  = 512 << 20
	writeBytes = 1 << 20
)

// table is one worker's series of files in one directory. Rows are given column by column.
type table struct {
	prefix   string // of the files' paths
	options  []parquet.WriterOption
	finished func(path string) error // may be nil
	columns  [][]parquet.Value       // the rows in hand
	bytes    int                     // of those, and of the open row group

	file        *os.File
	writer      *parquet.GenericWriter[any]
	syncing     errgroup.Group
	files       int
	rows, group int64
}

func newTable(prefix string, row any, options ...parquet.WriterOption) *table {
	schema := parquet.SchemaOf(row)
	t := &table{prefix: prefix, options: append(options, schema, parquet.WriteBufferSize(writeBytes)), columns: make([][]parquet.Value, len(schema.Fields()))}
	t.syncing.SetLimit(1)
	return t
}

// add gives a column its next value, which must stay unchanged until flush.
func (t *table) add(column int, value []byte) {
	t.columns[column] = append(t.columns[column], parquet.ByteArrayValue(value))
	t.bytes += len(value)
}

// addOptional is add for a column in which an empty value is null.
func (t *table) addOptional(column int, value []byte) {
	v := parquet.NullValue()
	if len(value) > 0 {
		v = parquet.ByteArrayValue(value).Level(0, 1, column)
	}
	t.columns[column] = append(t.columns[column], v)
	t.bytes += len(value)
}

// flush passes the rows in hand to a file.
func (t *table) flush() error {
	rows := int64(len(t.columns[0]))
	if rows == 0 {
		return nil
	} else if err := t.open(); err != nil {
		return err
	}
	for i, column := range t.writer.ColumnWriters() {
		if _, err := column.WriteRowValues(t.columns[i]); err != nil {
			return err
		}
		t.columns[i] = t.columns[i][:0]
	}
	if t.rows, t.group = t.rows+rows, t.group+rows; t.group < groupRows && t.bytes < groupBytes {
		return nil
	}
	t.group, t.bytes = 0, 0
	if err := t.writer.Flush(); err != nil {
		return err
	} else if t.writer.Size() >= fileBytes {
		return t.close()
	}
	t.syncing.TryGo(t.file.Sync) // The disk works meanwhile, and not only when the file is closed.
	return nil
}

func (t *table) open() (err error) {
	if t.file != nil {
		return nil
	}
	if t.file, err = os.Create(fmt.Sprintf("%s-%05d.parquet", t.prefix, t.files)); err == nil {
		t.writer = parquet.NewGenericWriter[any](t.file, t.options...)
		t.files++
	}
	return err
}

// close ends the open file, if any, and has it on disk.
func (t *table) close() error {
	if t.file == nil {
		return nil
	}
	err := errors.Join(t.writer.Close(), t.syncing.Wait(), t.file.Sync(), t.file.Close())
	if err == nil && t.finished != nil {
		err = t.finished(t.file.Name())
	}
	t.file = nil
	return err
}
