//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/audit/judge"
)

// recoveryLimit outlasts the judge's, so that the record shows a cluster that is stuck.
const recoveryLimit = judge.RecoveryTime + 15*time.Second

// A stretch is a part of a plan in which its clock does not stop.
type stretch struct {
	from, to time.Duration
	zero     func() time.Time // waits for the traffic, and returns what moment the plan's times count from
}

func (s stretch) holds(at time.Duration) bool { return s.from <= at && at < s.to }

// perform plays the plan. It gives up if the cluster does not recover, since a further fault could be one too many.
func (d *drill) perform(p *plan, traffic <-chan struct{}) error {
	s := stretch{zero: func() time.Time { <-traffic; return *d.began.Load() }}
	for _, s.to = range p.waits {
		d.performStretch(p, s)
		time.Sleep(time.Until(s.zero().Add(s.to)))
		if err := d.awaitRecovery(); err != nil {
			return err
		}
		zero := time.Now().Add(-s.to)
		s.from, s.zero = s.to, func() time.Time { return zero }
	}
	s.to = math.MaxInt64
	if d.performStretch(p, s); len(p.waits) > 0 {
		time.Sleep(time.Until(s.zero().Add(p.length)))
	}
	return nil
}

func (d *drill) performStretch(p *plan, s stretch) {
	var acting sync.WaitGroup
	for i, n := range d.nodes {
		acting.Go(func() { n.act(p.actions[i], s) })
	}
	for _, m := range slices.Concat(p.marks, p.backups()) {
		if s.holds(m.at) {
			at := s.zero().Add(m.at)
			d.mark(at, m.lag, m.name)
			time.AfterFunc(time.Until(at), func() { d.note("== %s", m.name) })
		}
	}
	acting.Wait()
}

func (n *node) act(actions []action, s stretch) {
	var start time.Time
	for _, a := range actions {
		if !s.holds(a.at) {
			continue
		}
		if a.at > 0 {
			time.Sleep(max(time.Until(s.zero().Add(a.at)), time.Until(start.Add(a.gap))))
		}
		n.note("%s %s", n.name(), a.verb)
		start = time.Now()
		if err := verbs[a.verb](n, a.group); err != nil {
			n.fail(fmt.Errorf("%s %s: %w", n.name(), a.verb, err))
		} else if took := time.Since(start); took > time.Second {
			n.note("%s %s took %.1f s", n.name(), a.verb, took.Seconds())
		}
	}
}

// awaitRecovery waits until every node says that the cluster has all its copies and can spare a node.
func (d *drill) awaitRecovery() error {
	began := time.Now()
	d.mark(began, judge.Whole, "all nodes are up")
	for _, n := range d.nodes {
		for err := n.recovered(); err != nil; err = n.recovered() {
			if time.Since(began) > recoveryLimit {
				return fmt.Errorf("%s has not recovered in %v with all nodes up: %w", n.name(), recoveryLimit, err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
	d.note("recovered in %.1f s", time.Since(began).Seconds())
	return nil
}

func (n *node) recovered() error {
	body, err := get(httpAddress(n.index), "/v1/cluster")
	if err != nil {
		return err
	}
	var cluster struct {
		Balanced bool
		Problems json.RawMessage
	}
	if err := json.Unmarshal(body, &cluster); err != nil {
		return err
	}
	if !cluster.Balanced {
		return fmt.Errorf("not balanced: %s", cluster.Problems)
	}
	_, ready := get(httpAddress(n.index), "/readyz")
	_, spare := get(httpAddress(n.index), "/restartz")
	return errors.Join(ready, spare)
}
