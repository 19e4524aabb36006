package check

import (
	"bytes"
	"encoding/base32"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/wire"
)

// compareOps names the first record, in path order, on which a change differs
// from the truth. The feed promises no order within a change, so got is sorted.
func compareOps(got []FeedOp, want []sim.Op) error {
	byPath := func(a, b FeedOp) int { return strings.Compare(a.Path, b.Path) }
	if !slices.IsSortedFunc(got, byPath) {
		slices.SortStableFunc(got, byPath)
	}
	for i := range max(len(got), len(want)) {
		switch {
		case i > 0 && i < len(got) && got[i].Path == got[i-1].Path:
			return fmt.Errorf("record %s comes twice", got[i].Path)
		case i >= len(got) || i < len(want) && want[i].Path < got[i].Path:
			return fmt.Errorf("record %s: its %s is missing", want[i].Path, want[i].Action)
		case i >= len(want) || want[i].Path != got[i].Path:
			return fmt.Errorf("record %s: this %s did not happen", got[i].Path, got[i].Action)
		}
		g, w := &got[i], &want[i]
		if g.Action != w.Action || !names(g.CID, w.CID) || !names(g.Prev, w.Prev) {
			return fmt.Errorf("record %s: got %s of %q over %q, want %s of %q over %q",
				g.Path, g.Action, g.CID, g.Prev, w.Action, cidText(w.CID), cidText(w.Prev))
		}
	}
	return nil
}

// compareBodies is compareOps for ops that carry records: each new and old one
// must hash to its CID, unless it is one of those that JSON cannot express.
// Oversized ones, and no others, must be marked as refused.
func compareBodies(got []FeedOp, want []sim.Op, repo sim.Repo, from, to sim.Rev) error {
	if err := compareOps(got, want); err != nil {
		return err
	}
	oversized := repo.Oversized(to)
	for i, op := range got {
		if refuse := slices.Contains(oversized, op.Path); op.Refused != refuse {
			return fmt.Errorf("record %s: refused is %t, want %t", op.Path, op.Refused, refuse)
		}
		if !hashesTo(op.Record, want[i].CID) && !isMalformed(repo, to, op.Path) {
			return fmt.Errorf("record %s is not the one its CID names: %.300s", op.Path, op.Record)
		}
		if !hashesTo(op.Old, want[i].Prev) && !isMalformed(repo, from, op.Path) {
			return fmt.Errorf("record %s: the old record is not the one that was there: %.300s", op.Path, op.Old)
		}
	}
	return nil
}

func isMalformed(repo sim.Repo, rev sim.Rev, path string) bool {
	for r := range recordsAt(repo, rev) {
		if string(r.Path) == path {
			return r.Malformed
		}
	}
	return false
}

// recordsAt iterates over a repo's records, of which revision zero has none.
func recordsAt(repo sim.Repo, rev sim.Rev) iter.Seq[sim.Record] {
	if records, ok := repo.Records(rev); ok && rev != 0 {
		return records
	}
	return func(func(sim.Record) bool) {}
}

// names is text == cidText(c), with no allocation.
func names(text string, c sim.CID) bool {
	if c.IsZero() {
		return text == ""
	}
	var buf [64]byte
	return text == string(c.Append(buf[:0]))
}

func cidText(c sim.CID) string {
	if c.IsZero() {
		return ""
	}
	return c.String()
}

// dagCBOR writes map keys shorter first, then bytewise.
var dagCBOR, _ = cbor.EncOptions{Sort: cbor.SortLengthFirst}.EncMode()

var base32Lower = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// hashesTo reports whether a record's JSON, put back into DAG-CBOR, has this
// CID. The zero CID goes with no record.
func hashesTo(record json.RawMessage, cid sim.CID) bool {
	if cid.IsZero() || len(record) == 0 {
		return cid.IsZero() && len(record) == 0
	}
	dec := json.NewDecoder(bytes.NewReader(record))
	dec.UseNumber()
	var value any
	if dec.Decode(&value) != nil {
		return false
	}
	block, err := dagCBOR.Marshal(fromJSON(value))
	return err == nil && wire.Sum(block) == cid
}

// fromJSON undoes the JSON form of numbers, links and bytes. What it cannot
// undo it leaves, to fail the hash.
func fromJSON(value any) any {
	switch v := value.(type) {
	case json.Number:
		if n, err := v.Int64(); err == nil {
			return n
		} else if f, err := v.Float64(); err == nil {
			return f
		}
	case []any:
		for i := range v {
			v[i] = fromJSON(v[i])
		}
	case map[string]any:
		if link, ok := v["$link"].(string); ok && len(v) == 1 {
			if raw, err := base32Lower.DecodeString(strings.TrimPrefix(link, "b")); err == nil {
				return cbor.Tag{Number: 42, Content: append([]byte{0}, raw...)}
			}
		}
		if text, ok := v["$bytes"].(string); ok && len(v) == 1 {
			if raw, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=")); err == nil {
				return raw
			}
		}
		for key := range v {
			v[key] = fromJSON(v[key])
		}
	}
	return value
}
