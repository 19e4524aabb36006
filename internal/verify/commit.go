package verify

import (
	"crypto/sha256"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// Commit is a repo's head. It proves nothing until Verify has passed.
type Commit struct {
	DID   string
	Rev   atp.Rev
	Data  atp.CID // the tree's root
	Prev  atp.CID // the commit before it; none from most hosts
	CID   atp.CID // of Block
	Block []byte  // the signed encoding
}

// A commit has requiredFields, and may gain optional ones without a new version. Every repo's is stored, so those have a bound.
const requiredFields, maxOptionalBytes = 6, 4 << 10

// HasOptionalFields reports whether it has any.
func (c Commit) HasOptionalFields() bool {
	in := dagcbor.NewReader(c.Block)
	return in.Len(dagcbor.Map) > requiredFields
}

// commitFields are slices of a commit block.
type commitFields struct {
	count               int
	did, rev, sig       []byte
	data, prev          *atp.CID
	beforeSig, afterSig []byte // the other entries, which are what is signed
}

func splitCommit(block []byte) (f commitFields, err error) {
	in := dagcbor.NewReader(block)
	f.count = in.Len(dagcbor.Map)
	first, optional, optionalBytes := in.Pos(), 0, 0
	var last []byte
	for i := 0; i < f.count && in.Err() == nil; i++ {
		start, key := in.Pos(), in.Text()
		if i > 0 && !dagcbor.KeyFollows(key, last) {
			in.Fail(dagcbor.ErrForm)
		}
		switch last = key; string(key) {
		case "did":
			f.did = in.Text()
		case "rev":
			f.rev = in.Text()
		case "sig":
			f.beforeSig, f.sig = block[first:start], in.Bytes()
			f.afterSig = in.Rest()
		case "data":
			f.data = (*atp.CID)(in.Link())
		case "prev":
			f.prev = (*atp.CID)(in.LinkOrNull())
		case "version":
			in.Expect("\x03")
		default:
			in.Skip()
			optional, optionalBytes = optional+1, optionalBytes+in.Pos()-start
		}
	}
	if f.count-optional != requiredFields {
		in.Fail(dagcbor.ErrType)
	}
	if err := in.End(); err != nil {
		if version, ok := atp.Record(block).Int("version"); ok && version != 3 {
			return f, flaw.Malformed("version %d of the repo format is not supported", version)
		}
		return f, flaw.Malformed("not a version 3 commit: %w", err)
	} else if optionalBytes > maxOptionalBytes {
		return f, flaw.Limit("commit has over %d bytes of optional fields", maxOptionalBytes)
	}
	return f, nil
}

// ParseCommit parses a commit block, which the result aliases.
func ParseCommit(block []byte) (Commit, error) { return parseCommit(block, "") }

// parseCommit saves copying and checking the DID if it is knownDID, which must be valid or empty.
func parseCommit(block []byte, knownDID string) (Commit, error) {
	f, err := splitCommit(block)
	if err != nil {
		return Commit{}, err
	}
	c := Commit{DID: knownDID, Data: *f.data, CID: atp.SumCID(atp.CodecCBOR, block), Block: block}
	if f.prev != nil {
		c.Prev = *f.prev
	}
	if knownDID == "" || knownDID != string(f.did) {
		if c.DID = string(f.did); !atp.ValidDID(c.DID) {
			return Commit{}, flaw.Malformed("commit's DID %.80q is not valid", c.DID)
		}
	}
	if c.Rev, _ = atp.RevFromText(f.rev); c.Rev == 0 {
		return Commit{}, flaw.Malformed("commit's rev %.40q is not a TID", f.rev)
	}
	if !c.Data.Valid() || c.Data.Codec() != atp.CodecCBOR {
		return Commit{}, flaw.Malformed("commit's data does not link to a tree node")
	}
	return c, nil
}

// Verify returns nil if k signed the commit's Block, and otherwise ErrSignature.
func (c Commit) Verify(k Key) error {
	f, err := splitCommit(c.Block)
	if err != nil {
		return err
	}
	unsigned := dagcbor.AppendHead(make([]byte, 0, 256), dagcbor.Map, uint64(f.count-1))
	unsigned = append(append(unsigned, f.beforeSig...), f.afterSig...)
	return k.verify(sha256.Sum256(unsigned), f.sig)
}
