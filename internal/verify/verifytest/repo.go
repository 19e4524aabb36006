// Package verifytest is a tiny signed repo in memory, for tests that need real frames and exports.
// It rebuilds its tree at every commit, so it suits thousands of records, not millions.
// Misuse panics.
package verifytest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mr-tron/base58"
	"gitlab.com/yawning/secp256k1-voi/secec"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/mst"
)

// Repo is one account's repo and key. Equal calls give equal bytes. It is safe for concurrent use.
type Repo struct {
	DID string
	// SignsPrev makes each commit name the last, as few hosts do.
	SignsPrev bool
	// Optional has more fields for each commit.
	Optional map[string]any

	mu      sync.Mutex
	key     *secec.PrivateKey
	rev     atp.Rev // of head, unless SetRev has moved it
	head    verify.Commit
	records map[string]atp.CID
	paths   []string           // sorted
	nodes   map[atp.CID][]byte // of the current tree
	blocks  map[atp.CID][]byte // every record ever written
	born    map[atp.CID]atp.Rev
	odd     map[atp.CID]atp.OddCID // by alias
}

// NewRepo returns a repo without a commit. Its first Commit has no since and no prevData.
func NewRepo(did string) *Repo {
	return &Repo{
		DID:     did,
		key:     deriveKey([]byte(did)),
		rev:     atp.RevAt(time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC), 0),
		records: map[string]atp.CID{},
		blocks:  map[atp.CID][]byte{},
		born:    map[atp.CID]atp.Rev{},
		odd:     map[atp.CID]atp.OddCID{},
	}
}

// DID returns the nth of a series of valid did:plc identifiers.
func DID(n int) string {
	return "did:plc:" + atp.SumCID(atp.CodecRaw, fmt.Append(nil, n)).String()[10:34]
}

func deriveKey(seed []byte) *secec.PrivateKey {
	sum := sha256.Sum256(seed)
	return must(secec.NewPrivateKey(sum[:]))
}

// Write is one change to make: a record to put at Path, or nil to delete it.
type Write struct {
	Path   string
	Record atp.Record
	// Codec replaces that of CBOR in the record's CID.
	Codec *byte
	// Hash, unless 0, replaces the code of SHA-256 there.
	Hash byte
	// Odd, unless empty, replaces the whole CID.
	Odd atp.OddCID
}

// Put creates or updates a record. Its value is an atp.Record, or anything that Encode takes.
func Put(path string, value any) Write {
	if record, ok := value.(atp.Record); ok {
		return Write{Path: path, Record: record}
	}
	return Write{Path: path, Record: Encode(value)}
}

// Delete removes a record.
func Delete(path string) Write { return Write{Path: path} }

// Commit applies writes, possibly none, at the next revision and returns the message for it.
func (r *Repo) Commit(writes ...Write) *Commit {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.head
	c := &Commit{Since: before.Rev, PrevData: before.Data, Blocks: map[atp.CID][]byte{}}
	for _, w := range writes {
		op := atp.Op{Action: atp.Delete, Path: w.Path, Prev: r.records[w.Path], Record: w.Record}
		op.Old, op.OddPrev = r.blocks[op.Prev], r.odd[op.Prev]
		switch {
		case w.Record != nil:
			op.Action, op.CID = atp.Update, atp.SumCID(*cmp.Or(w.Codec, new(atp.CodecCBOR)), w.Record)
			if op.CID[2] = cmp.Or(w.Hash, op.CID[2]); w.Odd != "" {
				op.CID, op.Odd = atp.CIDOf([]byte(w.Odd))
				r.odd[op.CID] = op.Odd
			}
			if op.Prev.IsZero() {
				op.Action = atp.Create
			}
			r.records[w.Path], r.blocks[op.CID], c.Blocks[op.CID] = op.CID, w.Record, w.Record
		case op.Prev.IsZero():
			panic("verifytest: no record to delete at " + w.Path)
		default:
			delete(r.records, w.Path)
		}
		c.Ops = append(c.Ops, op)
	}
	r.signLocked(r.rebuildLocked(c.Blocks))
	for cid := range c.Blocks {
		r.born[cid] = r.head.Rev
	}
	for _, op := range c.Ops {
		r.addProofLocked(op.Path, c.Blocks)
	}
	c.Commit, c.Blocks[r.head.CID], c.Blocks[r.head.Data] = r.head, r.head.Block, r.nodes[r.head.Data]
	return c
}

// rebuildLocked computes the tree, and adds the nodes that are new to added.
func (r *Repo) rebuildLocked(added map[atp.CID][]byte) atp.CID {
	old := r.nodes
	r.nodes, r.paths = map[atp.CID][]byte{}, slices.Sorted(maps.Keys(r.records))
	tree := verify.RootBuilder{OnNode: func(cid atp.CID, block []byte) {
		if r.nodes[cid] = slices.Clone(block); old[cid] == nil {
			added[cid] = r.nodes[cid]
		}
	}}
	for _, path := range r.paths {
		check(tree.AddEntry(atp.Entry{Path: path, CID: r.records[path], Odd: r.odd[r.records[path]]}))
	}
	return tree.Root()
}

