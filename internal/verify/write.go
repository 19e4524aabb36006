package verify

import (
	"io"
	"iter"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// WriteExport writes a repo as a CAR, in bounded memory, from its commit block and its entries in
// path order. The commit comes first, then records and rebuilt nodes, children before parents.
//
// Each CID must have been computed from its record, as the store's are. The root is written only
// if they give the commit's tree, so output that ends in an error never verifies. A refused record leaves a hole.
func WriteExport(w io.Writer, commitBlock []byte, entries iter.Seq2[atp.Entry, error]) error {
	const flushBytes = 64 << 10
	commit, err := ParseCommit(commitBlock)
	if err != nil {
		return err
	}
	out := car.AppendBlock(car.AppendHeader(nil, commit.CID), commit.CID, commitBlock)
	tree := RootBuilder{OnNode: func(cid atp.CID, block []byte) { out = car.AppendBlock(out, cid, block) }}
	var e atp.Entry
	for e, err = range entries {
		if err == nil && e.Record == nil {
			err = flaw.Malformed("there is no record at %s", e.Path)
		}
		if err == nil {
			err = tree.AddEntry(e)
		}
		if err != nil {
			return err
		}
		if !e.Refused() {
			out = car.AppendBlock(out, e.CID, e.Record)
		}
		if len(out) >= flushBytes {
			if _, err := w.Write(out); err != nil {
				return err
			}
			out = out[:0]
		}
	}
	if root := tree.Root(); root != commit.Data {
		return flaw.Malformed("records give the root %s, but the commit signs %s", root, commit.Data)
	}
	_, err = w.Write(out)
	return err
}
