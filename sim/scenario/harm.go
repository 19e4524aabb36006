package scenario

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// nodeFault is something done to nodes, and how it is undone.
type nodeFault struct {
	do, undo func(*run, context.Context, Step, member) error
	lasting  bool // without a length it is left in place
}

var nodeFaults = withHalfBreaks(map[string]nodeFault{
	"kill":      {do: plainly(Node.Kill), undo: (*run).revive, lasting: true},
	"power-cut": {do: (*run).cutPower, undo: (*run).revive, lasting: true},
	"stop":      {do: plainly(Node.Stop), undo: (*run).revive, lasting: true},
	"start":     {do: (*run).revive},
	"cut-link":  {do: (*run).cutLink, undo: (*run).heal, lasting: true},
	"join":      {do: (*run).revive},
	"pause":     {do: plainly(Node.Pause), undo: plainly(Node.Resume)},
	"slow":      {do: (*run).slow, undo: func(r *run, ctx context.Context, _ Step, n member) error { return r.slow(ctx, Step{Times: 1}, n) }, lasting: true},
	"partition": {do: (*run).cutOff, undo: (*run).heal},
	"wipe":      {do: plainly(Node.Kill, Node.WipeDisk), undo: (*run).revive},
	"old-disk":  {do: plainly(Node.SaveDisk), undo: (*run).revertDisk},
	"pad":       {do: (*run).pad, undo: (*run).revive},
	"skew":      {do: (*run).skew},
	"crash":     {do: (*run).crash, undo: func(r *run, ctx context.Context, _ Step, n member) error { return r.revive(ctx, Step{}, n) }},
})

// plainly adapts methods that need nothing but the node.
func plainly(methods ...func(Node) error) func(*run, context.Context, Step, member) error {
	return func(_ *run, _ context.Context, _ Step, n member) error {
		for _, method := range methods {
			if err := method(n); err != nil {
				return err
			}
		}
		return nil
	}
}

// harm applies a node fault, waits out its length and undoes it. Each part fails
// unless it took effect, so a fault that is counted has fired.
func (r *run) harm(ctx context.Context, s Step) error {
	fault := nodeFaults[s.Do]
	defer func(began time.Time) {
		span := check.Span{From: began, To: time.Now().Add(r.Check.Settle.D())}
		if r.upsets.Nodes = append(r.upsets.Nodes, span); s.Relay != "" {
			r.upsets.Stream = append(r.upsets.Stream, span) // A cursor means nothing to another relay.
		}
	}(time.Now())
	if len(r.opts.Attach) > 0 {
		r.eventf("left to whoever runs the nodes: %s for %s", s.Do, s.For.D())
		syncx.Sleep(ctx, s.For.D())
		r.restarted = time.Now()
		return context.Cause(ctx)
	}
	targets, err := r.targets(s)
	if err != nil {
		return err
	}
	onTargets := func(fn func(*run, context.Context, Step, member) error) error {
		var g errgroup.Group
		for _, n := range targets {
			r.harmed.Store(n.URL, true)
			g.Go(func() error { return fn(r, ctx, s, n) })
		}
		r.restarted = time.Now()
		return g.Wait()
	}
	if s.Relay == "spare" {
		r.nodes.SetRelay(r.net.SpareRelayURL())
	}
	name := strings.TrimSuffix(s.Do+"-"+s.Direction, "-")
	r.eventf("%s", strings.TrimSpace(fmt.Sprintf("%s %v %s", name, targets, strings.Join(s.Env, " "))))
	if fault.undo == nil {
		if err := onTargets((*run).chill); err != nil {
			return err
		}
	}
	if err := onTargets(fault.do); err != nil {
		return err
	}
	if fault.undo != nil && (s.For > 0 || !fault.lasting) {
		if !syncx.Sleep(ctx, s.For.D()) {
			return context.Cause(ctx)
		}
		if err := onTargets((*run).chill); err != nil {
			return err
		}
		r.eventf("%v back after %s", targets, name)
		if err := onTargets(fault.undo); err != nil {
			return err
		}
	}
	r.fired[name]++
	return nil
}

func (r *run) targets(s Step) ([]member, error) {
	all := r.members()
	if s.Do == "join" {
		err := r.nodes.Grow()
		return r.members()[len(all):], err
	}
	eligible := slices.DeleteFunc(slices.Clone(all), func(n member) bool {
		return n.Running() == (s.Do == "start") || s.Zone != "" && nodes.Zone(n.Index, r.Cluster.Zones) != s.Zone
	})
	number, err := strconv.Atoi(s.Node)
	switch {
	case len(eligible) == 0:
		return nil, errors.New("no node is in a state for that")
	case err == nil && number >= len(all):
		return nil, fmt.Errorf("there is no node %d", number)
	case err == nil:
		return all[number : number+1], nil
	case s.Node == "any":
		return []member{eligible[r.rng.IntN(len(eligible))]}, nil
	case s.Node == "majority":
		r.rng.Shuffle(len(eligible), func(i, j int) { eligible[i], eligible[j] = eligible[j], eligible[i] })
		return eligible[:len(eligible)/2+1], nil
	case s.Node == "all" || s.Zone != "" || s.Do == "start":
		return eligible, nil
	}
	return []member{all[r.lagFeed.Node()]}, nil
}

