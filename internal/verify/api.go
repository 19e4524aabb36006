// Package verify turns untrusted bytes into verified changes. This file fixes the API; the bodies follow.
package verify

import (
	"errors"
	"io"
	"iter"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// Every error about the input wraps one of these.
var (
	ErrIncomplete = errors.New("incomplete")
	ErrMalformed  = errors.New("malformed")
	ErrLimit      = errors.New("over a limit")
	ErrSignature  = errors.New("signature does not match the key")
)

// MaxFrameBytes is the largest stream message.
const MaxFrameBytes = 5 << 20

// EmptyRoot is the root of a repo without records.
var EmptyRoot = atp.SumCID(atp.CodecCBOR, []byte("\xa2\x61e\x80\x61l\xf6"))

// Kind is the type of a stream message.
type Kind uint8

// The kinds of message.
const (
	KindUnknown Kind = iota
	KindCommit
	KindSync
	KindIdentity
	KindAccount
	KindInfo
	KindError
)

// Header is what routing needs of a frame. It aliases the frame.
type Header struct {
	Kind    Kind
	Seq     atp.Seq
	DID     []byte
	Name    string // of an #info or an error
	Message string // likewise
}

// Peek reads a frame's header. On error the result holds whatever was found first.
func Peek(frame []byte) (Header, error) { return Header{}, errors.ErrUnsupported }

// Time returns the frame's time field, or the zero time.
func (h Header) Time() time.Time { return time.Time{} }

// Event is a parsed stream message.
type Event struct {
	Kind       Kind
	Seq        atp.Seq
	DID        string
	Rev, Since atp.Rev
	PrevData   atp.CID
	Active     bool
	Status     string
	Handle     string
	Blocks     []byte
}

// ParseEvent parses a frame. The event aliases it.
func ParseEvent(frame []byte) (*Event, error) { return nil, errors.ErrUnsupported }

// Commit returns the commit of a #commit or #sync, with its signature still unchecked.
func (e *Event) Commit() (Commit, error) { return Commit{}, errors.ErrUnsupported }

// Prove returns the net ops in path order and the root that they invert to.
func (e *Event) Prove() (ops []atp.Op, prev atp.CID, err error) {
	return nil, prev, errors.ErrUnsupported
}

// Commit is a repo's signed head.
type Commit struct {
	DID       string
	Rev       atp.Rev
	Data, CID atp.CID
	Block     []byte
}

// ParseCommit parses a commit block, which the result aliases.
func ParseCommit(block []byte) (Commit, error) { return Commit{}, errors.ErrUnsupported }

// Verify checks the signature.
func (c Commit) Verify(k Key) error { return errors.ErrUnsupported }

// Key is a public key as opaque bytes (65 of them, not UTF-8). "" means none.
type Key string

// ParseKey reads a multikey or a did:key.
func ParseKey(s string) (Key, error) { return "", errors.ErrUnsupported }

// ParseKeyEntry reads a DID document's verification method: its type (Multikey or a legacy one) and publicKeyMultibase.
func ParseKeyEntry(methodType, multibase string) (Key, error) { return "", errors.ErrUnsupported }

// String returns the multikey.
func (k Key) String() string { return "" }

// Spool says where an export's blocks go. Zero fields take defaults.
type Spool struct {
	Dir                   string
	MemoryBytes, MaxBytes int64
}

// Export is a set of blocks.
type Export struct {
	// Fallback is asked for a record whose block is absent.
	Fallback func(path string, cid atp.CID) []byte
}

// NewExport returns an empty set.
func NewExport(s Spool) *Export { return &Export{} }

// Add reads a CAR.
func (x *Export) Add(r io.Reader) (root atp.CID, err error) { return root, errors.ErrUnsupported }

// Commit returns the commit with this CID.
func (x *Export) Commit(cid atp.CID) (Commit, error) { return Commit{}, errors.ErrUnsupported }

// Walk calls fn for each record under a tree root (a Commit's Data), in path order.
func (x *Export) Walk(root atp.CID, fn func(atp.Entry) error) error { return errors.ErrUnsupported }

// Complete reports whether Walk would find every block.
func (x *Export) Complete(root atp.CID) (bool, error) { return false, errors.ErrUnsupported }

// InMemory reports whether entries stay valid until Close.
func (x *Export) InMemory() bool { return true }

// Size returns the bytes of blocks held.
func (x *Export) Size() int64 { return 0 }

// Close releases the blocks.
func (x *Export) Close() error { return nil }

// RootBuilder computes a tree's root from its entries. The zero value is ready.
type RootBuilder struct {
	// OnNode, if set, gets each node, children first. The block is valid during the call.
	OnNode func(cid atp.CID, block []byte)
}

// Add takes the next entry in path order.
func (b *RootBuilder) Add(path string, cid atp.CID) error { return errors.ErrUnsupported }

// Root finishes the tree and resets the builder.
func (b *RootBuilder) Root() atp.CID { return atp.CID{} }

// WriteExport writes a CAR. It fails at the end if the entries do not give the commit's root.
func WriteExport(w io.Writer, commitBlock []byte, entries iter.Seq2[atp.Entry, error]) error {
	return errors.ErrUnsupported
}
