package backup

import (
	"context"
	"io"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

// mayHaveHoles reports whether some repos' states may be lost, but not all.
func (g grade) mayHaveHoles() bool { return !g.empty && g.losesApps && g.losesLog }

func filled(shard int, salvage, other replica.Rows) replica.Rows {
	return func(write func([]byte) error) error {
		return shardbackup.Fill(store.Shard(shard), salvage, other, write)
	}
}

// rowsOf can be read again and again.
func (c *Chain) rowsOf(shard int) replica.Rows {
	return func(write func([]byte) error) error {
		dumps, err := c.dumps(shard)
		if err != nil {
			return err
		}
		return wholeRows(dumps)(write)
	}
}

// storedRows is rowsOf for an archive. They end without an error only if every checksum has held.
func storedRows(ctx context.Context, a *archive.Archive, shard int, chain archive.Chain) replica.Rows {
	return func(write func([]byte) error) error {
		all := readParts(ctx, a, chain)
		defer all.close()
		dumps, err := all.dumps(shard)
		if err != nil {
			return err
		} else if err := wholeRows(dumps)(write); err != nil {
			return err
		}
		return all.each((*archive.PartReader).Check)
	}
}

// writeFilledPart is writePart for a salvage that takes what it can from another chain.
func writeFilledPart(ctx context.Context, a *archive.Archive, chain, other archive.Chain, salvage *replica.DumpReader, rest io.Reader) error {
	shard := int(salvage.Group)
	stream := Piped(func(w io.Writer) error {
		err := salvage.Rewrite(w, filled(shard, salvage.Each, storedRows(ctx, a, shard, other)))
		if err == nil {
			_, err = io.Copy(io.Discard, rest)
		}
		return err
	})
	defer stream.Close()
	dump, err := replica.ReadDump(stream, salvage.Group)
	if err != nil {
		return err
	}
	return writePart(ctx, a, chain, dump, stream)
}
