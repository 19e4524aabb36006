package firehose

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

const nobody = -1

// fleet is a few routers joined by pipes.
type fleet struct {
	t      *testing.T
	nodes  []*Router
	stops  []func()
	reader atomic.Int32
	alone  atomic.Bool
	// budget is how many bytes a new pipe carries before it breaks; 0 is any number.
	budget atomic.Int64
}

// newFleet starts a node for each relay. The first is the reader.
func newFleet(t *testing.T, unserved time.Duration, relays ...*relay) *fleet {
	f, wired := &fleet{t: t}, make(chan struct{})
	defer close(wired)
	timing := testTiming
	timing.unserved = unserved
	for i, r := range relays {
		ctx, cancel := context.WithCancel(context.Background())
		node := startRouter(ctx, RouterConfig{
			Config: Config{URL: r.URL, Shards: testShards, ShardOf: testShardOf, Holds: func(int) bool { return false }},
			Role:   func() Role { return f.role(i) },
			Open: func(ctx context.Context, req Request) (io.ReadCloser, error) {
				<-wired
				return f.open(ctx, req)
			},
		}, timing)
		stop := func() { cancel(); node.Wait() }
		f.nodes, f.stops = append(f.nodes, node), append(f.stops, stop)
		t.Cleanup(stop)
	}
	return f
}

func (f *fleet) role(node int) Role {
	switch {
	case f.alone.Load():
		return Alone
	case int(f.reader.Load()) == node:
		return Reader
	}
	return Follower
}

func (f *fleet) open(ctx context.Context, req Request) (io.ReadCloser, error) {
	reader := f.reader.Load()
	if reader == nobody {
		return nil, errors.New("no reader")
	}
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { r.Close() })
	go func() { w.CloseWithError(f.nodes[reader].Serve(ctx, req, w)) }()
	if n := f.budget.Load(); n > 0 {
		return struct {
			io.Reader
			io.Closer
		}{io.LimitReader(r, n), r}, nil
	}
	return r, nil
}

func (f *fleet) lead(node, shard int, after atp.Seq) *leader {
	tail := f.nodes[node].Subscribe(shard, after, 0)
	f.t.Cleanup(tail.Close)
	return &leader{t: f.t, sub: tail, shard: shard, status: f.nodes[node].Status, through: after}
}

func (f *fleet) await(node int, what string, done func(Status) bool) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return done(f.nodes[node].Status()) }, patience, ms, what)
}

func routed(st Status) bool { return st.Routed && st.Connected }

func TestFollowersShareOneConnection(t *testing.T) {
	r := newRelay(t)
	f := newFleet(t, never, r, r, r)
	f.await(1, "the reader connects", routed)
	r.emit(100)
	f.await(0, "it reads", func(st Status) bool { return st.Seq == 100 })
	var leaders []*leader
	for shard := range testShards {
		leaders = append(leaders, f.lead(shard%3, shard, 10))
	}
	r.emit(5000)
	for _, l := range leaders {
		l.requireExact(r, 10)
	}
	st := f.nodes[0].Status()
	require.Equal(t, 2, st.Served)
	require.Zero(t, st.Replays, "the reader keeps shards that it does not hold")
	r.do(func() { require.Len(t, r.conns, 1) })
	require.Eventually(t, func() bool { return !leaders[1].sub.Behind() }, patience, ms)
}

func TestFollowerWithNoCursorGetsOne(t *testing.T) {
	r := newRelay(t)
	r.emit(50)
	f := newFleet(t, never, r, r)
	l := f.lead(1, 2, 0)
	require.True(t, l.sub.Behind())
	l.next()
	r.emit(40)
	l.reach(r.head())
	require.Subset(t, l.seqs, r.seqs(2, 50))
}

