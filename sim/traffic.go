package sim

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/repo"
)

// Play runs the traffic and the faults, and returns when both have ended and timed faults are undone.
// It can be called once.
func (n *Network) Play(ctx context.Context) error {
	if n.played.Swap(true) {
		return errors.New("sim: the network has been played already")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()

	start := time.Now()
	end, peak := start, 0.0
	for _, phase := range n.cfg.Traffic {
		end, peak = end.Add(phase.For.D()), max(peak, phase.Rate)
	}
	n.mu.RLock()
	faults := n.faults[:len(n.cfg.Faults)]
	n.mu.RUnlock()

	group, ctx := errgroup.WithContext(ctx)
	players := min(1+int(peak/commitsPerPlayer), runtime.GOMAXPROCS(0))
	for player := range players {
		group.Go(func() error { return n.playTraffic(ctx, start, player, players) })
	}
	for _, f := range faults {
		group.Go(func() error {
			if !f.Early {
				if err := n.schedule(ctx, f, start, end); err != nil {
					return err
				}
			}
			undone := make(chan struct{})
			go func() { f.pending.Wait(); close(undone) }()
			select {
			case <-undone:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

const (
	commitsPerPlayer = 2000 // a second; so few that a player keeps time even while exports fill every core
	tick             = time.Millisecond
	trafficFlatness  = 50 // of the Zipf law: among 5,000 repos the busiest makes 0.4% of the commits
)

// playTraffic makes one player's part of the commits. Each player draws the whole schedule and keeps its
// own repos, so the players need no queue between them, and a repo's commits keep their order.
func (n *Network) playTraffic(ctx context.Context, start time.Time, player, players int) error {
	r := repo.NewRand(n.cfg.Seed, saltTraffic)
	for _, phase := range n.cfg.Traffic {
		for i := range int64(phase.Rate * phase.For.D().Seconds()) {
			rank, luck := r.Zipf(len(n.active), trafficFlatness), repo.Rand(r.Uint64())
			if rank%players != player {
				continue
			}
			at := start.Add(time.Duration(float64(i) / phase.Rate * float64(time.Second)))
			if wait := time.Until(at); wait > 0 {
				syncx.Sleep(ctx, max(wait, tick))
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			a := n.account(n.active[rank])
			a.locked(func() {
				if a.writable() {
					n.commit(a, at, n.ambient.draw(commits, a.host, &luck))
				}
			})
			n.noteLate(time.Since(at))
		}
		start = start.Add(phase.For.D())
	}
	syncx.Sleep(ctx, time.Until(start))
	return ctx.Err()
}

func (n *Network) noteLate(late time.Duration) {
	for most := n.stats.maxLate.Load(); int64(late) > most; most = n.stats.maxLate.Load() {
		n.stats.maxLate.CompareAndSwap(most, int64(late))
	}
}
