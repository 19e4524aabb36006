package tap

import (
	"fmt"
	"maps"
	"slices"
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
	synctest.Wait() // The first round is written before the ping can arrive.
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
	const events, trip = 20_000, 25 * time.Millisecond
	for _, batch := range []int{20, 40, 500} {
		t.Run(fmt.Sprint(batch), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, began := backfill(t, events), time.Now()
				require.NoError(t, conn.WriteControl(websocket.PingMessage, nil, time.Time{}))
				answer := conn.PingHandler()
				conn.SetPingHandler(func(text string) error { time.Sleep(trip); return answer(text) })
				for read := 1; read <= events; read++ {
					_, _, err := conn.ReadMessage()
					require.NoError(t, err)
					for id := read - batch; read%batch == 0 && id < read; id++ {
						require.NoError(t, conn.WriteMessage(websocket.TextMessage, fmt.Appendf(nil, `{"type":"ack","id":%d}`, id)))
					}
				}
				require.Less(t, time.Since(began), time.Duration(batch)*trip+5*time.Second, "only the first batch comes one by one")
			})
		})
	}
}

func TestAHandlerThatHasFailedOnManyEventsMayStillSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 8 * time.Second
		require.LessOrEqual(t, runLikeNPM(t, 2000, func(id int) bool {
			if time.Sleep(time.Millisecond); id >= 300 {
				time.Sleep(slow - time.Millisecond)
			}
			return id >= 100
		}), slow)
	})
}

// The npm client ends a connection on which it reads too many pings at once.
func TestFewPingsPileUpBehindALongHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, pings := backfill(t, 100), map[string]int{}
		answer := conn.PingHandler()
		conn.SetPingHandler(func(round string) error { pings[round]++; return answer(round) })
		for id := range 100 {
			_, _, err := conn.ReadMessage()
			require.NoError(t, err)
			if id == 50 {
				time.Sleep(4 * time.Minute)
			}
		}
		require.Less(t, slices.Max(slices.Collect(maps.Values(pings))), 10)
	})
}
