package feed

import (
	"encoding/base64"
	"encoding/json"
	"strconv"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// appendChange appends a part as one element of a message's "changes".
func appendChange(dst []byte, p *changelog.Part, item *changelog.Item) ([]byte, error) {
	dst = append(append(dst, `{"kind":"`...), p.KindName()...)
	dst = AppendString(append(dst, `","did":`...), p.DID)
	if item.At != 0 {
		dst = strconv.AppendUint(append(dst, `,"time_us":`...), item.At, 10)
	}
	dst = appendRev(dst, `,"since":"`, p.Since)
	dst = appendRev(dst, `,"rev":"`, p.Rev)
	dst = AppendString(append(dst, `,"status":`...), p.StatusName())
	if p.Handle != "" {
		dst = AppendString(append(dst, `,"handle":`...), p.Handle)
	}
	if p.Host != "" {
		dst = AppendString(append(dst, `,"host":`...), p.Host)
	}
	if p.HasOps {
		dst = append(dst, `,"ops":[`...)
		start := len(dst)
		err := p.EachOp(func(op *atp.Op) {
			if len(dst) > start {
				dst = append(dst, ',')
			}
			dst = appendOpJSON(dst, op)
		})
		if err != nil {
			return nil, err
		}
		dst = append(dst, ']')
	}
	if item.More {
		dst = append(dst, `,"more":true`...)
	}
	return append(dst, '}'), nil
}

func appendOpJSON(dst []byte, op *atp.Op) []byte {
	dst = append(append(dst, `{"action":"`...), op.Action.String()...)
	dst = AppendString(append(dst, `","path":`...), op.Path)
	dst = appendCID(dst, `,"cid":"`, &op.CID, op.Odd)
	dst = appendCID(dst, `,"prev":"`, &op.Prev, op.OddPrev)
	if op.FirstSeen != 0 {
		dst = strconv.AppendUint(append(dst, `,"first_seen_us":`...), uint64(op.FirstSeen), 10)
	}
	dst = AppendRecord(dst, `,"record`, op.Record)
	dst = AppendRecord(AppendRefused(dst, op), `,"old`, op.Old)
	return append(dst, '}')
}

func appendRev(dst []byte, opening string, rev atp.Rev) []byte {
	if rev == 0 {
		return dst
	}
	dst, _ = rev.AppendText(append(dst, opening...))
	return append(dst, '"')
}

func appendCID(dst []byte, opening string, cid *atp.CID, odd atp.OddCID) []byte {
	if cid.IsZero() {
		return dst
	}
	return append(odd.AppendTextOr(append(dst, opening...), cid), '"')
}

// AppendRecord gives a record that has no JSON form as base64, under the same
// name with "_cbor" added. Such records exist, and must not stop the feed.
func AppendRecord(dst []byte, name string, record atp.Record) []byte {
	if len(record) == 0 {
		return dst
	}
	dst = append(dst, name...)
	if out, err := record.AppendJSON(append(dst, `":`...)); err == nil {
		return out
	}
	dst = base64.StdEncoding.AppendEncode(append(dst, `_cbor":"`...), record)
	return append(dst, '"')
}

// AppendRefused says so if an op's new record is refused.
func AppendRefused(dst []byte, op *atp.Op) []byte {
	if op.Refused() {
		return append(dst, `,"refused":true`...)
	}
	return dst
}

// AppendString appends s as a JSON string. It is quick for identifiers.
func AppendString(dst []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(s) // Strings always marshal.
			return append(dst, quoted...)
		}
	}
	return append(append(append(dst, '"'), s...), '"')
}
