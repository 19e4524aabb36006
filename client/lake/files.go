package lake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"github.com/parquet-go/parquet-go"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/export/table"
)

// output is new files of one partition.
type output struct {
	session          *session
	ctx              context.Context
	partition        string
	records, deletes *table.Table
	names            []string // of all that were begun
	files            []file   // those that are finished
	// tombstones and due describe the open file of deletes.
	tombstones, due int64
}

func (s *session) newOutput(ctx context.Context, partition string) *output {
	o := &output{session: s, ctx: ctx, partition: partition}
	o.records = table.New(&series{output: o, dir: recordsDir}, recordRow{}, s.compression)
	o.deletes = table.New(&series{output: o, dir: deletesDir}, deleteRow{}, s.compression)
	return o
}

func (o *output) addRecord(did string, op *client.Op, version int64) {
	collection, rkey := op.Split()
	o.records.AddStrings(did, collection, rkey, op.CID)
	o.records.AddOptional(jsonColumn, op.Record)
	o.records.AddOptional(cborColumn, op.RecordCBOR)
	o.records.AddOptionalInt(firstSeenColumn, op.FirstSeenUS)
	o.records.AddInt(versionColumn, version)
}

func (o *output) addTombstone(did, collection, rkey string, t tombstone) {
	o.deletes.AddStrings(did, collection, rkey)
	o.deletes.AddInt(cancelsColumn, t.version)
	o.deletes.AddInt(dueColumn, t.due)
	o.tombstones, o.due = o.tombstones+1, min(cmp.Or(o.due, t.due), t.due)
}

// flush keeps each file of tombstones small enough for a compaction's memory.
func (o *output) flush() error {
	if o.tombstones >= o.session.sizes.tombstones {
		return o.close()
	}
	return errors.Join(o.records.Flush(), o.deletes.Flush())
}

// close finishes the open files: the rows first, since the tombstones may cancel some.
func (o *output) close() error {
	for _, t := range []*table.Table{o.records, o.deletes} {
		if err := t.Flush(); err != nil {
			return err
		} else if err := t.Close(); err != nil {
			return err
		}
	}
	o.tombstones, o.due = 0, 0
	return nil
}

// release leaves the files to the sweep, unless they have been committed.
func (o *output) release() {
	_, _ = o.records.Abandon(), o.deletes.Abandon() // Nobody will read those.
	for _, name := range o.names {
		o.session.unfinished.Delete(name)
	}
}

// series is an output's files in one directory.
type series struct {
	*output
	dir, name string
}

func (s *series) Create() (*os.File, error) {
	s.name = fileName(s.dir, s.session.term, s.session.files.Add(1))
	s.names = append(s.names, s.name)
	s.session.unfinished.Store(s.name, nil)
	return s.session.store.create(s.name)
}

func (s *series) Finish(written *os.File, rows int64) error {
	info, err := written.Stat()
	if err != nil {
		return err
	}
	f := file{Name: s.name, Partition: s.partition, Rows: rows, Bytes: info.Size()}
	if f.hasTombstones() {
		f.Due = s.due
	}
	s.files = append(s.files, f)
	return s.session.store.finish(s.ctx, s.name, written)
}

// rowsAtOnce is the most that scan hands over.
const rowsAtOnce = 1024

// scan calls take with each run of a file's rows, which are good only until it returns.
func scan(ctx context.Context, st store, name string, take func([]parquet.Row) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
	}()
	file, err := st.open(ctx, name)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	parsed, err := parquet.OpenFile(file, info.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return err
	}
	rows := make([]parquet.Row, rowsAtOnce)
	for _, group := range parsed.RowGroups() {
		if path.Dir(name) == recordsDir && len(group.ColumnChunks()) <= versionColumn { // It is of layout 1.
			conversion, err := parquet.Convert(parquet.SchemaOf(recordRow{}), group.Schema())
			if err != nil {
				return err
			}
			group = parquet.ConvertRowGroup(group, conversion)
		}
		if err := scanGroup(ctx, group, rows, take); err != nil {
			return err
		}
	}
	return nil
}

// scanGroup asks for no rows past the end, for each of which the library would try to read a page.
func scanGroup(ctx context.Context, group parquet.RowGroup, rows []parquet.Row, take func([]parquet.Row) error) error {
	reader := group.Rows()
	defer reader.Close()
	for left := int(group.NumRows()); left > 0 && ctx.Err() == nil; {
		n, err := reader.ReadRows(rows[:min(left, len(rows))])
		if left -= n; err != nil && (left > 0 || !errors.Is(err, io.EOF)) {
			return err
		} else if err := take(rows[:n]); err != nil {
			return err
		}
	}
	return ctx.Err()
}
