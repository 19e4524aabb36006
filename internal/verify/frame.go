package verify

import (
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// Kind is the type of a stream message.
type Kind uint8

// The kinds of message.
const (
	KindUnknown Kind = iota // to be skipped; it may have a Seq, but need not be replayed
	KindCommit
	KindSync
	KindIdentity
	KindAccount
	KindInfo
	KindError
)

var kindNames = [...]string{"unknown", "#commit", "#sync", "#identity", "#account", "#info", "error"}

func (k Kind) String() string { return kindNames[k] }

// aboutRepo reports whether messages of this kind must have a seq and a DID.
func (k Kind) aboutRepo() bool { return k >= KindCommit && k <= KindAccount }

// didField names the field that holds the DID.
func (k Kind) didField() string {
	if k == KindCommit {
		return "repo"
	}
	return "did"
}

// MaxSeq leaves room to add to a seq. The protocol stops at 2^53, but some servers do not.
const MaxSeq = 1<<62 - 1

// Header is what routing needs of a frame. It aliases the frame.
type Header struct {
	Kind    Kind
	Seq     atp.Seq // 0 if absent
	DID     []byte  // its syntax is unchecked
	Name    string  // of an #info or an error
	Message string  // likewise

	body atp.Record
}

// Peek reads as little of a frame as gives its Header. If ParseEvent accepts the frame too, they
// agree. On error the result holds whatever was found before it.
func Peek(frame []byte) (h Header, err error) {
	in := dagcbor.NewReader(frame)
	if h.Kind = readKind(&in); in.Err() != nil {
		return Header{}, flaw.Malformed("frame header: %w", in.Err())
	}
	h.body = in.Rest()
	switch h.Kind {
	case KindUnknown:
		if seq, _ := h.body.Int("seq"); seq > 0 && seq <= MaxSeq {
			h.Seq = atp.Seq(seq)
		}
	case KindInfo:
		h.Name, _ = h.body.Text("name")
		h.Message, _ = h.body.Text("message")
	case KindError:
		h.Name, _ = h.body.Text("error")
		h.Message, _ = h.body.Text("message")
	default:
		for n := in.Len(dagcbor.Map); n > 0 && in.Err() == nil && (h.Seq == 0 || len(h.DID) == 0); n-- {
			switch string(in.Text()) {
			case "seq":
				h.Seq = readSeq(&in)
			case h.Kind.didField():
				h.DID = in.Text()
			default:
				in.Skip()
			}
		}
		if in.Err() != nil {
			return h, flaw.Malformed("%s frame: %w", h.Kind, in.Err())
		}
		if h.Seq == 0 || len(h.DID) == 0 {
			return h, flaw.Malformed("%s frame lacks a valid seq or DID", h.Kind)
		}
	}
	return h, nil
}

// Time returns the time that the sender claims, or the zero time.
func (h Header) Time() time.Time {
	var t time.Time
	if text, _ := h.body.TextBytes("time"); t.UnmarshalText(text) != nil {
		return time.Time{}
	}
	return t
}

// readSeq returns 0 for a seq that is out of range.
func readSeq(in *dagcbor.Reader) atp.Seq {
	if seq := in.Int(); seq > 0 && seq <= MaxSeq {
		return atp.Seq(seq)
	}
	return 0
}

// readKind reads the first of a frame's two items.
func readKind(in *dagcbor.Reader) Kind {
	if in.Accept("\xa2\x61t\x67#commit\x62op\x01") {
		return KindCommit
	}
	header := atp.Record(in.Skip())
	op, ok := header.Int("op")
	if !ok {
		in.Fail(dagcbor.ErrType)
	}
	if op == -1 {
		return KindError
	}
	name, _ := header.TextBytes("t")
	for k := KindCommit; op == 1 && k <= KindInfo; k++ {
		if string(name) == kindNames[k] {
			return k
		}
	}
	return KindUnknown
}
