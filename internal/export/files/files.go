// Package files writes an export as Parquet: the records in one directory and their
// repos in another. Each worker takes any frame, and has files of its own.
package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/export/table"
)

// The directories of the two tables.
const (
	RecordsDir = "records"
	ReposDir   = "repos"
)

// repoRow has the columns in the order in which worker.take fills them.
type repoRow struct {
	DID    string `parquet:"did"`
	Rev    string `parquet:"rev"`
	Handle string `parquet:"handle,optional"`
	Host   string `parquet:"host,optional,dict"`
}

// Options say how the files are written.
type Options struct {
	Workers int
	// Zstd takes the place of Snappy. The files are a fifth smaller, for about 40% more of the command's
	// CPU time, so choose it where the disk or the network is the limit. See journal/export.md.
	Zstd bool
	// Finished, if set, is given each file once it is whole, and may take it away.
	Finished func(path string) error
}

// Summary is what an export holds, and where the feed goes on from it.
type Summary struct {
	Repos, Records int64
	Cursor         string
}

// Write reads a node's frames to their end, into an empty directory. It returns once the files are on disk.
func Write(dir string, frames io.Reader, o Options) (sum Summary, err error) {
	for _, name := range []string{RecordsDir, ReposDir} {
		if err := os.Mkdir(filepath.Join(dir, name), 0o777); err != nil {
			return sum, err
		}
	}
	compression := table.Compression(o.Zstd)
	group, ctx := errgroup.WithContext(context.Background())
	pages, all := make(chan *export.Frame, 4*o.Workers), make([]*worker, o.Workers)
	for i := range all {
		all[i] = newWorker(dir, i, compression, o.Finished)
		group.Go(func() error { return all[i].run(pages, i == 0) })
	}
	sum.Cursor, err = export.Receive(frames, dir, func(frame *export.Frame) error {
		select {
		case pages <- frame:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	close(pages)
	err = cmp.Or(group.Wait(), err)
	for _, w := range all {
		sum.Repos, sum.Records = sum.Repos+w.repos.Rows(), sum.Records+w.records.Rows()
	}
	return sum, err
}

// series is one worker's files in one directory.
type series struct {
	prefix   string                  // of their paths
	finished func(path string) error // may be nil
	count    int
}

func (s *series) Create() (*os.File, error) {
	s.count++
	return os.Create(fmt.Sprintf("%s-%05d.parquet", s.prefix, s.count-1))
}

func (s *series) Finish(file *os.File, _ int64) error {
	if s.finished == nil {
		return nil
	}
	return s.finished(file.Name())
}

type worker struct {
	records, repos *table.Table
	text           []byte // holds the values of the rows in hand
}

func newWorker(dir string, number int, compression parquet.WriterOption, finished func(string) error) *worker {
	name := fmt.Sprintf("part-%03d", number)
	return &worker{
		records: table.New(&series{prefix: filepath.Join(dir, RecordsDir, name), finished: finished}, table.Record{}, compression),
		repos:   table.New(&series{prefix: filepath.Join(dir, ReposDir, name), finished: finished}, repoRow{}, compression),
	}
}

// run writes pages until there are no more. The first worker always leaves files, so that an empty export can be queried.
func (w *worker) run(pages <-chan *export.Frame, first bool) (err error) {
	defer func() { err = errors.Join(err, w.records.Close(), w.repos.Close()) }()
	if first {
		if err := errors.Join(w.records.Open(), w.repos.Open()); err != nil {
			return err
		}
	}
	for frame := range pages {
		w.text = w.text[:0]
		if err := frame.EachItem(w.take); err != nil {
			return err
		}
		if err := errors.Join(w.records.Flush(), w.repos.Flush()); err != nil {
			return err
		}
		frame.Recycle()
	}
	return nil
}

// keep is given text with something appended, and returns that.
func (w *worker) keep(longer []byte) []byte {
	added := longer[len(w.text):]
	w.text = longer
	return added
}

func (w *worker) take(item changelog.Item) error {
	part, err := changelog.DecodePart(item.Data)
	if err != nil {
		return err
	} else if part.Kind != app.Snapshot || part.Since != 0 {
		return errors.New("something else has read from the export's consumer")
	}
	did := []byte(part.DID)
	if !item.More {
		w.repos.Add(0, did)
		w.repos.Add(1, []byte(part.Rev.String()))
		w.repos.AddOptional(2, []byte(strings.ToValidUTF8(part.Handle, "\uFFFD")))
		w.repos.AddOptional(3, []byte(strings.ToValidUTF8(part.Host, "\uFFFD")))
	}
	return part.EachOp(func(op *atp.Op) {
		collection, rkey := atp.SplitPath(op.Path)
		w.records.Add(0, did)
		w.records.Add(1, w.keep(append(w.text, collection...)))
		w.records.Add(2, w.keep(append(w.text, rkey...)))
		withCID := op.Odd.AppendTextOr(w.text, &op.CID)
		w.records.Add(3, w.keep(withCID))
		var asJSON, asCBOR []byte = nil, op.Record
		if withJSON, err := op.Record.AppendJSON(w.text); err == nil {
			asJSON, asCBOR = w.keep(withJSON), nil
		} else if op.Refused() {
			asCBOR = nil
		}
		w.records.AddOptional(4, asJSON)
		w.records.AddOptional(5, asCBOR)
		w.records.AddOptionalInt(6, int64(op.FirstSeen))
	})
}
