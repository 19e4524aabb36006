package atp

import (
	"crypto/sha256"

	"github.com/mr-tron/base58"

	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
)

// OddCID has the bytes of a record's CID that does not fit a CID, such as one with SHA-512, and is empty for any other.
// A tree may link to a record by one, and cannot be rebuilt without it. The record is refused, and its CID is an alias:
// a hash of those bytes, by which it is compared like any other.
type OddCID string

// AliasMark starts an alias, and no true CID.
const AliasMark = 0xff

// version0 starts a CID of that version, which is a bare SHA-256 multihash.
const version0 = "\x12\x20"

// CIDOf takes the bytes of a CID of any kind.
func CIDOf(b []byte) (CID, OddCID) {
	if len(b) == len(CID{}) && CID(b).WellFormed() {
		return CID(b), ""
	}
	alias := CID{AliasMark}
	*(*[sha256.Size]byte)(alias[len(alias)-sha256.Size:]) = sha256.Sum256(b)
	return alias, OddCID(b)
}

// ReadAnyLink returns the bytes of the CID in a link, or fails.
func ReadAnyLink(in *dagcbor.Reader) []byte {
	in.Expect(dagcbor.LinkTag)
	if link := in.Bytes(); len(link) > 1 && link[0] == 0 && CIDLen(link[1:]) == len(link)-1 {
		return link[1:]
	}
	in.Fail(dagcbor.ErrType)
	return nil
}

// Or returns the bytes of the true CID.
func (o OddCID) Or(c *CID) []byte {
	if o == "" {
		return c[:]
	}
	return []byte(o)
}

// AppendTextOr appends the text form of the true CID.
func (o OddCID) AppendTextOr(dst []byte, c *CID) []byte {
	switch {
	case o == "":
		return c.appendText(dst)
	case o[0] == version0[0]:
		return append(dst, base58.Encode([]byte(o))...)
	}
	return base32Lower.AppendEncode(append(dst, 'b'), []byte(o))
}

// AppendLinkOr appends a link with the true CID.
func (o OddCID) AppendLinkOr(dst []byte, c *CID) []byte {
	if o == "" {
		return dagcbor.AppendLink(dst, (*[36]byte)(c))
	}
	return append(append(dagcbor.AppendHead(append(dst, dagcbor.LinkTag...), dagcbor.Bytes, uint64(1+len(o))), 0), o...)
}
