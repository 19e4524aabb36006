package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// ReadAheadRecords is the size from which a copy is worth a second core: 15 ms of work.
const ReadAheadRecords = 10_000

// Export writes a repo's copy as a CAR, its tree rebuilt. It fails with
// ErrCorrupt rather than end one whose records do not give the signed root. v must be a snapshot.
func (v View) Export(w io.Writer, did string, s *actor.State) error {
	if err := CheckCommit(did, s); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(w, int(min(4096+400*s.Records, 256<<10)))
	err := verify.WriteExport(buffered, []byte(s.Commit), entriesOf(s, v.rowsInRuns(s.Copy)))
	if errors.Is(err, verify.ErrMalformed) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	return buffered.Flush()
}

// whole reads all of a repo's records.
func (v View) whole(s *actor.State) iter.Seq2[atp.Entry, error] {
	return entriesOf(s, v.recordRows(s.Copy, "", "", false))
}

func entriesOf(s *actor.State, rows iter.Seq2[kv.Row, error]) iter.Seq2[atp.Entry, error] {
	if s.Records >= ReadAheadRecords {
		rows = syncx.Ahead(rows, func(r kv.Row) int { return len(r.Key) + len(r.Value) }) // Unpacking is half the work.
	}
	return entries(rows)
}
