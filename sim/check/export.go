package check

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/wire"
)

// export is a CAR file from the mirror, read with a general CBOR library so
// that it shares no code with the engine or the simulator.
type export struct {
	blocks map[sim.CID][]byte
	commit struct {
		DID  string `cbor:"did"`
		Rev  string `cbor:"rev"`
		Data link   `cbor:"data"`
	}
	root sim.CID
}

// link is the content of a CBOR tag 42, or nil for null.
type link []byte

// digest returns the hash at the end of a link or a binary CID.
func (l link) digest() (c sim.CID) {
	copy(c[:], l[max(0, len(l)-len(c)):])
	return c
}

const binaryCIDBytes = 36

func readExport(car []byte) (*export, error) {
	e := &export{blocks: map[sim.CID][]byte{}}
	for first := true; len(car) > 0; first = false {
		size, n := binary.Uvarint(car)
		if n <= 0 || size > uint64(len(car)-n) || size < binaryCIDBytes {
			return nil, errors.New("the file is cut short")
		}
		section := car[n : n+int(size)]
		car = car[n+int(size):]
		if first {
			var header struct {
				Roots []link `cbor:"roots"`
			}
			if cbor.Unmarshal(section, &header) != nil || len(header.Roots) == 0 {
				return nil, errors.New("the header names no root")
			}
			e.root = header.Roots[0].digest()
			continue
		}
		cid, block := link(section[:binaryCIDBytes]).digest(), section[binaryCIDBytes:]
		if wire.Sum(block) != cid {
			return nil, fmt.Errorf("block %s does not match its hash", cid)
		}
		e.blocks[cid] = block
	}
	if err := cbor.Unmarshal(e.blocks[e.root], &e.commit); err != nil {
		return nil, fmt.Errorf("commit block: %w", err)
	}
	return e, nil
}

// walk appends the records under a tree node, in path order, as creates.
func (e *export) walk(node link, ops []FeedOp) ([]FeedOp, error) {
	if node == nil {
		return ops, nil
	}
	var n struct {
		Left    link `cbor:"l"`
		Entries []struct {
			Suffix []byte `cbor:"k"`
			Prefix uint   `cbor:"p"`
			Right  link   `cbor:"t"`
			Value  link   `cbor:"v"`
		} `cbor:"e"`
	}
	if err := cbor.Unmarshal(e.blocks[node.digest()], &n); err != nil {
		return nil, fmt.Errorf("tree node %s is missing or malformed: %w", node.digest(), err)
	}
	ops, err := e.walk(n.Left, ops)
	var path []byte
	for _, entry := range n.Entries {
		if err != nil {
			return nil, err
		}
		path = append(bytes.Clone(path[:min(entry.Prefix, uint(len(path)))]), entry.Suffix...)
		if e.blocks[entry.Value.digest()] == nil {
			return nil, fmt.Errorf("record %s has no block", path)
		}
		ops, err = e.walk(entry.Right, append(ops, FeedOp{Action: "create", Path: string(path), CID: entry.Value.digest().String()}))
	}
	return ops, err
}

// judgeExport checks that a CAR file is the whole repo at one true revision,
// and returns that revision.
func judgeExport(repo sim.Repo, car []byte) (sim.Rev, error) {
	e, err := readExport(car)
	if err != nil {
		return 0, err
	}
	rev, _ := sim.ParseRev(e.commit.Rev)
	if e.commit.DID != repo.DID() || !isRevision(repo, rev) {
		return 0, fmt.Errorf("its commit, of %s at %q, is none of this repo's", e.commit.DID, e.commit.Rev)
	}
	got, err := e.walk(e.commit.Data, nil)
	if err == nil {
		want, _ := repo.Diff(0, rev)
		err = compareOps(got, want)
	}
	if err != nil {
		return 0, fmt.Errorf("at %s: %w", rev, err)
	}
	return rev, nil
}
