package cluster

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// No program may ever meet data of a version that it cannot read. A survey cannot ensure that, since a node
// may be taken back to its older program just after it has answered. So a raise has two steps in the layout:
//
//  1. The version becomes required. Each node saves that in its file, which an older program then refuses
//     to open, and no longer talks to such a program, which covers an old copy of a disk and an empty one.
//  2. Once every member has done so, the controller makes the version active, and nodes begin to write it.

// active is the version that nodes write.
func (l *layout) active() int { return l.Active }

// required is the version that every program must be able to read.
func (l *layout) required() int { return max(l.Required, l.active()) }

// ActiveVersion is the version in which to write whatever is stored or sent. It never falls, and is cheap.
// Other nodes may hear of a raise a moment sooner, so read every version of the program at all times.
func (c *Cluster) ActiveVersion() int { return c.view.Load().active() }

// Versions is the program's range, less what the cluster has left behind. No node has written a version above its Oldest.
func (c *Cluster) Versions() version.Range {
	r := c.cfg.Versions
	if v := c.view.Load(); v != nil {
		r.Oldest = v.required()
	}
	return r
}

// checkProgram refuses a layout that this program cannot work under.
func (c *Cluster) checkProgram(l *layout) error {
	switch mine := c.cfg.Versions; {
	case l.required() > mine.Newest:
		return programTooOld("the cluster", l.required(), mine)
	case l.active() < version.Oldest: // A stored one has been raised, so this is from a node that runs.
		return runsTooOld("the cluster")
	}
	return nil
}

func programTooOld(what string, needed int, mine version.Range) error {
	return fmt.Errorf("%s needs cluster version %d, and this program works at %v: run a newer version of it", what, needed, mine)
}

// checkPeer refuses a node with which this one has no version in common.
func (c *Cluster) checkPeer(addr string, theirs version.Range) error {
	switch mine := c.Versions(); {
	case mine.Meets(theirs):
		return nil
	case theirs.Oldest > mine.Newest:
		return programTooOld(addr, theirs.Oldest, mine)
	default:
		return programTooOld(c.Name(), mine.Oldest, theirs) // It is the caller that reads this.
	}
}

// outdated reports whether a peer's program is one that the cluster has left behind. It is for that peer to stop.
func (c *Cluster) outdated(theirs version.Range) bool { return theirs.Newest < c.Versions().Oldest }

// foundingVersion is the newest that all founders have. A restored cluster keeps its backup's, so that it can still go back.
func foundingVersion(founders []greeting) int {
	oldest, newest, restored := 0, math.MaxInt, 0
	for _, g := range founders {
		oldest, newest, restored = max(oldest, g.Format), min(newest, g.Newest), max(restored, g.RestoreVersion)
	}
	if restored > 0 {
		return max(restored, oldest)
	}
	return newest
}

// VersionStatus is how the cluster stands with its version.
type VersionStatus struct {
	// Active is what the nodes write.
	Active int `json:"active"`
	// Required is what every node's program must read. It is above Active while a raise waits for a node.
	Required int `json:"required"`
	// Possible is what a raise would reach now. It is 0 unless every node answers.
	Possible int `json:"possible,omitempty"`
}

func (p *picture) versionStatus() VersionStatus {
	s := VersionStatus{Active: p.active(), Required: p.required()}
	if len(p.lacking(func(*report) bool { return true })) == 0 {
		s.Possible = slices.Min(p.newestVersions())
	}
	return s
}

// newestVersions has one for each node that answered, among which is the one that asked.
func (p *picture) newestVersions() (all []int) {
	for _, r := range p.reports {
		all = append(all, r.Program.Newest)
	}
	return all
}

// lacking names the members that have not answered, or whose answers fail a test. One whose address a new disk has taken does not count.
func (p *picture) lacking(test func(*report) bool) (names []string) {
	for _, m := range p.Nodes {
		if r := p.reports[m.ID]; r == nil && (m.Addr != "" || !m.Dead) || r != nil && !test(r) {
			names = append(names, m.name())
		}
	}
	return names
}

// unprepared names the members that a raise waits for.
func (p *picture) unprepared() []string {
	return p.lacking(func(r *report) bool { return r.Saved >= p.required() })
}

func (p *picture) versionProblems() []string {
	if waiting := p.unprepared(); p.required() > p.active() && len(waiting) > 0 {
		return []string{fmt.Sprintf("the raise to version %d waits for %s", p.required(), strings.Join(waiting, ", "))}
	}
	return nil
}

// activate takes a raise's second step. It needs two surveys: during the first, an older program could
// still have replaced a node that had answered, and connected to one that had yet to hear of the raise.
func (ctl *controller) activate(next *layout, p *picture) {
	switch {
	case p.required() == p.active() || len(p.unprepared()) > 0:
		ctl.prepared = 0
	case ctl.prepared < p.required():
		ctl.prepared = p.required()
	default:
		next.Active = p.required()
		ctl.c.log.Info("the cluster's version is raised", "version", next.Active)
	}
}

// Raise is the outcome of RaiseVersion. From equals To if there was nothing to do.
type Raise struct {
	From int `json:"from"`
	To   int `json:"to"`
}

// RaiseVersion makes the newest version of the nodes' programs the active one, which cannot be undone.
// It refuses unless every member answers and has that version. If ctx ends after that check, the raise may go on.
// It returns once every member has heard, so that whatever is asked next follows the new version's rules.
func (c *Cluster) RaiseVersion(ctx context.Context) (Raise, error) {
	if err := c.await(ctx); err != nil {
		return Raise{}, err
	}
	// This node's own layout may lack a member that has just joined.
	l, err := c.request(ctx, change{Kind: changeRequire})
	if err != nil {
		return Raise{}, err
	}
	p := c.survey(ctx, l, noBriefing)
	if silent := p.lacking(func(*report) bool { return true }); len(silent) > 0 {
		return Raise{}, fmt.Errorf("%w: every node must answer, so start or remove %s", ErrRefused, strings.Join(silent, ", "))
	}
	raise := Raise{From: l.active(), To: slices.Max(p.newestVersions())}
	if older := p.lacking(func(r *report) bool { return r.Program.Newest == raise.To }); len(older) > 0 {
		return Raise{}, fmt.Errorf("%w: version %d needs a newer program on %s", ErrRefused, raise.To, strings.Join(older, ", "))
	}
	if _, err := c.request(ctx, change{Kind: changeRequire, Required: raise.To}); err != nil {
		return Raise{}, err
	}
	for !c.allWrite(ctx, raise.To) {
		if !syncx.Sleep(ctx, busySurvey) {
			return Raise{}, fmt.Errorf("the raise is final, and goes on once every node is up, as `cluster status` will show: %w", ctx.Err())
		} else if err := c.usable(); err != nil {
			return Raise{}, err
		}
	}
	return raise, nil
}

// RunsOlderThan reports whether some member that answers has a program without a version.
func (c *Cluster) RunsOlderThan(ctx context.Context, v int) bool {
	l := c.view.Load().layout
	return l.required() < v && slices.ContainsFunc(c.survey(ctx, l, noBriefing).newestVersions(), func(newest int) bool { return newest < v })
}

// allWrite reports whether every member has a layout in which a version is active.
func (c *Cluster) allWrite(ctx context.Context, v int) bool {
	l := c.view.Load().layout
	return l.active() >= v && len(c.survey(ctx, l, noBriefing).lacking(func(r *report) bool { return r.Version >= l.Version })) == 0
}
