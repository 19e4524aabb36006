//go:build linux

package main

import (
	"bytes"
	"cmp"
	"embed"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/larkfeed/atmirror/audit/judge"
	"github.com/larkfeed/atmirror/sim"
)

//go:embed timelines
var builtIn embed.FS

type timeline struct {
	Nodes  int // five, if left out
	Far    []int
	Relays int
	Small  bool         // the load fits two cores
	Gap    sim.Duration // when the relay loses events and its window, if ever
	Steps  []step       `toml:"step"`
}

// A step is one window of the judge's report, and what is done from its start.
type step struct {
	Name, Mark, Lag string
	For             sim.Duration
	Always          bool
	Needs           string // an earlier step
	Waits           bool   // it begins only once all earlier actions have ended, and the cluster has recovered
	// Such as "9s 2,4 kill start": how far into the step, to which nodes, and the verbs in order.
	// "+9s" counts from the line before, and from when its last verb really began.
	Do []string
}

// An action is a verb for one node. It begins at its time, or when that node's previous one has ended.
type action struct {
	at    time.Duration
	verb  string
	group []int         // the nodes that were named together
	gap   time.Duration // the least time since that node's previous one began
}

type mark struct {
	at        time.Duration
	lag, name string
}

// A plan is the chosen steps of a timeline, laid end to end.
type plan struct {
	marks   []mark
	actions [][]action      // by node
	waits   []time.Duration // when the plan's clock stops until the cluster has recovered
	length  time.Duration
	full    time.Duration // the length with every step, which sets the backfill's pace
}

func loadTimeline(name string) (*timeline, error) {
	text, err := builtIn.ReadFile("timelines/" + name + ".toml")
	if err != nil {
		if text, err = os.ReadFile(name); err != nil {
			return nil, err
		}
	}
	tl := timeline{Relays: 1}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&tl); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return &tl, nil
}

// plan takes the named steps and those that they need, or all if none is named.
func (tl *timeline) plan(names []string) (*plan, error) {
	wanted := map[string]bool{}
	for _, name := range names {
		wanted[name] = true
	}
	p := plan{actions: make([][]action, cmp.Or(tl.Nodes, 5))}
	var chosen []step
	for _, s := range slices.Backward(tl.Steps) {
		p.full += time.Duration(s.For)
		if len(names) == 0 || s.Always || wanted[s.Name] {
			chosen = append(chosen, s)
			delete(wanted, s.Name)
			if s.Needs != "" {
				wanted[s.Needs] = true
			}
		}
	}
	for name := range wanted {
		return nil, fmt.Errorf("the timeline has no step %q", name)
	}
	for _, s := range slices.Backward(chosen) {
		if err := p.add(s); err != nil {
			return nil, fmt.Errorf("step %s: %w", s.Name, err)
		}
	}
	if p.length <= 0 {
		return nil, errors.New("the timeline is empty")
	}
	for _, actions := range p.actions {
		slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	}
	return &p, nil
}

func (p *plan) add(s step) error {
	if _, err := judge.ParseMarks("0 " + s.Lag + " " + s.Mark); err != nil {
		return fmt.Errorf("its lag and mark: %w", err)
	}
	p.marks = append(p.marks, mark{p.length, s.Lag, s.Mark})
	if s.Waits && p.length > 0 {
		p.waits = append(p.waits, p.length)
	}
	var last time.Duration
	for _, line := range s.Do {
		fields := strings.Fields(line)
		if len(fields) < 3 {
			return fmt.Errorf("%q: want a time, nodes and a verb", line)
		}
		after, err := time.ParseDuration(fields[0])
		if err != nil {
			return err
		}
		var gap time.Duration
		if strings.HasPrefix(fields[0], "+") {
			gap, after = after, last+after
		}
		last = after
		group, err := p.parseNodes(fields[1])
		if err != nil {
			return err
		}
		for _, verb := range fields[2:] {
			if verbs[verb] == nil {
				return fmt.Errorf("unknown verb %q", verb)
			}
			for _, n := range group {
				p.actions[n] = append(p.actions[n], action{p.length + after, verb, group, gap})
			}
			gap = 0
		}
	}
	p.length += time.Duration(s.For)
	return nil
}

func (p *plan) parseNodes(list string) ([]int, error) {
	var nodes []int
	for field := range strings.SplitSeq(list, ",") {
		n, err := strconv.Atoi(field)
		if err != nil || n < 0 || n >= len(p.actions) {
			return nil, fmt.Errorf("%q is not a node from 0 to %d", field, len(p.actions)-1)
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// longest returns how long the traffic may have to last.
func (p *plan) longest() time.Duration { return p.full + time.Duration(len(p.waits))*recoveryLimit }

func uses(actions []action, verb string) bool {
	return slices.ContainsFunc(actions, func(a action) bool { return a.verb == verb })
}

// late returns when the last consumer joins. That is before any backup, so that the backup has it.
func (p *plan) late() time.Duration {
	late := time.Minute
	for _, a := range slices.Concat(p.actions...) {
		if a.verb == "backup" {
			late = min(late, a.at*2/3)
		}
	}
	return late
}

// ordersFor returns when the operator must stop erasing and hiding, so that an exported list lacks nothing. Zero is never.
func (p *plan) ordersFor() time.Duration {
	for _, a := range slices.Concat(p.actions...) {
		if a.verb == "export-exclusions" {
			return max(a.at-10*time.Second, time.Second)
		}
	}
	return 0
}

// backups returns a mark for each backup, which begins no earlier than its time.
func (p *plan) backups() (marks []mark) {
	for _, a := range slices.Concat(p.actions...) {
		if a.verb == "backup" || a.verb == "backup-changes" {
			marks = append(marks, mark{a.at, "backup", a.verb})
		}
	}
	return marks
}
