package replica

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/bulk"
)

// A view is read in runs. An iterator keeps every memtable and file of its time, those of other groups
// too, so each run has its own, and none stays open while the stream waits; the view alone holds the moment.
//
// Small rows cost CPU, and are read one run after another, ahead of the stream. Large values lie in
// files of their own and cost a disk read each. There, a quick pass over the keys finds where each run ends,
// and several runs are read side by side.
const (
	runBytes  = 4 << 20
	runsAhead = 6
	// smallRowBytes is the mean row up to which a run counts as one of small rows.
	smallRowBytes = 1 << 10
)

// run is some consecutive rows, as batches of Sets.
type run struct {
	chunks [runBytes/chunkBytes + 1]pebble.Batch
	read   chan error
}

// ReadChunks passes the rows from lower to upper to write, in order. write must not keep a chunk.
func ReadChunks(ctx context.Context, view *pebble.Snapshot, lower, upper []byte, write func(chunk []byte) error) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	free, due := make(chan *run, runsAhead), make(chan *run, runsAhead)
	for range runsAhead {
		free <- &run{read: make(chan error, 1)}
	}
	readers.Go(func() {
		defer close(due)
		for large := false; lower != nil; {
			select {
			case r := <-free:
				lower, large = r.begin(view, lower, upper, large, &readers)
				due <- r
			case <-ctx.Done():
				return
			}
		}
	})
	for r := range due {
		if err := <-r.read; err != nil {
			return err
		}
		for i := 0; i < len(r.chunks) && !r.chunks[i].Empty(); i++ {
			if err := write(r.chunks[i].Repr()); err != nil {
				return err
			}
			r.chunks[i].Reset()
		}
		free <- r
	}
	return ctx.Err()
}

// begin reads the run that starts at lower, in the background if its rows are expected to be large.
// It returns where the next starts, or nil, and what to expect of it.
func (r *run) begin(view *pebble.Snapshot, lower, upper []byte, large bool, readers *sync.WaitGroup) (next []byte, nextLarge bool) {
	var rows int
	var err error
	if large {
		next, rows, err = scanRun(view, lower, upper, func(*pebble.Iterator) error { return nil })
	} else {
		next, rows, err = r.fill(view, lower, upper)
	}
	if large && err == nil {
		readers.Go(func() {
			_, _, err := r.fill(view, lower, upper) // It ends at next too.
			r.read <- err
		})
	} else {
		r.read <- err
	}
	return next, rows < runBytes/smallRowBytes
}

func (r *run) fill(view *pebble.Snapshot, lower, upper []byte) (next []byte, rows int, err error) {
	chunks, files := r.chunks[:], bulk.NewReader(view)
	defer files.Close()
	return scanRun(view, lower, upper, func(it *pebble.Iterator) error {
		if chunks[0].Len() >= chunkBytes && len(chunks) > 1 {
			chunks = chunks[1:]
		}
		value, err := it.ValueAndErr()
		if err == nil {
			value, err = files.Value(it.Key(), value)
		}
		if err != nil {
			return err
		}
		return chunks[0].Set(it.Key(), value, nil)
	})
}

// scanRun visits runBytes of rows from lower on, and returns the first key left over, or nil.
func scanRun(view *pebble.Snapshot, lower, upper []byte, visit func(*pebble.Iterator) error) (next []byte, rows int, err error) {
	it, err := view.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = cmp.Or(err, it.Close()) }()
	size := 0
	for it.First(); it.Valid(); it.Next() {
		if size >= runBytes {
			return bytes.Clone(it.Key()), rows, nil
		}
		if err := visit(it); err != nil {
			return nil, 0, err
		}
		size, rows = size+len(it.Key())+valueLen(it), rows+1
	}
	return nil, rows, nil
}

// valueLen reads no large value.
func valueLen(it *pebble.Iterator) int {
	value := it.LazyValue()
	if value.Fetcher != nil {
		return value.Len()
	}
	return bulk.Len(it.Key(), value.ValueOrHandle)
}