func TestLossReachesAFollower(t *testing.T) {
	r := newRelay(t)
	r.emit(100)
	f := newFleet(t, never, r, r)
	l := f.lead(1, 1, 20)
	l.requireExact(r, 20)
	r.do(func() {
		r.disconnect()
		r.add(100)
		r.oldest = 150
	})
	l.awaitLoss()
}

func TestNewReaderResumesWhereTheDeadOneWas(t *testing.T) {
	r := newRelay(t)
	f := newFleet(t, never, r, r, r)
	f.await(1, "the reader connects", routed)
	r.emit(100)
	l := f.lead(2, 3, 8)
	l.requireExact(r, 8)
	require.Eventually(t, func() bool {
		f.nodes[1].mu.Lock()
		defer f.nodes[1].mu.Unlock()
		return f.nodes[1].heads[0] == 100
	}, patience, ms)
	f.stops[0]()
	r.emit(1000)
	f.reader.Store(1)
	l.requireExact(r, 8)
	require.Zero(t, f.nodes[1].Status().Replays)
}

func TestFollowerReadsTheRelayWhileTheReaderCannot(t *testing.T) {
	r, blocked := newRelay(t), newRelay(t)
	blocked.do(func() { blocked.down = true })
	r.emit(100)
	f := newFleet(t, 50*ms, blocked, r)
	l := f.lead(1, 0, 4)
	l.requireExact(r, 4)
	require.False(t, f.nodes[1].Status().Routed)

	r.do(func() {
		blocked.do(func() { blocked.log, blocked.seq, blocked.down = slices.Clone(r.log), r.seq, false })
	})
	f.await(1, "it goes back to the reader", routed)
	require.Eventually(t, func() (none bool) {
		r.do(func() { none = len(r.conns) == 0 })
		return none
	}, patience, ms, "and hangs up")
}

func TestServeRefusesWhatItCannotDo(t *testing.T) {
	r := newRelay(t)
	f := newFleet(t, never, r, r)
	require.ErrorIs(t, f.nodes[1].Serve(t.Context(), Request{}, io.Discard), ErrNotReader)
	require.ErrorContains(t, f.nodes[0].Serve(t.Context(), Request{Shard: testShards}, io.Discard), "no shard 4")
}

func TestFramesAreTimedByTheFollowersClock(t *testing.T) {
	now, r := time.Now().Truncate(time.Second), &Router{skew: time.Hour}
	read := now.Add(-time.Hour)
	b := r.unpack(&parcel{Frames: []parcelFrame{{At: read.Add(-time.Second).UnixMicro()}, {At: read.Add(time.Second).UnixMicro()}}}, now)
	require.Equal(t, []Frame{{At: now.Add(-time.Second)}, {At: now}}, b.Frames)
}

// Readers come and go and pipes break in mid-batch, while each shard must get each frame once.
func TestEveryFrameOnceWhateverTheRoute(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const first, rounds, each = 10, 60, 50
			rng, r := rand.New(rand.NewPCG(seed, 0)), newRelay(t)
			r.emit(first)
			f := newFleet(t, 20*ms, r, r, r)
			var wg sync.WaitGroup
			defer wg.Wait()
			wg.Go(func() {
				for range rounds {
					switch rng.IntN(6) {
					case 0, 1:
						f.reader.Store(rng.Int32N(4) - 1)
					case 2:
						f.budget.Store(rng.Int64N(3000))
					case 3:
						f.alone.Store(rng.IntN(3) == 0)
					case 4:
						r.do(r.disconnect)
					}
					r.emit(each)
					time.Sleep(time.Duration(rng.IntN(12)) * ms)
				}
				f.budget.Store(0)
			})
			var leaders []*leader
			for shard := range testShards {
				leaders = append(leaders, f.lead(shard%3, shard, first))
			}
			for seq := atp.Seq(first + each); seq <= first+rounds*each; seq += each {
				for _, l := range leaders {
					for l.through < seq {
						l.next()
					}
				}
			}
			for _, l := range leaders {
				l.requireExact(r, first)
			}
		})
	}
}
