package replica

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
)

// An empty disk may take the id of a node whose disk is lost, and with it that node's votes. It is then the oldest
// possible copy of that disk, and hears every voter like any other (doubt.go). Two things are added:
//
//   - It says that it is blank, and a group waits if most of its voters are blank or might be old.
//   - It votes only once it has a copy, which it takes without a leader if need be.

// blankFile has that id, until every replica has caught up.
const blankFile = "blank.json"

// Replace gives a Host that is empty, and has not started, the id of a node whose disk is lost. No other call may run beside it, but for Incarnation.
func (h *Host) Replace(node uint64) error {
	if h.started.Load() || h.cluster != "" || len(h.log.Groups()) > 0 {
		return errors.New("replica: only an empty disk can take a node's place")
	}
	if err := WriteJSON(h.cfg.FS, h.cfg.Dir, blankFile, node); err != nil {
		return err
	}
	of := maps.Clone(h.roster.current.Load().of)
	of[node] = of[h.id]
	delete(of, h.id)
	h.closeSeal()
	if err := h.readBlank(); err != nil {
		return err
	}
	h.id = node
	h.roster.current.Store(newPins(of))
	return h.roster.file.save(h.cfg, h.roster.current.Load())
}

// readBlank also finishes a Replace that a crash has interrupted.
func (h *Host) readBlank() error {
	var node uint64
	if err := readJSON(h.cfg, blankFile, &node); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil && !errors.Is(err, errDamaged) {
		return err
	}
	h.blank.Store(true)
	if id, err := readIdentity(h.cfg); err != nil || node == 0 || id.Node == node || id.Cluster != "" {
		return nil //nolint:nilerr // loadIdentity reports it.
	} else if err := h.markStore(node); err != nil {
		return err
	}
	return WriteJSON(h.cfg.FS, h.cfg.Dir, identityFile, identity{Format: formatVersion, Node: node})
}

// Blank reports whether this disk has replaced a lost one, and some replica has not caught up since.
func (h *Host) Blank() bool { return h.blank.Load() }

// Expect starts a blank node's replicas, which have no leader to do so if their groups have stopped. Call it before Start.
func (h *Host) Expect(groups []uint16) error {
	h.adminMu.Lock()
	defer h.adminMu.Unlock()
	for _, id := range groups {
		if h.group(id) == nil {
			if err := h.addAndStart(id, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// sure reports whether the replica is known to hold all that its node has ever acknowledged.
func (g *group) sure() bool {
	heard, known := g.host.hearsayOf(g.id)
	return known && (heard.Sure || !g.last.Before(heard.Floor))
}

func (g *group) blank() bool { return g.host.blank.Load() && !g.sure() }

// recoveredHere reports whether the group has no other voter to remember anything, as after a fork.
func (g *group) recoveredHere() bool {
	m := g.latestMembers()
	return m.Since == g.members.Since && g.host.soleVoter(m.allVoters())
}

// mostlyBlank reports whether some write may have been acknowledged only by disks that are lost, or may be old.
// The operator's trust says that none is old. It cannot speak for one that is blank, damaged or silent: that takes a recovery.
func (g *group) mostlyBlank() bool {
	if g.recoveredHere() {
		return false
	}
	self, m := g.host.id, g.latestMembers()
	blank := func(node uint64) bool { return node == self && g.blank() || g.doubt.standings[node].blank }
	unsure := func(node uint64) bool {
		s, answered := g.doubt.standings[node]
		return node == self && !g.sure() || answered && !s.sure
	}
	lacks := blank
	if g.host.trusted.Load() {
		lacks = func(node uint64) bool { return blank(node) || g.hasForgotten(node) }
		unsure = func(node uint64) bool { return lacks(node) || node != self && g.excused(node) }
	}
	return slices.ContainsFunc([][]uint64{m.Voters, m.Outgoing}, func(voters []uint64) bool {
		return slices.ContainsFunc(voters, lacks) && members{Voters: voters}.quorum(unsure)
	})
}

// donors lists the voters in reach that have committed entries which a blank replica lacks.
func (g *group) donors() []uint64 {
	if !g.blank() {
		return nil
	}
	return slices.DeleteFunc(g.latestMembers().allVoters(), func(node uint64) bool {
		s := g.doubt.standings[node]
		return min(s.Commit.Index, s.Last.Index) <= g.applied.Index || !g.host.Live(node)
	})
}

// copiesUnled reports whether a blank replica should stop waiting for a leader, which may need its vote.
func (g *group) copiesUnled() bool {
	return g.leader == 0 && !g.doubt.hearing && g.host.now()-g.leaderAt >= silentTicks && !g.diskFull() && len(g.donors()) > 0
}
