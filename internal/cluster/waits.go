package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/replica"
)

// pair is a group without a leader, whose voters are the node that reports it and one other.
type pair struct {
	Slot  int
	Other NodeID
	Heir  NodeID `cbor:",omitempty"` // in version 6 only
}

// pairsOf has a pair for each voter without which a leaderless replica cannot have a leader.
func (l *layout) pairsOf(s replica.Status) (pairs []pair) {
	for _, other := range nodeIDs(s.Partners) {
		if s.Leader == 0 {
			pairs = append(pairs, pair{Slot: l.slot(s.Group), Other: other})
		}
	}
	return pairs
}

// trustOrRecover is the cure where no write is lost unless a disk is old. Only a recovery asks for the orders that would be.
const trustOrRecover = "`atmirror cluster trust-disk` if you have put no old disk back, and otherwise `atmirror cluster recover`"

// isBeyondTrust reports whether a group may have lost writes although no disk is old, so that trust would not end its wait.
func (p *picture) isBeyondTrust(slot int) bool {
	lacks := func(id NodeID) bool {
		r := p.reports[id]
		return r != nil && (r.Blank || r.Forgot) && slices.Contains(r.Untrusted, slot)
	}
	return slices.ContainsFunc(p.Place[slot], lacks) && most(p.Place[slot], func(id NodeID) bool { return p.reports[id] == nil || lacks(id) })
}

// waitProblems says what the groups without a leader wait for, and what ends each wait.
func (p *picture) waitProblems() (problems []string) {
	if !slices.Contains(p.groups, nil) {
		return nil
	}
	pairs, minorities := map[NodeID]map[int]bool{}, map[NodeID]map[int]bool{}
	note := func(in map[NodeID]map[int]bool, silent NodeID, slot int) {
		if p.groups[slot] == nil && p.reports[silent] == nil && !pairs[silent][slot] {
			in[silent] = maps.Collect(maps.All(in[silent]))
			in[silent][slot] = true
		}
	}
	for _, m := range p.Nodes {
		r := p.reports[m.ID]
		if r == nil {
			continue
		}
		for _, g := range r.Pairs {
			note(pairs, g.Other, g.Slot)
		}
		if awaited := slices.DeleteFunc(slices.Clone(r.Awaited), p.up); len(awaited) > 0 {
			cure := ", or is told to trust its disk: start that node, or run " + trustOrRecover
			if slices.ContainsFunc(r.Untrusted, func(slot int) bool { return p.groups[slot] == nil && p.isBeyondTrust(slot) }) {
				cure = ", which may alone have some confirmed writes: start that node, or switch it off for good and run `atmirror cluster recover`"
			}
			problems = append(problems, fmt.Sprintf("%s has restarted, and does not vote until it hears from %s%s", m.name(), strings.Join(p.names(awaited...), ", "), cure))
		}
	}
	for slot, place := range p.Place {
		for _, id := range place {
			if !most(place, func(id NodeID) bool { return p.reports[id] != nil }) {
				note(minorities, id, slot)
			}
		}
	}
	for _, m := range p.Nodes {
		if n := len(pairs[m.ID]); n > 0 {
			cure := "start it, start an empty node at its address, or switch it off for good and run `atmirror cluster recover`"
			if m.Addr == "" || p.seatAt(m.Addr) == 0 {
				cure = "start it, or switch it off for good and run `atmirror cluster recover`"
			}
			problems = append(problems, fmt.Sprintf("%d replica groups have only two voters, and wait for %s: %s", n, m.name(), cure))
		}
		if n := len(minorities[m.ID]); n > 0 {
			cure := "start it"
			if err := p.errs[m.ID]; err != nil && strings.Contains(err.Error(), noLongerThere) { // A refusal is only text.
				cure = "the node at its address has another disk, so put its own back, or start another of them"
			}
			problems = append(problems, fmt.Sprintf("%d replica groups have lost most of their voters, and wait for %s among others: %s, or give them up with `atmirror cluster recover`", n, m.name(), cure))
		}
	}
	return append(problems, p.forgottenProblems()...)
}

// forgottenProblems is for the groups of which most voters are blank, damaged or perhaps old.
func (p *picture) forgottenProblems() (problems []string) {
	for _, trustHelps := range []bool{true, false} {
		var groups int
		var nodes []NodeID
		for slot := range p.Place {
			waiting := slices.DeleteFunc(slices.Sorted(maps.Keys(p.reports)), func(id NodeID) bool { return !slices.Contains(p.reports[id].Forgotten, slot) })
			if p.groups[slot] == nil && len(waiting) > 0 && trustHelps != p.isBeyondTrust(slot) {
				groups, nodes = groups+1, append(nodes, waiting...)
			}
		}
		slices.Sort(nodes)
		cure := "run `atmirror cluster recover`"
		if trustHelps {
			cure = "tell each node to trust its disk with " + trustOrRecover
		}
		if groups > 0 {
			problems = append(problems, fmt.Sprintf("%d replica groups wait because %s may lack confirmed writes, which no other node is known to have: put the lost disks back, or %s",
				groups, strings.Join(p.names(slices.Compact(nodes)...), ", "), cure))
		}
	}
	return problems
}
