package labels

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	mostFrameBytes = 5 << 20
	pingEvery      = 2 * time.Second
	// A connection that gives no sign for silenceLimit is dead. Some labelers answer no ping, and send their own each minute.
	silenceLimit = 90 * time.Second
	// A labeler that answers or sends pings, and has sent no frame for quietFor, has sent all that it has.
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
}

// readFrames closes the connection at its end. The protocol does not say where a history ends, so quiet stands in for that.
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
	conn.SetReadLimit(mostFrameBytes)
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
		_, data, err := conn.ReadMessage()
		if err == nil {
			f, err = parseFrame(data)
		}
		if err != nil {
			return err
		}
	}
}

// parseFrame gives an empty frame for one of an unknown kind.
func parseFrame(data []byte) (f frame, _ error) {
	var head struct {
		Op   int64  `cbor:"op"`
		Kind string `cbor:"t"`
	}
	body, err := cbor.UnmarshalFirst(data, &head)
	if err == nil && (head.Op == -1 || head.Op == 1 && (head.Kind == "#labels" || head.Kind == "#info")) {
		err = cbor.Unmarshal(body, &f)
	}
	switch {
	case err != nil:
		return f, fmt.Errorf("a malformed frame: %w", err)
	case f.Error == "FutureCursor":
		return f, errFutureCursor
	case head.Op == -1:
		return f, fmt.Errorf("the labeler sent the error %.80q", f.Error)
	}
	return f, nil
}
