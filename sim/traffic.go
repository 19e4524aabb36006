package sim

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/repo"
)

// Play runs the traffic and the faults, and returns when both have ended and timed faults are undone.
// It can be called once.
func (n *Network) Play(ctx context.Context) error { return n.play(ctx, time.Now()) }

// play takes start by the network's clock.
func (n *Network) play(ctx context.Context, start time.Time) error {
	if !n.tempos.CompareAndSwap(nil, &[]tempo{{from: start, speed: 1}}) {
		return errors.New("sim: the network has been played already")
	}
	ctx, cancel := syncx.Within(ctx, n.ctx)
	n.directory.keepBusy(ctx)
	defer func() {
		if cancel(); n.cfg.Directory.StaysBusy || n.deletedByHand.Load() {
			n.directory.keepBusy(n.ctx)
		}
	}()
	if len(n.remotes) > 0 {
		return n.playRemotely(ctx, start)
	}

	length, peak := time.Duration(0), 0.0
	for _, phase := range n.cfg.Traffic {
		length, peak = length+phase.For.D(), max(peak, phase.Rate)
	}
	if n.only != nil {
		own := len(slices.DeleteFunc(slices.Clone(n.active), func(i int) bool { return !n.plays(i) }))
		peak *= float64(own) / float64(len(n.active))
	}
	end := start.Add(length)
	n.mu.RLock()
	faults := n.faults[:len(n.cfg.Faults)]
	n.mu.RUnlock()

	group, ctx := errgroup.WithContext(ctx)
	players := min(1+int(peak/commitsPerPlayer), runtime.GOMAXPROCS(0))
	for player := range players {
		group.Go(func() error { return n.playTraffic(ctx, player, players) })
	}
	group.Go(func() error {
		n.reserveCores(ctx, start) // It lasts until the end.
		return ctx.Err()
	})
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
	localTick        = time.Millisecond
	remoteTick       = 4 * time.Millisecond // a packet for each frame would cost more than making the frame
	trafficFlatness  = 50                   // of the Zipf law: among 5,000 repos the busiest makes 0.4% of the commits
)

// due is one commit of the schedule.
type due struct {
	rank  int           // among the active repos
	after time.Duration // the start
	luck  repo.Rand
}

// traffic yields the traffic in order. It depends on nothing but the configuration.
func (n *Network) traffic(yield func(due) bool) {
	r, begun := repo.NewRand(n.cfg.Seed, saltTraffic), time.Duration(0)
	for _, phase := range n.cfg.Traffic {
		for i := range int64(phase.Rate * phase.For.D().Seconds()) {
			after := begun + time.Duration(float64(i)/phase.Rate*float64(time.Second))
			if !yield(due{r.Zipf(len(n.active), trafficFlatness), after, repo.Rand(r.Uint64())}) {
				return
			}
		}
		begun += phase.For.D()
	}
}

// tick is the least time for which a player sleeps.
func (n *Network) tick() time.Duration {
	if n.only != nil {
		return remoteTick
	}
	return localTick
}

// plays reports whether this process makes a repo's traffic.
func (n *Network) plays(index int) bool { return n.only == nil || n.only.carries(n.firstHostOf(index)) }

// playTraffic makes one player's part of the commits. Each player draws the whole schedule and keeps its
// own repos, so the players need no queue between them, and a repo's commits keep their order.
func (n *Network) playTraffic(ctx context.Context, player, players int) error {
	for next := range n.traffic {
		if next.rank%players != player || !n.plays(n.active[next.rank]) {
			continue
		}
		at := n.dueAt(next.after)
		if wait := at.Sub(n.clock.now()); wait > 0 {
			syncx.Sleep(ctx, max(wait, n.tick()))
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		a := n.account(n.active[next.rank])
		a.locked(func() {
			if a.writable() {
				n.commit(a, at, n.ambient.draw(commits, a.host, &next.luck))
				n.noteLate(a, n.clock.now().Sub(at))
			}
		})
	}
	return nil
}
