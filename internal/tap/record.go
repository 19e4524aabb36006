package tap

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/feed"
)

// Some clients read floats. @atproto/tap throws on an event that has one, and never acks it, which would block its repo for good.
// So such a record is sent as JSON and as bytes. It is sent as bytes alone to what looks like that client, and once it has been left unacked for long.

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

// isStrictClient recognizes the handshake of Node's package ws, which @atproto/tap uses. Any User-Agent overrules it.
func isStrictClient(r *http.Request) bool {
	return r.UserAgent() == "" && strings.Contains(r.Header.Get("Sec-WebSocket-Extensions"), "client_max_window_bits")
}

// simplifyInPlace is forStrictClients for whole frames. Spaces keep their lengths, by which the hub follows a client.
func simplifyInPlace(frames []byte) {
	if !bytes.Contains(frames, []byte(bytesField)) {
		return
	}
	for ; len(frames) > 0; frames = frames[frameSize(frames):] {
		event := frameEvent(frames[:frameSize(frames)])
		if simple := forStrictClients(event); simple != nil {
			copy(event[copy(event, simple):], bytes.Repeat([]byte{' '}, len(event)))
		}
	}
}

// simplify is forStrictClients for a run's events.
func (r *run) simplify() {
	for i, frame := range r.events {
		if frame == nil {
			continue
		} else if event := forStrictClients(frameEvent(frame)); event != nil {
			r.events[i] = appendFrame(nil, event)
		}
	}
}
