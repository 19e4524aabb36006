package hoststream

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/verify"
)

// crowd is hosts that never answer. Each has as many repos as its number.
type crowd struct {
	Hosts
	count int

	mu      sync.Mutex
	dialled map[int64]time.Time // while it lasts
}

func (c *crowd) StreamableHosts() (names []string) {
	for i := range c.count {
		names = append(names, fmt.Sprint("ws://", i))
	}
	return names
}

func (*crowd) Banned(string) bool { return false }

func (*crowd) JustBanned(context.Context, string) bool { return false }

func (*crowd) Streamable(host string) (repos int64, ok bool) {
	_, err := fmt.Sscanf(host, "ws://%d", &repos)
	return repos, err == nil
}

func (c *crowd) OpenStream(ctx context.Context, _ machine.WebSocket, url string) (*websocket.Conn, *http.Response, error) {
	number, _ := c.Streamable(url)
	c.mu.Lock()
	c.dialled[number] = time.Now()
	c.mu.Unlock()
	<-ctx.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.dialled, number)
	return nil, nil, ctx.Err()
}

type blankShard struct{}

func (blankShard) SavedStreams() (map[string]Saved, error)             { return nil, nil }
func (blankShard) SaveStreams(context.Context, map[string]Saved) error { return nil }
func (blankShard) StreamedTo() time.Time                               { return time.Time{} }

func TestAnOutageOpensTheLargestHostsFirstAtAPaceAndWithinTheBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts, sockets = 5000, 3000
		c, began := &crowd{count: hosts, dialled: map[int64]time.Time{}}, time.Now()
		s := New(Config{
			Hosts: c, Sightings: new(Sightings), Shards: 1, ShardOf: func(string) int { return 0 }, Sockets: sockets,
			Broadcast: func(context.Context, Report) {}, RelaysDown: func() bool { return true }, Stalled: func() bool { return false }, Behind: func() bool { return false },
			Date: time.Now, Logger: slog.New(slog.DiscardHandler),
		})
		go s.Run(t.Context())
		go s.Own(t.Context(), 0, blankShard{})
		time.Sleep(25 * time.Second)

		c.mu.Lock()
		defer c.mu.Unlock()
		require.Len(t, c.dialled, sockets)
		for rank := range sockets {
			require.Equal(t, outageAfter+time.Duration(rank/opensPerTick)*tick, c.dialled[int64(hosts-1-rank)].Sub(began))
		}
	})
}

func TestASteadyFlowRaisesNoAlarmUntilItStops(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for perSecond, noticed := range map[float64]time.Duration{1000: leastSilence, 5: 5 * time.Second, 0.5: time.Minute} {
		var f flow
		for now, left := time.Now(), 20_000; left > 0; left-- {
			pause := time.Duration(r.ExpFloat64() / perSecond * float64(time.Second))
			require.False(t, f.stopped(pause), "at %v a second", perSecond)
			now = now.Add(pause)
			f.add(Count{Commits: 1}, now)
		}
		require.True(t, f.stopped(noticed), "at %v a second", perSecond)
	}
}

func TestFramesWaitForAShardWithoutALeaderAndHoldNoHostUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sent, kept = 1000, 600
		returns, got := time.Now().Add(10*time.Second), make(chan Frame, sent)
		s := New(Config{
			Shards: 1, ShardOf: func(string) int { return 0 }, Hosts: new(crowd), Bytes: 3 * kept, Date: time.Now, Logger: slog.New(slog.DiscardHandler),
			Deliver: func(_ context.Context, _ int, frames []Frame) ([]Use, error) {
				if time.Now().Before(returns) {
					return nil, nil
				}
				for _, f := range frames {
					got <- f
				}
				return make([]Use, len(frames)), nil
			},
		})
		go s.deliver(t.Context(), 0)
		st := newStream(s, candidate{}, Saved{})
		for i := range sent {
			require.NoError(t, st.frame(t.Context(), &verify.Header{Kind: verify.KindCommit, Seq: atp.Seq(i + 1)}, fmt.Appendf(nil, "%03d", i)))
		}
		require.True(t, time.Now().Before(returns))
		time.Sleep(time.Until(returns) + time.Second)
		require.Len(t, got, kept)
		for i := range kept {
			require.Equal(t, Frame{Data: fmt.Appendf(nil, "%03d", i), Replayed: true}, <-got)
		}
	})
}
