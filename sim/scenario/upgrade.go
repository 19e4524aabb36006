package scenario

// In a scenario with an upgrade step the nodes begin with an older program, the base.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/larkfeed/atmirror/sim/check"
)

const raisePath = "/v1/cluster/raise-version"

// Upgrades reports whether the nodes begin with the base.
func (s *Scenario) Upgrades() bool { return anyStep(s.Steps, "upgrade") }

// install gives nodes the base or the newer program, for their next start and those after it.
func (r *run) install(_ context.Context, s Step) error {
	targets := r.members()
	if s.Node != "all" {
		var err error
		if targets, err = r.targets(s); err != nil {
			return err
		}
	}
	for _, n := range targets {
		node, err := able[interface{ Install(newer bool) }](n, "a change of program")
		if err != nil {
			return err
		}
		node.Install(s.Do == "upgrade")
	}
	return nil
}

type clusterVersion struct{ Active, Required int }

// awaitVersion waits until every running node tells of a version that passes a test.
func (r *run) awaitVersion(ctx context.Context, test func(clusterVersion) bool) error {
	return probe(ctx, r, "/v1/cluster", func(status struct{ Version clusterVersion }) error {
		if !test(status.Version) {
			return fmt.Errorf("the version is %+v", status.Version)
		}
		return nil
	})
}

// askAny tries running nodes until one answers in a way that judge accepts.
func (r *run) askAny(ctx context.Context, path string, in, out any, judge func(error) error) error {
	return r.await(ctx, startPatience, func() error {
		running := slices.DeleteFunc(r.members(), func(n member) bool { return !n.Running() })
		if len(running) == 0 {
			return errors.New("no node is running")
		}
		return judge(r.client.Call(ctx, running[r.rng.IntN(len(running))].URL+path, in, out))
	})
}

func succeeds(err error) error { return err }

// raiseVersion fails unless the version rises. With a length it gives one order, and goes on after that long at the latest.
func (r *run) raiseVersion(ctx context.Context, s Step) error {
	if s.For > 0 {
		brief, cancel := context.WithTimeout(ctx, s.For.D())
		defer cancel()
		_ = r.askAny(brief, raisePath, struct{}{}, nil, func(error) error { return nil }) // A later step sees it through.
		r.fired["raise-version-begun"]++
		return context.Cause(ctx)
	}
	var before struct{ Version clusterVersion }
	var raise struct{ To int }
	if err := errors.Join(r.askAny(ctx, "/v1/cluster", nil, &before, succeeds), r.askAny(ctx, raisePath, struct{}{}, &raise, succeeds)); err != nil {
		return err
	} else if raise.To <= before.Version.Active && r.fired["raise-version-begun"] == 0 {
		return fmt.Errorf("never fired: the base has version %d too", raise.To)
	}
	r.fired[s.Do]++
	return r.awaitVersion(ctx, func(v clusterVersion) bool { return v.Active == raise.To })
}

// raiseTooSoon fails unless the raise is refused, and leaves no trace.
func (r *run) raiseTooSoon(ctx context.Context, s Step) error {
	var raise struct{ From, To int }
	err := r.askAny(ctx, raisePath, struct{}{}, &raise, func(err error) error {
		if status, ok := errors.AsType[*check.StatusError](err); ok && status.Code < http.StatusInternalServerError {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	} else if raise.To > raise.From {
		return errors.New("the version was raised while a node had the base")
	}
	r.fired[s.Do]++
	return r.awaitVersion(ctx, func(v clusterVersion) bool { return v.Active == v.Required })
}
