package feed

import (
	"time"

	"github.com/gorilla/websocket"
)

// AnswerPings replaces the library's handler, which breaks the connection if a pong cannot be
// written within a second. Reading never waits for a pong. Call stop once reading has ended.
func AnswerPings(conn *websocket.Conn) (stop func()) {
	pings := make(chan string, 1)
	go func() {
		for ping := range pings {
			_ = conn.WriteControl(websocket.PongMessage, []byte(ping), time.Time{}) // The next read fails too.
		}
	}()
	conn.SetPingHandler(func(ping string) error {
		select {
		case <-pings: // Only the latest needs an answer.
		default:
		}
		pings <- ping
		return nil
	})
	return func() { close(pings) }
}
