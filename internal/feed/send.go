package feed

import (
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/memory"
)

// WriteTimeout drops a client that has stopped reading, even if nobody needs its memory.
const WriteTimeout = 5 * time.Minute

// Send runs a write to a client. It closes the connection if the client keeps
// it waiting for minutes, or for seconds while other clients lack memory.
func Send(conn *websocket.Conn, claim *memory.Claim, write func() error) error {
	cut := func() { conn.Close() }
	defer time.AfterFunc(WriteTimeout, cut).Stop()
	defer claim.Sending(func() { go cut() })()
	return write()
}
