// Package table writes rows to a series of Parquet files, in bounded memory.
package table

import (
	"errors"
	"os"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/snappy"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"golang.org/x/sync/errgroup"
)

const (
	// A row group is held in memory, compressed, and is a query's unit of work. It ends at either bound.
	groupRows  = 120_000
	groupBytes = 64 << 20 // before compression
	fileBytes  = 512 << 20
	writeBytes = 1 << 20
)

// Record has the columns of a record.
type Record struct {
	DID        string `parquet:"did,dict"`
	Collection string `parquet:"collection,dict"`
	RKey       string `parquet:"rkey"`
	CID        string `parquet:"cid,uncompressed"`
	Record     string `parquet:"record,optional,json"`
	CBOR       []byte `parquet:"cbor,optional"`
	// FirstSeenAt is null for a record that was loaded.
	FirstSeenAt int64 `parquet:"first_seen_at,optional,timestamp(microsecond)"`
}

// Compression is Snappy or zstd. Tables should share one.
func Compression(useZstd bool) parquet.WriterOption {
	if useZstd {
		return parquet.Compression(&zstd.Codec{Level: zstd.SpeedFastest})
	}
	return parquet.Compression(&quickSnappy{})
}

// quickSnappy writes Snappy's format with a quicker search for matches than the library's default.
type quickSnappy struct{ snappy.Codec }

func (*quickSnappy) Encode(dst, src []byte) ([]byte, error) { return s2.EncodeSnappy(dst, src), nil }

// Files is where a table goes, one file at a time.
type Files interface {
	Create() (*os.File, error)
	// Finish is given the file once it is whole and on disk, and before it is closed.
	Finish(file *os.File, rows int64) error
}

// Table is given its rows column by column.
type Table struct {
	files   Files
	options []parquet.WriterOption
	columns [][]parquet.Value // the rows in hand
	text    []byte            // holds their strings
	bytes   int               // of those, and of the open row group

	file                  *os.File
	writer                *parquet.GenericWriter[any]
	syncing               errgroup.Group
	rows, inFile, inGroup int64
}

// New returns a table with the columns of a struct.
func New(files Files, row any, compression parquet.WriterOption) *Table {
	schema := parquet.SchemaOf(row)
	t := &Table{files: files, options: []parquet.WriterOption{schema, compression, parquet.WriteBufferSize(writeBytes)}, columns: make([][]parquet.Value, len(schema.Fields()))}
	// Nobody looks for a range of these, and their bounds would be slow to find and large to keep.
	for _, column := range []string{"cid", "record", "cbor"} {
		t.options = append(t.options, parquet.SkipPageBounds(column), parquet.SkipPageStatistics(column))
	}
	t.syncing.SetLimit(1)
	return t
}

// Rows counts those that have been flushed.
func (t *Table) Rows() int64 { return t.rows }

// Add gives a column its next value, which must stay unchanged until Flush.
func (t *Table) Add(column int, value []byte) {
	t.columns[column] = append(t.columns[column], parquet.ByteArrayValue(value))
	t.bytes += len(value)
}

// AddOptional is Add for a column in which an empty value is null.
func (t *Table) AddOptional(column int, value []byte) {
	v := parquet.NullValue()
	if len(value) > 0 {
		v = parquet.ByteArrayValue(value).Level(0, 1, column)
	}
	t.columns[column] = append(t.columns[column], v)
	t.bytes += len(value)
}

// AddStrings is Add for the first columns.
func (t *Table) AddStrings(values ...string) {
	for column, value := range values {
		t.text = append(t.text, value...)
		t.Add(column, t.text[len(t.text)-len(value):])
	}
}

// AddInt is Add for a column of integers.
func (t *Table) AddInt(column int, value int64) {
	t.columns[column] = append(t.columns[column], parquet.Int64Value(value))
}

// AddOptionalInt is AddInt for a column in which 0 is null.
func (t *Table) AddOptionalInt(column int, value int64) {
	v := parquet.NullValue()
	if value != 0 {
		v = parquet.Int64Value(value).Level(0, 1, column)
	}
	t.columns[column] = append(t.columns[column], v)
}

// AddRow is Add for a row that was read from such a table.
func (t *Table) AddRow(row parquet.Row) {
	for column, value := range row {
		if t.columns[column] = append(t.columns[column], value); value.Kind() == parquet.ByteArray {
			t.bytes += len(value.ByteArray())
		}
	}
}

// Flush passes the rows in hand to a file.
func (t *Table) Flush() error {
	rows := int64(len(t.columns[0]))
	if rows == 0 {
		return nil
	} else if err := t.Open(); err != nil {
		return err
	}
	for i, column := range t.writer.ColumnWriters() {
		if _, err := column.WriteRowValues(t.columns[i]); err != nil {
			return err
		}
		t.columns[i] = t.columns[i][:0]
	}
	t.text = t.text[:0]
	if t.rows, t.inFile, t.inGroup = t.rows+rows, t.inFile+rows, t.inGroup+rows; t.inGroup < groupRows && t.bytes < groupBytes {
		return nil
	}
	t.inGroup, t.bytes = 0, 0
	if err := t.writer.Flush(); err != nil {
		return err
	} else if t.writer.Size() >= fileBytes {
		return t.Close()
	}
	t.syncing.TryGo(t.file.Sync) // The disk works meanwhile, and not only when the file is closed.
	return nil
}

// Open begins a file, unless one is open.
func (t *Table) Open() (err error) {
	if t.file != nil {
		return nil
	}
	if t.file, err = t.files.Create(); err == nil {
		t.writer, t.inFile, t.inGroup = parquet.NewGenericWriter[any](t.file, t.options...), 0, 0
	}
	return err
}

// Close finishes the open file, if any.
func (t *Table) Close() error {
	if t.file == nil {
		return nil
	}
	err := errors.Join(t.end(), t.syncing.Wait(), t.file.Sync())
	if err == nil {
		err = t.files.Finish(t.file, t.inFile)
	}
	return errors.Join(err, t.Abandon())
}

// Abandon closes the open file, if any, as it is.
func (t *Table) Abandon() (err error) {
	if t.file != nil {
		err = errors.Join(t.syncing.Wait(), t.file.Close())
	}
	t.file, t.writer = nil, nil
	return err
}
