// Package export is how a node hands its history to `atmirror export`: a sequence
// of CBOR [Frame]s that hold the change log's own items. That leaves the hashing,
// rendering and compressing to the machine that writes the files.
package export

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
)

const (
	// Path, with a new consumer's name after it, takes a POST of a [Request].
	Path = "/v1/export/"
	// Version changes with the encoding of frames or of their items.
	Version = 1
	// Heartbeat is a node's longest silence.
	Heartbeat = time.Second
)

// Request is the consumer to create.
type Request struct {
	Version     int      `json:"version"`
	Detail      string   `json:"detail"`
	Collections []string `json:"collections"`
}

// Frame is some snapshots, or parts of them. The last frame has a cursor or an error.
type Frame struct {
	Items  []changelog.Item `cbor:"1,keyasint,omitempty"`
	Cursor string           `cbor:"2,keyasint,omitempty"`
	Error  string           `cbor:"3,keyasint,omitempty"`
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Send gives write the frames of a subscription that reads only history. Its error is write's.
func Send(sub *feed.Subscription, scope feed.Scope, write func([]byte) error) error {
	reader := feed.Read(sub, func(_ int, items []changelog.Item) (*bytes.Buffer, error) {
		buffer := buffers.Get().(*bytes.Buffer)
		buffer.Reset()
		return buffer, cbor.MarshalToBuffer(Frame{Items: items}, buffer)
	})
	writeFrame := func(f Frame) error {
		data, _ := cbor.Marshal(f) // Strings always marshal.
		return write(data)
	}
	heartbeat := time.NewTicker(Heartbeat)
	defer heartbeat.Stop()
	// The first frame tells the client that the consumer is its own.
	err := writeFrame(Frame{})
	for err == nil {
		switch chunk, ok, failure := reader.Next(heartbeat.C); {
		case errors.Is(failure, io.EOF):
			return writeFrame(Frame{Cursor: string(scope.AppendCursor(nil, reader.Cursor()))})
		case failure != nil:
			return writeFrame(Frame{Error: strings.ToValidUTF8(failure.Error(), "?")})
		case ok:
			err = write(chunk.Value.Bytes())
			buffers.Put(chunk.Value)
		default:
			err = writeFrame(Frame{})
		}
	}
	return err
}
