// Package labels follows moderation services' streams, and keeps their verified labels.
//
// A label lies in the shard of the account that it is about. For each labeler, subject, version and value only the newest is kept,
// whether it applies the value or retracts it. So labels can arrive twice, or in any order. Each shard also keeps its own place
// in each stream, and the cure for any loss is to read again from the earliest of those.
package labels

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/atp"
)

// The protocol's limits.
const mostURIBytes, mostValueBytes, mostOtherBytes = 8 << 10, 128, 512

// Label is the protocol's, field for field, so that its signature can be checked again by whoever is given it.
type Label struct {
	Ver *int64    `json:"ver,omitzero"`
	Src string    `json:"src"`
	URI string    `json:"uri"`
	CID *string   `json:"cid,omitzero"`
	Val string    `json:"val"`
	Neg *bool     `json:"neg,omitzero"`
	Cts string    `json:"cts"`
	Exp *string   `json:"exp,omitzero"`
	Sig Signature `json:"sig,omitzero"`
}

// Signature is bytes, in the protocol's JSON form.
type Signature []byte

// MarshalJSON implements [json.Marshaler].
func (s Signature) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"$bytes": base64.RawStdEncoding.EncodeToString(s)})
}

// UnmarshalJSON implements [json.Unmarshaler].
func (s *Signature) UnmarshalJSON(text []byte) (err error) {
	var form map[string]string
	if err = json.Unmarshal(text, &form); err == nil {
		*s, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(form["$bytes"], "="))
	}
	return err
}

var canonical, _ = cbor.CanonicalEncOptions().EncMode() // The options are the library's own.

// Signed returns the bytes that the signature covers.
func (l Label) Signed() []byte {
	l.Sig = nil
	return encode(l)
}

func encode(v any) []byte {
	data, _ := canonical.Marshal(v) // This package's types all have an encoding.
	return data
}

// check judges all but the signature.
func (l Label) check(labeler string) error {
	switch {
	case l.Src != labeler:
		return errors.New("it is another labeler's")
	case l.Ver != nil && *l.Ver != 1:
		return errors.New("its version is not 1")
	case l.URI == "" || l.Val == "" || strings.Contains(l.URI+l.Val, "\x00"):
		return errors.New("its subject or value is malformed")
	case len(l.URI) > mostURIBytes || len(l.Val) > mostValueBytes || len(l.Version()+l.Cts+orZero(l.Exp)) > mostOtherBytes:
		return errors.New("it is too long")
	case l.Created().IsZero() || orZero(l.Exp) != "" && l.Expires().IsZero():
		return errors.New("a time in it is malformed")
	}
	return nil
}

// size is about that of its encoding.
func (l Label) size() int {
	return len(l.Src) + len(l.URI) + len(l.Version()) + len(l.Val) + len(l.Cts) + len(orZero(l.Exp)) + len(l.Sig) + 64
}

func orZero[T any](p *T) (v T) {
	if p != nil {
		v = *p
	}
	return v
}

func timeOf(text string) time.Time {
	t, _ := time.Parse(time.RFC3339Nano, text) // Zero says that it is malformed.
	return t
}

// Created is when the labeler says that it made the label.
func (l Label) Created() time.Time { return timeOf(l.Cts) }

// Expires is zero for a label that lasts.
func (l Label) Expires() time.Time { return timeOf(orZero(l.Exp)) }

// Version is the CID of the one version of a record that is labelled, or "" for all.
func (l Label) Version() string { return orZero(l.CID) }

func (l Label) holds(now time.Time) bool {
	return !orZero(l.Neg) && (l.Expires().IsZero() || now.Before(l.Expires()))
}

// Key orders labels, and is the same for those that replace each other.
func (l Label) Key() string {
	if l.Version() == "" {
		return l.BareKey()
	}
	return l.BareKey() + "\x00" + l.Version()
}

// BareKey is Key without the record's version. Rows that were written before cluster version 6 lie under it.
func (l Label) BareKey() string { return Exactly(l.URI) + l.Src + "\x00" + l.Val }

// Exactly returns the start of the keys of one subject's labels.
func Exactly(uri string) string { return uri + "\x00" }

// AccountOf returns the DID that all keys with some start are about, which is "" for a subject
// that is no account or record. It reports false if they can be about several.
func AccountOf(start string) (did string, one bool) {
	uri, _, one := strings.Cut(start, "\x00")
	if rest, ok := strings.CutPrefix(uri, "at://"); ok {
		uri, _, ok = strings.Cut(rest, "/")
		one = one || ok
	}
	if !atp.ValidDID(uri) {
		uri = ""
	}
	return uri, one
}

func (l Label) account() string {
	did, _ := AccountOf(Exactly(l.URI))
	return did
}
