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

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/compress/snappy"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/export"
)

// The directories of the two tables.
const (
	RecordsDir = "records"
	ReposDir   = "repos"
)

// The columns, in the order in which worker.take fills them.
type (
	recordRow struct {
		DID        string `parquet:"did,dict"`
		Collection string `parquet:"collection,dict"`
		RKey       string `parquet:"rkey"`
		CID        string `parquet:"cid,uncompressed"`
		Record     string `parquet:"record,optional,json"`
		CBOR       []byte `parquet:"cbor,optional"`
	}
	repoRow struct {
		DID    string `parquet:"did"`
		Rev    string `parquet:"rev"`
		Handle string `parquet:"handle,optional"`
		Host   string `parquet:"host,optional,dict"`
	}
)

// Options say how the files are written.
type Options struct {
	Workers int
	// Zstd takes the place of Snappy. The files are a fifth smaller, for about 40% more of the command's
	// CPU time, so choose it where the disk or the network is the limit. See journal/export.md.
	Zstd bool
	// Finished, if set, is given each file once it is closed, and may take it away.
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
	var codec compress.Codec = &quickSnappy{}
	if o.Zstd {
		codec = &zstd.Codec{Level: zstd.SpeedFastest}
	}
	group, ctx := errgroup.WithContext(context.Background())
	pages, all := make(chan *export.Frame, 4*o.Workers), make([]*worker, o.Workers)
	for i := range all {
		all[i] = newWorker(dir, i, parquet.Compression(codec))
		all[i].records.finished, all[i].repos.finished = o.Finished, o.Finished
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
		sum.Repos, sum.Records = sum.Repos+w.repos.rows, sum.Records+w.records.rows
	}
	return sum, err
}

// quickSnappy writes Snappy's format with a quicker search for matches than the library's default.
type quickSnappy struct{ snappy.Codec }

func (*quickSnappy) Encode(dst, src []byte) ([]byte, error) { return s2.EncodeSnappy(dst, src), nil }

type worker struct {
	records, repos *table
	text           []byte // holds the values of the rows in hand
}

func newWorker(dir string, number int, compression parquet.WriterOption) *worker {
	name := fmt.Sprintf("part-%03d", number)
	return &worker{
		// Nobody looks for a range of these, and their bounds would be slow to find and large to keep.
		records: newTable(filepath.Join(dir, RecordsDir, name), recordRow{}, compression,
			parquet.SkipPageBounds("cid"), parquet.SkipPageBounds("record"), parquet.SkipPageBounds("cbor"),
			parquet.SkipPageStatistics("cid"), parquet.SkipPageStatistics("record"), parquet.SkipPageStatistics("cbor")),
		repos: newTable(filepath.Join(dir, ReposDir, name), repoRow{}, compression),
	}
}

// run writes pages until there are no more. The first worker always leaves files, so that an empty export can be queried.
func (w *worker) run(pages <-chan *export.Frame, first bool) (err error) {
	defer func() { err = errors.Join(err, w.records.close(), w.repos.close()) }()
	if first {
		if err := errors.Join(w.records.open(), w.repos.open()); err != nil {
			return err
		}
	}
	for frame := range pages {
		w.text = w.text[:0]
		if err := frame.EachItem(w.take); err != nil {
			return err
		}
		if err := errors.Join(w.records.flush(), w.repos.flush()); err != nil {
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
		w.repos.add(0, did)
		w.repos.add(1, []byte(part.Rev.String()))
		w.repos.addOptional(2, []byte(strings.ToValidUTF8(part.Handle, "\uFFFD")))
		w.repos.addOptional(3, []byte(strings.ToValidUTF8(part.Host, "\uFFFD")))
	}
	return part.EachOp(func(op *atp.Op) {
		collection, rkey := atp.SplitPath(op.Path)
		w.records.add(0, did)
		w.records.add(1, w.keep(append(w.text, collection...)))
		w.records.add(2, w.keep(append(w.text, rkey...)))
		withCID := op.Odd.AppendTextOr(w.text, &op.CID)
		w.records.add(3, w.keep(withCID))
		var asJSON, asCBOR []byte = nil, op.Record
		if withJSON, err := op.Record.AppendJSON(w.text); err == nil {
			asJSON, asCBOR = w.keep(withJSON), nil
		} else if op.Refused() {
			asCBOR = nil
		}
		w.records.addOptional(4, asJSON)
		w.records.addOptional(5, asCBOR)
	})
}
