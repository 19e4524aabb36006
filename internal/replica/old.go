package replica

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
)

// Beside a lost disk, one more that has forgotten can cost a write. But nothing proves a disk current after a reboot, and
// a reboot must need no operator. So a disk is believed once it has heard every voter, unless one of these shows it to be old:
//
//   - Its machine has a seal that it does not match.
//   - A peer has met a later run of it than the last that it knows.
//   - A peer has seen every replica hold an entry that it lacks.

// oldFile exists from one of the first two until every replica has caught up.
const oldFile = "old.json"

type oldness struct {
	shown   atomic.Bool
	noted   bool                        // in oldFile; it belongs to tidy
	lastRun atomic.Pointer[Incarnation] // on the disk at the start; nil once every replica has caught up
	earlier sync.Map                    // node to the Incarnation of the process that was pinned before its present one
}

func (h *Host) readOld() error {
	_, err := h.cfg.FS.Stat(h.cfg.FS.PathJoin(h.cfg.Dir, oldFile))
	h.old.noted = err == nil
	h.old.shown.Store(h.old.noted)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// saveOld brings oldFile up to date. It does not wait for a full disk.
func (h *Host) saveOld(caughtUp bool) {
	o := &h.old
	switch {
	case caughtUp:
		if o.lastRun.Store(nil); o.noted {
			h.healed(&o.shown, oldFile, "this disk was behind an earlier run of its node, and has caught up")
		}
		o.shown.Store(false)
		o.noted = false
	case o.shown.Load() && !o.noted && !h.Health().DiskFull:
		o.noted = WriteJSON(h.cfg.FS, h.cfg.Dir, oldFile, true) == nil
	}
}

func (o *oldness) earlierRun(node uint64) Incarnation {
	v, _ := o.earlier.Load(node)
	run, _ := v.(Incarnation)
	return run
}

// hearOfRun takes a peer's word on this node's previous process. One process may have had several ranks.
func (o *oldness) hearOfRun(run Incarnation) {
	if last := o.lastRun.Load(); last != nil && last.Before(run) && last.Boot != run.Boot {
		o.shown.Store(true)
	}
}

// credible reports whether the replica counts as having forgotten nothing.
func (g *group) credible() bool {
	if h := g.host; g.sure() || h.blank.Load() || h.forgot.Load() || h.old.shown.Load() {
		return g.sure()
	}
	unheard, known := g.unheard()
	return known && len(unheard) == 0 && !slices.ContainsFunc(g.latestMembers().allVoters(), func(node uint64) bool {
		return g.doubt.standings[node].allHad > g.last.Index
	})
}
