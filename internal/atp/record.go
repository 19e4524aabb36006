package atp

import "errors"

// Record is a record's DAG-CBOR block, exactly as its author stored it. It may hold anything.
// The accessors find one field without decoding the rest, and report false rather than fail.
// A path names map keys from the top down: r.Text("subject", "uri").
type Record []byte

// Text returns the text at path.
func (r Record) Text(path ...string) (string, bool) { return "", false }

// Int returns the integer at path.
func (r Record) Int(path ...string) (int64, bool) { return 0, false }

// AppendJSON appends the record's JSON form. On error it returns dst unchanged.
func (r Record) AppendJSON(dst []byte) ([]byte, error) { return dst, errors.ErrUnsupported }