// addProofLocked adds the nodes that lead to path and to its neighbours, as the reference host
// does. They are those that an edit of each one reads.
func (r *Repo) addProofLocked(path string, proof map[atp.CID][]byte) {
	var tree mst.Partial
	tree.Reset(r.head.Data, func(cid *atp.CID) []byte {
		proof[*cid] = r.nodes[*cid]
		return r.nodes[*cid]
	})
	i, found := slices.BinarySearch(r.paths, path)
	end := i + 1
	if found {
		end++
	}
	for _, near := range r.paths[max(i-1, 0):min(end, len(r.paths))] {
		must(tree.Set([]byte(near), &atp.CID{}, ""))
	}
}

var signOptions = &secec.ECDSAOptions{Encoding: secec.EncodingCompact}

func (r *Repo) signLocked(root atp.CID) {
	r.rev += 1 << 20 // about a millisecond
	fields := map[string]any{"did": r.DID, "rev": r.rev.String(), "data": Link(root), "prev": nil, "version": 3}
	if r.SignsPrev {
		fields["prev"] = Link(r.head.CID)
	}
	maps.Copy(fields, r.Optional)
	digest := sha256.Sum256(Encode(fields))
	fields["sig"] = must(r.key.Sign(secec.RFC6979SHA256(), digest[:], signOptions))
	r.head = must(verify.ParseCommit(Encode(fields)))
}

// Sign makes the head a commit of any root at the next revision, as an owner who builds an
// illegal tree would. The repo's records stay as they are.
func (r *Repo) Sign(root atp.CID) verify.Commit {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.signLocked(root)
	return r.head
}

// SetRev makes later commits follow rev, which may be in the past or the future.
func (r *Repo) SetRev(rev atp.Rev) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rev = rev
}

// Rotate changes the key and, as a host does, signs the same tree at the next revision.
// Only SyncFrame announces that revision.
func (r *Repo) Rotate() { r.rotate(func() *secec.PrivateKey { return deriveKey(r.key.Bytes()) }) }

// RotateTo is Rotate to the key of another repo, such as an earlier Clone.
func (r *Repo) RotateTo(other *Repo) {
	key := other.Clone().key
	r.rotate(func() *secec.PrivateKey { return key })
}

func (r *Repo) rotate(next func() *secec.PrivateKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.key = next()
	if r.head.Block != nil {
		r.signLocked(r.head.Data)
	}
}

// Clone returns a copy that goes its own way: an older host, a fork or, after Rotate, a forger.
func (r *Repo) Clone() *Repo {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &Repo{
		DID: r.DID, key: r.key, rev: r.rev, head: r.head, paths: r.paths, nodes: r.nodes,
		records: maps.Clone(r.records), blocks: maps.Clone(r.blocks), born: maps.Clone(r.born), odd: maps.Clone(r.odd),
	}
}

// Key returns the current public key. Its String is the multikey for a DID document.
func (r *Repo) Key() verify.Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	point := base58.Encode(r.key.PublicKey().Bytes())
	return must(verify.ParseKeyEntry("EcdsaSecp256k1VerificationKey2019", "z"+point))
}

// Head returns the latest commit.
func (r *Repo) Head() verify.Commit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.head
}

// Entries returns the records in path order.
func (r *Repo) Entries() []atp.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	var entries []atp.Entry
	for _, path := range r.paths {
		entries = append(entries, atp.Entry{Path: path, CID: r.records[path], Record: r.blocks[r.records[path]], Odd: r.odd[r.records[path]]})
	}
	return entries
}

// Export returns the repo as a CAR. Leaving blocks out tears it.
func (r *Repo) Export(without ...atp.CID) []byte { return r.ExportSince(0, without...) }

// ExportSince is Export with only the blocks written after since.
func (r *Repo) ExportSince(since atp.Rev, without ...atp.CID) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	blocks := maps.Clone(r.nodes)
	for _, cid := range r.records {
		blocks[cid] = r.blocks[cid]
	}
	maps.DeleteFunc(blocks, func(cid atp.CID, _ []byte) bool { return r.born[cid] <= since })
	if r.head.Rev > since {
		blocks[r.head.CID] = r.head.Block
	}
	for _, cid := range without {
		delete(blocks, cid)
	}
	return CAR(r.head.CID, blocks)
}

// CAR encodes blocks in the order of their CIDs, which has nothing to do with the tree's.
func CAR(root atp.CID, blocks map[atp.CID][]byte) []byte {
	out := car.AppendHeader(nil, root)
	for _, cid := range slices.SortedFunc(maps.Keys(blocks), func(a, b atp.CID) int { return slices.Compare(a[:], b[:]) }) {
		if cid[0] != atp.AliasMark {
			out = car.AppendBlock(out, cid, blocks[cid])
		}
	}
	return out
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(fmt.Errorf("verifytest: %w", err))
	}
}
