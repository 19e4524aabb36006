package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// A damaged log is cut back to what is sound. The disk is then an old copy of itself, and doubt.go keeps
// its replicas from going back on what they have forgotten. That takes other voters who remember.
// So a node that is some group's only voter refuses to start, and a group of which a quorum has
// forgotten waits for a recovery.

// forgotFile exists from the damage until every replica has caught up.
const forgotFile = "damage.json"

// openLog opens the log. The data store remembers that it has an extent, which the log could lose with the rest.
func (h *Host) openLog() error {
	cfg := &h.cfg
	_, err := cfg.FS.Stat(cfg.FS.PathJoin(cfg.Dir, forgotFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	h.forgot.Store(err == nil)
	opts := raftlog.Options{
		FS: cfg.FS, Dir: cfg.Dir, SegmentBytes: min(maxSegmentBytes, cfg.LogBytes/16), MaxEntries: int(cfg.LogBytes / logBytesPerEntry),
		Pause: h.pause(), OnDamage: h.onLogDamage, StaleExtent: cfg.Format1,
		OnSync: func(count uint64) { h.countInSeal(&h.seal.syncs, count) }, Bodies: storedBodies{h.files},
	}
	if err := readKey(cfg.DB, ownKey(MetaGroup, keyExtent), &opts.HasExtent); err != nil {
		return err
	}
	if h.log, err = raftlog.Open(opts); err != nil || opts.HasExtent {
		return err
	}
	if err := cfg.DB.Set(ownKey(MetaGroup, keyExtent), encode(true), pebble.NoSync); err != nil {
		return err
	}
	return h.flush(h.ctx)
}

// onLogDamage decides whether the node can do without the damaged part of its log.
func (h *Host) onLogDamage(damage error) error {
	stored, err := h.storedGroups()
	if err != nil {
		return errors.Join(damage, err)
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(stored)), h.alone) {
		return fmt.Errorf("%w; writes that readers have seen are lost with it, and no other node has them. "+
			"If you have a sound copy of that file, put it back. Otherwise move this data directory aside, "+
			"and restore a backup into an empty one or load the mirror again", damage)
	}
	h.cfg.Logger.Error("part of the Raft log is lost; this node gets it back from its peers, and does not vote until then. Check its disk", "err", damage)
	h.forgot.Store(true)
	h.Pin(h.id, Incarnation{Rank: h.Incarnation(h.id).Rank + 1}) // That breaks its seal.
	return WriteJSON(h.cfg.FS, h.cfg.Dir, forgotFile, damage.Error())
}

// alone reports whether no other node could replace what the data store holds of a group.
func (h *Host) alone(state applied) bool {
	return len(h.roster.current.Load().of) == 1 || state.Condition == whole && h.soleVoter(state.Members.allVoters())
}

func (h *Host) soleVoter(voters []uint64) bool { return slices.Equal(voters, []uint64{h.id}) }

// storedGroups returns what the data store says of each group.
func (h *Host) storedGroups() (map[uint16]applied, error) {
	it, err := h.cfg.DB.NewIter(&pebble.IterOptions{UpperBound: binary.BigEndian.AppendUint16(nil, spanStep)})
	if err != nil {
		return nil, err
	}
	stored := map[uint16]applied{}
	stored[MetaGroup], err = readApplied(h.cfg.DB, MetaGroup)
	for found := it.First(); found && err == nil; {
		id := binary.BigEndian.Uint16(it.Key())
		stored[id], err = readApplied(h.cfg.DB, id)
		found = it.SeekGE(dataSpans(id)[0].End)
	}
	return stored, errors.Join(err, it.Close())
}

// verifyLog checks that the log has what the data store lacks.
func (h *Host) verifyLog() error {
	if len(h.log.Groups()) == 0 || h.forgot.Load() {
		if err := h.adoptStoredGroups(); err != nil {
			return err
		}
	}
	for _, id := range h.log.Groups() {
		state, err := readApplied(h.cfg.DB, id)
		if err == nil && state.Condition == whole {
			err = h.log.Group(id).Verify(state.Index)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// adoptStoredGroups gives a log to each group that has data, and of which no record is left.
func (h *Host) adoptStoredGroups() error {
	stored, err := h.storedGroups()
	if err != nil {
		return err
	}
	for id, state := range stored {
		if state.Index == 0 {
			continue
		}
		if !h.forgot.Load() {
			if err := h.onLogDamage(fmt.Errorf("the log files in %s are missing: %w", h.cfg.Dir, raftlog.ErrDamaged)); err != nil {
				return err
			}
		}
		h.log.Group(id)
	}
	return nil
}

// checkCopies tells the log whether it is some group's only one, and notes when all replicas have caught up.
func (h *Host) checkCopies() {
	statuses := h.Statuses()
	h.log.SetBackedUp(len(statuses) > 0 && !slices.ContainsFunc(statuses, func(s Status) bool { return h.soleVoter(s.Voters) }))
	if slices.ContainsFunc(statuses, func(s Status) bool { return !s.Trusted }) {
		return
	}
	h.healed(&h.blank, blankFile, "this node has all that the disk before it had")
	if len(statuses) > 0 {
		h.healed(&h.forgot, forgotFile, "the damage to the Raft log has healed")
	}
}

// healed removes a note for good. One that a power cut brought back could make the node's groups wait.
func (h *Host) healed(flag *atomic.Bool, file, news string) {
	if !flag.Load() {
		return
	}
	if err := errors.Join(h.cfg.FS.Remove(h.cfg.FS.PathJoin(h.cfg.Dir, file)), SyncDir(h.cfg.FS, h.cfg.Dir)); err != nil {
		h.cfg.Logger.Warn("cannot remove a note that no longer holds", "err", err)
	}
	flag.Store(false)
	h.cfg.Logger.Info(news)
}

func (g *group) forgot() bool { return g.host.forgot.Load() && !g.doubt.over }

// Forgot reports whether the log was damaged, and some replica has not caught up since.
func (h *Host) Forgot() bool { return h.forgot.Load() }

func (g *group) hasForgotten(node uint64) bool {
	return node == g.host.id && g.forgot() || g.doubt.standings[node].Forgot
}

// quorumForgot reports whether some write may have been acknowledged by damaged logs alone.
func (g *group) quorumForgot() bool {
	if g.recoveredHere() || !g.latestMembers().quorum(g.hasForgotten) {
		return false
	}
	if !g.doubt.warned {
		g.doubt.warned = true
		g.logger.Error("most of this group's Raft logs are damaged, so writes that readers have seen may be lost: " +
			"restore a backup, or accept the loss with `atmirror cluster recover`")
	}
	return true
}
