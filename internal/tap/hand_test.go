package tap

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// runLikeNPM pings at once, reads a whole round at a time, and stops reading while its hand is full.
// It returns the longest such stop. handle says whether to ack.
func runLikeNPM(t *testing.T, events int, handle func(id int) bool) (longest time.Duration) {
	conn, inHand := backfill(t, events), make(chan int, handSize)
	require.NoError(t, conn.WriteControl(websocket.PingMessage, nil, time.Time{}))
	var round []int
	answer := conn.PingHandler()
	conn.SetPingHandler(func(text string) error {
		err, began := answer(text), time.Now()
		for _, id := range round {
			inHand <- id
		}
		round, longest = nil, max(longest, time.Since(began))
		return err
	})
	go func() {
		defer close(inHand)
		for id := range events {
			if _, _, err := conn.ReadMessage(); err != nil {
				t.Error(err)
				return
			}
			round = append(round, id)
		}
	}()
	for id := range inHand {
		if handle(id) {
			require.NoError(t, conn.WriteMessage(websocket.TextMessage, fmt.Appendf(nil, `{"type":"ack","id":%d}`, id)))
		}
	}
	return longest
}

func TestTheNPMClientNeverStopsReadingForAWholeHeartbeat(t *testing.T) {
	const slow = 8 * time.Second
	for name, fast := range map[string]int{"slow from the start": 0, "suddenly slow": 3000} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.LessOrEqual(t, runLikeNPM(t, fast+2000, func(id int) bool {
					if time.Sleep(time.Millisecond); id >= fast {
						time.Sleep(slow - time.Millisecond)
					}
					return id >= fast || id%50 != 0
				}), slow)
			})
		})
	}
}

func TestAClientThatSavesItsAcksUpIsNotHeldToOneEventARound(t *testing.T) {
	h := hand{heed: true}
	for id := range 3*handSize + 1 {
		h.round(100)
		h.sent(fmt.Appendf(nil, `{"id":%d,}`, id))
	}
	require.Equal(t, 100, h.round(100))
}
