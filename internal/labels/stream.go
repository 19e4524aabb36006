package labels

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	mostFrameBytes = 5 << 20
	pingEvery      = 2 * time.Second
	// A connection that gives no sign for silenceLimit is dead. Some labelers answer no ping, and send their own each minute.
	silenceLimit = 90 * time.Second
	// A labeler that answers or sends pings, and has sent no frame for quietFor, seems to have sent all that it has.
	quietFor = 5 * time.Second
)

var errFutureCursor = errors.New("the labeler has begun its sequence anew")

// frame is a message of subscribeLabels, or says that the stream is quiet.
type frame struct {
	Seq    int64             `cbor:"seq"`
	Labels []cbor.RawMessage `cbor:"labels"`
	Error  string            `cbor:"error"`
	Name   string            `cbor:"name"` // of a notice
	quiet  bool
	// other is the number of a message of an unknown kind. It is never a cursor, but if it is the next, the stream has come so far.
	other int64
	// unreadable says why the frame's labels are lost, if they are.
	unreadable error
}

// mark tells the frame from another with its number, and is not 0. It leaves out the signatures, which a labeler may make anew.
func (f frame) mark() uint64 {
	sum := xxhash.New()
	for _, raw := range f.Labels {
		var l Label
		_ = cbor.Unmarshal(raw, &l) // A malformed one counts as far as it can be read.
		fmt.Fprintln(sum, l.Key(), l.Created().UnixMilli(), orZero(l.Neg))
	}
	return sum.Sum64() | 1
}

// noCursor asks for the frames from now on.
const noCursor = -1

func streamURL(host string, cursor int64) string {
	url := strings.Replace(host, "http", "ws", 1) + "/xrpc/com.atproto.label.subscribeLabels"
	if cursor == noCursor {
		return url
	}
	return fmt.Sprint(url, "?cursor=", cursor)
}

// readFrames closes the connection at its end.
func readFrames(ctx context.Context, conn *websocket.Conn, frames chan<- frame) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	opened := time.Now()
	go func() {
		for syncx.Sleep(ctx, pingEvery) {
			if conn.WriteControl(websocket.PingMessage, []byte(time.Since(opened).String()), time.Now().Add(silenceLimit)) != nil {
				return
			}
		}
	}()
	var passed time.Time
	pass := func(f frame) error {
		select {
		case frames <- f:
			passed = time.Now()
			return conn.SetReadDeadline(passed.Add(silenceLimit))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	var waitingSince time.Duration
	conn.SetPongHandler(func(echo string) error {
		// The ping's own time counts, since this node may have been held up before it read the answer.
		pinged, err := time.ParseDuration(echo)
		return pass(frame{quiet: err == nil && pinged-waitingSince >= quietFor})
	})
	answer := conn.PingHandler()
	conn.SetPingHandler(func(data string) error {
		quiet := time.Since(passed) >= quietFor
		_ = answer(data) // One that does not read needs none.
		return pass(frame{quiet: quiet})
	})
	for f := (frame{}); ; {
		if err := pass(f); err != nil {
			return err
		}
		waitingSince = time.Since(opened)
		var err error
		if f, err = readFrame(conn); err != nil {
			return err
		}
	}
}

// readFrame passes over what it cannot read, since the next connection would only meet it again.
func readFrame(conn *websocket.Conn) (frame, error) {
	_, message, err := conn.NextReader()
	if err != nil {
		return frame{}, err
	}
	data, err := io.ReadAll(io.LimitReader(message, mostFrameBytes+1))
	if err != nil {
		return frame{}, err
	} else if len(data) > mostFrameBytes {
		_, err = io.Copy(io.Discard, message)
		return frame{Seq: leadingSeq(data), unreadable: errors.New("a frame is too long")}, err
	}
	return parseFrame(data)
}

// leadingSeq returns the number of a frame that cannot be read, or 0. The protocol's order of keys puts it first.
func leadingSeq(data []byte) (seq int64) {
	body, _ := cbor.UnmarshalFirst(data, new(cbor.RawMessage)) // There is none after a malformed head.
	if value, ok := bytes.CutPrefix(body[min(1, len(body)):], []byte("\x63seq")); ok {
		_, _ = cbor.UnmarshalFirst(value, &seq) // It stays 0.
	}
	return seq
}

func parseFrame(data []byte) (f frame, _ error) {
	var head struct {
		Op   int64  `cbor:"op"`
		Kind string `cbor:"t"`
	}
	body, err := cbor.UnmarshalFirst(data, &head)
	if err == nil && (head.Op == -1 || head.Op == 1 && (head.Kind == "#labels" || head.Kind == "#info")) {
		err = cbor.Unmarshal(body, &f)
	} else {
		f.other = leadingSeq(data)
	}
	switch {
	case err != nil:
		return frame{Seq: cmp.Or(f.Seq, leadingSeq(data)), unreadable: fmt.Errorf("a malformed frame: %w", err)}, nil
	case f.Error == "FutureCursor":
		return f, errFutureCursor
	case head.Op == -1:
		return f, fmt.Errorf("the labeler sent the error %.80q", f.Error)
	}
	return f, nil
}
