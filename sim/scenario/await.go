package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/check"
)

const (
	// startPatience is how long nodes may take to be ready or balanced. It ends a
	// hopeless run; a scenario that cares how long it took limits the figure.
	startPatience = 3 * time.Minute
	// brokenPatience cuts a wait short once the run has failed anyway.
	brokenPatience = 20 * time.Second
	// probePatience bounds one request for a node's readiness or status.
	probePatience = 3 * time.Second

	// restartProbe may be absent, so that a release which has only /readyz can be measured.
	restartProbe = "/restartz"

	bigRepo = 0 // the simulator's number for the repo of repos.big_records
)

var errDiffer = errors.New("repos differ from their hosts")

// await polls until pending returns nil, and otherwise gives its last complaint.
func (r *run) await(ctx context.Context, patience time.Duration, pending func() error) error {
	for began := time.Now(); ; {
		polled := time.Now()
		err := pending()
		if err == nil {
			return nil
		}
		if _, broken := r.verdict.Violations(); broken > 0 {
			patience = min(patience, brokenPatience)
		}
		if time.Since(began) > patience {
			return fmt.Errorf("after %s, %w", time.Since(began).Round(time.Second), err)
		}
		if !syncx.Sleep(ctx, min(time.Second, 20*time.Millisecond+2*time.Since(polled)+time.Since(began)/100)) {
			return context.Cause(ctx)
		}
	}
}

// probe asks every running node for path, and hands each answer to judge.
func probe[T any](ctx context.Context, r *run, path string, judge func(T) error) error {
	return r.await(ctx, startPatience, func() error {
		ctx, cancel := context.WithTimeout(ctx, probePatience)
		defer cancel()
		return r.each(ctx, func(ctx context.Context, n member) (err error) {
			var reply T
			switch {
			case !n.Running():
			case judge == nil:
				err = r.client.Call(ctx, n.URL+path, nil, nil)
				if status, ok := errors.AsType[*check.StatusError](err); ok && status.Code == http.StatusNotFound && path == restartProbe {
					err = nil
				} else if err != nil && r.linkCut.Load() && strings.Contains(err.Error(), "while a link is broken") {
					err = nil // Every group has its copies, and the refusal is right.
				}
			default:
				if err = r.client.Call(ctx, n.URL+path, nil, &reply); err == nil {
					err = judge(reply)
				}
			}
			if err != nil {
				return fmt.Errorf("%s %s: %w", n, path, err)
			}
			return nil
		})
	})
}

// allReady waits until every running node can serve and, if all are running, says that one may be restarted.
func (r *run) allReady(ctx context.Context) error {
	paths := []string{"/readyz"}
	if !slices.ContainsFunc(r.members(), func(n member) bool { return !n.Running() }) {
		paths = append(paths, restartProbe)
	}
	for _, path := range paths {
		if err := probe[any](ctx, r, path, nil); err != nil {
			return err
		}
	}
	for _, n := range r.members() {
		if n.Running() {
			r.harmed.Delete(n.URL)
		}
	}
	return nil
}

func (r *run) awaitReady(ctx context.Context, _ Step) error {
	err := r.allReady(ctx)
	r.figures.Raise("ready_s", time.Since(r.restarted).Seconds())
	return err
}

func (r *run) awaitBalanced(ctx context.Context, _ Step) error {
	began := time.Now()
	err := probe(ctx, r, "/v1/status", func(status struct{ Balanced bool }) error {
		if !status.Balanced {
			return errors.New("not balanced")
		}
		return nil
	})
	r.figures.Raise("balance_s", time.Since(began).Seconds())
	return err
}

// awaitFault returns once the network's fault of that name has fired.
func (r *run) awaitFault(ctx context.Context, s Step) error {
	fired := r.net.Fired(s.Name)
	if fired == nil {
		return fmt.Errorf("no fault is named %q", s.Name)
	}
	select {
	case <-fired:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(r.Check.Converge.D()):
		return fmt.Errorf("the planned fault %s never fired", s.Name)
	}
}

// converge waits until all consumers hold every repo as the network has it. With
// the big repo named, it waits for that one alone, and so can be used under traffic.
func (r *run) converge(ctx context.Context, s Step) error {
	behind := func(repo int) string {
		for _, ledger := range r.ledgers {
			if differs := ledger.Behind(r.net.Repo(repo)); differs != "" {
				return differs
			}
		}
		return ""
	}
	began := time.Now()
	var pending []int
	inStep := func(repo int) bool { return behind(repo) == "" }
	err := r.await(ctx, r.Check.Converge.D(), func() error {
		// One that differs is enough. Looking at millions in every poll would take cores from the nodes.
		for len(pending) > 0 && inStep(pending[0]) {
			pending = pending[1:]
		}
		if len(pending) == 0 { // Look at all again: one may have moved.
			for repo := range r.net.NumRepos() {
				if s.Repo == "big" && repo != bigRepo {
					break
				}
				if !inStep(repo) {
					pending = append(pending, repo)
				}
			}
		}
		if len(pending) > 0 {
			return fmt.Errorf("%w. First: %s", errDiffer, behind(pending[0]))
		}
		return nil
	})
	if errors.Is(err, errDiffer) {
		err = fmt.Errorf("%w (%d in all)", err, len(slices.DeleteFunc(pending, inStep)))
	}
	if r.played != nil { // Before the traffic it is a wait for the backfill.
		r.figures.Raise("converge_s", time.Since(began).Seconds())
	}
	return err
}
