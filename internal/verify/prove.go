package verify

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
	"github.com/larkfeed/atmirror/internal/verify/mst"
)

// Prove checks a #commit's blocks and ops. It returns the net ops in path order, without those
// that change nothing, and the root that undoing them leads to. That root is PrevData if the
// message has one; the ops may be applied only to a repo that is at it. Records alias the frame.
func (e *Event) Prove() (ops []atp.Op, prev atp.CID, err error) {
	if a := e.ahead; a != nil {
		return a.ops, a.prev, a.proof
	}
	if e.Kind != KindCommit {
		return nil, prev, flaw.Malformed("a %s frame proves nothing", e.Kind)
	}
	if e.chainErr != nil {
		return nil, prev, e.chainErr
	}
	commit, err := e.Commit()
	if err != nil {
		return nil, prev, err
	}
	if ops, err = readOps(e.ops); err != nil {
		return nil, prev, err
	}
	p := provers.Get().(*prover)
	defer p.release(len(e.Blocks))
	if err := p.load(e.Blocks, commit); err != nil {
		return nil, prev, err
	}
	if err := p.attachRecords(ops); err != nil {
		return nil, prev, err
	}
	if prev, err = p.invert(commit.Data, ops); err != nil {
		return nil, prev, err
	}
	if !e.PrevData.IsZero() && prev != e.PrevData {
		return nil, atp.CID{}, flaw.Malformed("ops invert to %s, not to prevData %s", prev, e.PrevData)
	}
	return ops, prev, nil
}

// readOps decodes ops and merges those on one path. The reference host reports each write of a
// batch, so a path can be created and then deleted, the second op without prev. Only the first
// op's prev and the last one's CID matter, and the inversion tests both.
func readOps(encoded []byte) ([]atp.Op, error) {
	if encoded == nil {
		return []atp.Op{}, nil
	}
	in := dagcbor.NewReader(encoded)
	count := in.Len(dagcbor.Array)
	if count > MaxOps {
		return nil, flaw.Limit("commit has %d ops, more than %d", count, MaxOps)
	}
	ops := make([]atp.Op, count)
	for i := range ops {
		readOp(&in, &ops[i])
	}
	if in.Err() != nil {
		return nil, flaw.Malformed("ops: %w", in.Err())
	}
	for i := range ops {
		op := &ops[i]
		if op.Path == "" || len(op.Path) > mst.MaxKeyBytes {
			return nil, flaw.Malformed("op has a path of %d bytes", len(op.Path))
		}
		if op.Action == 0 { // The set of actions is open, and the inversion shows whether the CIDs tell all.
			op.Action = actionOf(op)
		}
		if (op.Action == atp.Delete) != op.CID.IsZero() {
			return nil, flaw.Malformed("op on %.80q has a cid that does not suit its action", op.Path)
		}
	}
	slices.SortStableFunc(ops, func(a, b atp.Op) int { return strings.Compare(a.Path, b.Path) })
	net := ops[:0]
	for i := 0; i < len(ops); {
		op := ops[i]
		if op.Action == atp.Create && !op.Prev.IsZero() {
			return nil, flaw.Malformed("create of %.80q has a prev", op.Path)
		} else if op.Action != atp.Create && op.Prev.IsZero() {
			return nil, flaw.Incomplete("%s of %.80q has no prev", op.Action, op.Path)
		}
		for ; i < len(ops) && ops[i].Path == op.Path; i++ {
			op.CID, op.Odd = ops[i].CID, ops[i].Odd
		}
		if op.Action = actionOf(&op); op.CID != op.Prev {
			net = append(net, op)
		}
	}
	return net, nil
}

func actionOf(op *atp.Op) atp.Action {
	switch {
	case op.CID.IsZero():
		return atp.Delete
	case op.Prev.IsZero():
		return atp.Create
	}
	return atp.Update
}

func readOp(in *dagcbor.Reader, op *atp.Op) {
	for n := in.Len(dagcbor.Map); n > 0 && in.Err() == nil; n-- {
		switch string(in.Text()) {
		case "cid":
			op.CID, op.Odd = readOptionalCID(in)
		case "prev":
			op.Prev, op.OddPrev = readOptionalCID(in)
		case "path":
			op.Path = string(in.Text())
		case "action":
			name := in.Text()
			for a := atp.Create; a <= atp.Delete; a++ {
				if string(name) == a.String() {
					op.Action = a
				}
			}
		default:
			in.Skip()
		}
	}
}

func readOptionalCID(in *dagcbor.Reader) (atp.CID, atp.OddCID) {
	if in.Null() {
		return atp.CID{}, ""
	}
	return atp.CIDOf(atp.ReadAnyLink(in))
}

// prover holds the working memory of one proof.
type prover struct {
	blocks map[atp.CID][]byte
	find   func(*atp.CID) []byte
	tree   mst.Partial
	keys   []byte
}

var provers = sync.Pool{New: func() any {
	p := &prover{blocks: map[atp.CID][]byte{}}
	p.find = func(cid *atp.CID) []byte { return p.blocks[*cid] }
	return p
}}

// release keeps p for the next proof, unless a rare large one has grown it: clearing a map
// costs as much as the most that it ever held.
func (p *prover) release(carBytes int) {
	if carBytes <= 64<<10 && len(p.blocks) <= 56 {
		clear(p.blocks)
		provers.Put(p)
	}
}

// load checks and indexes the blocks of a CAR whose commit has been checked already.
func (p *prover) load(data []byte, commit Commit) error {
	blocks := car.FromBytes(data)
	if _, err := blocks.Root(); err != nil {
		return err
	}
	for {
		b, err := blocks.Next(MaxCommitBlocksBytes)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && (*b.CID != commit.CID || string(b.Data) != string(commit.Block)) {
			err = b.Check()
		}
		if err != nil {
			return err
		}
		p.blocks[*b.CID] = b.Data
	}
}

func (p *prover) attachRecords(ops []atp.Op) error {
	total := 0
	for i := range ops {
		op := &ops[i]
		if op.Action == atp.Delete {
			continue
		}
		if op.Record = p.blocks[op.CID]; !op.CID.Valid() {
			op.Record = atp.Record{}
		} else if op.Record == nil {
			return flaw.Incomplete("record %s of %.80q is missing", op.CID, op.Path)
		}
		if total += len(op.Record); total > MaxOpsBytes {
			return flaw.Limit("commit's records total more than %d bytes", MaxOpsBytes)
		}
	}
	return nil
}

// invert undoes ops on the tree under root. Any order gives the same root but may need other
// nodes; hosts are tested against deletes first, so we follow that.
func (p *prover) invert(root atp.CID, ops []atp.Op) (atp.CID, error) {
	p.tree.Reset(root, p.find)
	p.keys = p.keys[:0]
	for _, deletes := range [...]bool{true, false} {
		for i := range ops {
			if op := &ops[i]; (op.Action == atp.Delete) == deletes {
				if err := p.undo(op); err != nil {
					return atp.CID{}, err
				}
			}
		}
	}
	return p.tree.Root()
}

func (p *prover) undo(op *atp.Op) error {
	prev := &op.Prev
	if op.Action == atp.Create {
		prev = nil
	}
	p.keys = append(p.keys, op.Path...)
	held, err := p.tree.Set(p.keys[len(p.keys)-len(op.Path):], prev, op.OddPrev)
	if err != nil {
		return err
	}
	if held == nil && op.Action != atp.Delete || held != nil && *held != op.CID {
		return flaw.Malformed("the signed tree does not show the %s of %.80q", op.Action, op.Path)
	}
	return nil
}