func (r *run) revive(_ context.Context, s Step, n member) error { return n.Start(s.Env...) }

// chill comes before a start, and apart from it, so that its time does not count as the node's.
func (r *run) chill(_ context.Context, s Step, n member) error {
	if !s.Cold {
		return nil
	}
	process, err := able[*nodes.Node](n, "a cold start")
	if err != nil {
		return err
	}
	return process.DropCache()
}

// pad stops a node, and gives its store the files and identities of a far larger one.
func (r *run) pad(ctx context.Context, s Step, n member) error {
	process, err := able[*nodes.Node](n, "padding")
	if err != nil {
		return err
	} else if err := process.Stop(); err != nil {
		return err
	}
	args := process.Pinned(append([]string{"go", "run", "github.com/larkfeed/atmirror/internal/store/pad", "-data", process.Dir}, s.Padding...))
	if out, err := exec.CommandContext(ctx, args[0], args[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("pad %s, which needs a checkout: %w\n%s", n, err, out)
	}
	return nil
}

func (r *run) slow(_ context.Context, s Step, n member) error {
	process, err := able[*nodes.Node](n, "slowing")
	if err != nil {
		return err
	}
	return process.Slow(s.Times)
}

func (r *run) cutPower(_ context.Context, _ Step, n member) error {
	machine, err := able[interface{ CutPower() error }](n, "a power cut")
	if err != nil {
		return err
	}
	return machine.CutPower()
}

func (r *run) revertDisk(ctx context.Context, s Step, n member) error {
	if err := plainly(Node.Kill, Node.RestoreDisk)(r, ctx, s, n); err != nil {
		return err
	}
	return r.revive(ctx, s, n)
}

// crash restarts a node with an environment that makes it end, and waits until it has.
func (r *run) crash(ctx context.Context, s Step, n member) error {
	process, err := able[*nodes.Node](n, "a crash point")
	if err != nil {
		return err
	}
	if err := n.Stop(); err != nil {
		return err
	}
	if s.Empty {
		if err := n.WipeDisk(); err != nil {
			return err
		}
	}
	ended, err := process.StartDoomed(s.Env...)
	if err != nil {
		return err
	}
	select {
	case <-ended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(startPatience):
		return fmt.Errorf("never fired: %s is still running with %v", n, s.Env)
	}
}

// minSkew is the least skew that a Date header, with its whole seconds, can prove.
const minSkew = 10 * time.Second

// skew restarts a node with its wall clock wrong, until its next restart.
func (r *run) skew(ctx context.Context, s Step, n member) error {
	if err := n.Stop(); err != nil {
		return err
	}
	if err := n.Start(fmt.Sprintf("%s=%.0f", skewEnv, s.By.D().Seconds())); err != nil {
		return err
	}
	return r.await(ctx, startPatience, func() error {
		clock, err := r.client.Clock(ctx, n.URL)
		if off := time.Until(clock); err == nil && (off-s.By.D()).Abs() > minSkew/2 {
			return fmt.Errorf("never fired: the clock of %s is off by %s", n, off)
		}
		return err
	})
}

func (r *run) cutOff(_ context.Context, s Step, n member) (err error) {
	for _, other := range r.members() {
		if other.Index != n.Index && s.Direction != "in" {
			err = errors.Join(err, r.nodes.Cut(n.Index, other.Index))
		}
		if other.Index != n.Index && s.Direction != "out" {
			err = errors.Join(err, r.nodes.Cut(other.Index, n.Index))
		}
	}
	return err
}

// cutLink parts a node from the next one alone.
func (r *run) cutLink(_ context.Context, _ Step, n member) error {
	r.linkCut.Store(true)
	next := (n.Index + 1) % len(r.members())
	return errors.Join(r.nodes.Cut(n.Index, next), r.nodes.Cut(next, n.Index))
}

func (r *run) heal(_ context.Context, _ Step, n member) error {
	r.linkCut.Store(false)
	if r.nodes.Heal(n.Index) == 0 && !r.Check.Unfired {
		return fmt.Errorf("never fired: no traffic of %s met the partition", n)
	}
	return nil
}
