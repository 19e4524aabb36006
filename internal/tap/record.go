package tap

import (
	"bytes"
	"encoding/base64"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/feed"
)

// Some clients read floats, and others never ack an event that has one, which would block its repo for good. Nothing tells them apart
// but that. So such a record is sent as JSON and as bytes, and as bytes alone once its event has been left unacked for long.

const (
	recordField = `,"record":`
	bytesField  = `,"record_cbor":"`
)

// appendRecord follows an event's cid.
func appendRecord(b []byte, op *atp.Op) []byte {
	with, extended, err := op.Record.AppendExtendedJSON(append(b, recordField...))
	if err != nil {
		return feed.AppendRefused(b, op)
	} else if extended {
		return slices.Insert(with, len(b), append(base64.StdEncoding.AppendEncode([]byte(bytesField), op.Record), '"')...)
	}
	return with
}

// forStrictClients returns an event without the JSON that such a client cannot parse, or nil if it has none.
func forStrictClients(event []byte) []byte {
	_, fromCID, _ := bytes.Cut(event, []byte(`,"cid":"`)) // No earlier field can hold a quote.
	_, afterCID, _ := bytes.Cut(fromCID, []byte(`"`))
	if encoded, ok := bytes.CutPrefix(afterCID, []byte(bytesField)); ok {
		if _, json, _ := bytes.Cut(encoded, []byte(`"`)); bytes.HasPrefix(json, []byte(recordField)) {
			return slices.Concat(event[:len(event)-len(json)], []byte("}}"))
		}
	}
	return nil
}

// simplify does so for a run's events.
func (r *run) simplify() {
	for i, frame := range r.events {
		if frame == nil {
			continue
		} else if event := forStrictClients(frameEvent(frame)); event != nil {
			r.events[i] = appendFrame(nil, event)
		}
	}
}
