// Package check judges a mirror from outside: by its feed, by its HTTP reads,
// and by what the simulated network saw it ask for. The truth is the
// simulator's own history. Nothing here imports the engine or reads its metrics.
//
// A Ledger follows one consumer and holds each change against the truth as it
// arrives, so a lost, doubled, reordered or forged change is caught even if a
// later one would hide it. What depends on hindsight is judged after the run
// from the times that the ledger noted: lag, and whether a snapshot was owed
// (timeline.go), and whether a count read under load was possible (bounds.go).
//
// The hard part is excuses. A commit is late or folded into a snapshot with
// good reason only if the simulator gave one, and timeline.go is the single
// place that decides it.
package check

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/sim"
)

// keptViolations bounds the report. The first ones are the causes.
const keptViolations = 20

// Verdict collects broken promises. It is safe for concurrent use.
type Verdict struct {
	// OnViolation, if set, is told of each violation that is kept.
	OnViolation func(string)

	mu    sync.Mutex
	count int
	kept  []string
}

// Failf records a broken promise.
func (v *Verdict) Failf(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	v.mu.Lock()
	v.count++
	keep := len(v.kept) < keptViolations
	if keep {
		v.kept = append(v.kept, text)
	}
	v.mu.Unlock()
	if keep && v.OnViolation != nil {
		v.OnViolation(text)
	}
}

// Fail records err as a broken promise, unless it is nil.
func (v *Verdict) Fail(err error) {
	if err != nil {
		v.Failf("%v", err)
	}
}

// Violations returns the first violations, and how many there were in all.
func (v *Verdict) Violations() (first []string, count int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.kept), v.count
}

// Figures are measurements by name. A name ends in its unit.
type Figures map[string]float64

// Raise sets a figure to v unless it is already as high, and reports whether it did.
func (f Figures) Raise(name string, v float64) bool {
	if old, ok := f[name]; ok && v <= old {
		return false
	}
	f[name] = v
	return true
}

// Lower sets a figure to v unless it is already lower.
func (f Figures) Lower(name string, v float64) {
	if old, ok := f[name]; !ok || v < old {
		f[name] = v
	}
}

// Ratio sets a figure to a/b, and leaves it out if b is zero.
func (f Figures) Ratio(name string, a, b float64) {
	if b != 0 {
		f[name] = a / b
	}
}

// describe names a repo in a violation.
func describe(r sim.Repo) string { return fmt.Sprintf("repo %d %s", r.Index, r.DID()) }

// fold runs visit on 0..n-1 over all cores, each with a state of its own, and
// returns the states. It stops at the first error.
func fold[S any](ctx context.Context, n int, fresh func() S, visit func(S, int) error) ([]S, error) {
	g, ctx := errgroup.WithContext(ctx)
	states := make([]S, min(runtime.GOMAXPROCS(0), 16))
	var next atomic.Int64
	for w := range states {
		states[w] = fresh()
		g.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				if err := visit(states[w], i); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return states, g.Wait()
}

// each is fold without states.
func each(ctx context.Context, n int, visit func(int) error) error {
	_, err := fold(ctx, n, func() struct{} { return struct{}{} }, func(_ struct{}, i int) error { return visit(i) })
	return err
}
