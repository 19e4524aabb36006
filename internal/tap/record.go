package tap

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/feed"
)

// Some clients read floats. @atproto/tap throws on an event that has one, and never acks it, which would block its repo for good.
// So such a record is sent as JSON and as bytes. It is sent as bytes alone to that client, and to a webhook that takes nothing else.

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

// mayBeNPMClient tells @atproto/tap from other users of ws, before anything has been sent: its ping comes before its first pong.
func (p *pacer) mayBeNPMClient(ctx context.Context) (may bool) {
	if _, err := p.write(nil, func([]byte) {}); err != nil || p.awaitRoom(ctx) != nil || p.read.Load() == 0 {
		return true
	}
	p.hand.locked(func() { may = p.hand.heed })
	return may
}

const (
	// wholeTries is how often a webhook must fail on an event before it is tried without its floats.
	wholeTries = 3
	// bytesTries is how often in a row it must take that form, and fail on the whole one, before that is given up.
	bytesTries = 3
)

var errBytesOnly = errors.New("it has taken a record's bytes, and has yet to take its floats")

// form chooses between the two forms of an event for a webhook, which shows nothing of its parser.
// The bytes alone go straight after the whole event has failed, so an app that fails on both, being down, comes back to the whole one.
type form struct {
	failures, bytesTaken int
	bytesDue             bool
}

func (f *form) post(ctx context.Context, event []byte, post func(context.Context, []byte) error) error {
	if !f.bytesDue {
		err := post(ctx, event)
		if err == nil || isUnsent(err) {
			return err
		}
		f.failures++
		if f.bytesDue = f.failures >= wholeTries && forStrictClients(event) != nil; !f.bytesDue || ctx.Err() != nil {
			return err
		}
	}
	err := post(ctx, forStrictClients(event))
	switch f.bytesDue = isUnsent(err); { // The whole event may have ended the app's process.
	case err == nil:
		if f.bytesTaken++; f.bytesTaken < bytesTries {
			return errBytesOnly
		}
	case !f.bytesDue:
		f.bytesTaken = 0
	}
	return err
}

func isUnsent(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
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
