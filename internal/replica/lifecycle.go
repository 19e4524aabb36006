package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var (
	// The replica's data is gone and its log is not: it must not go back to earlier members.
	afterWipe = crashpoint.New("drop-after-data")
	// Both are gone: the replica must not come back by itself.
	afterDrop = crashpoint.New("drop-after-log")
)

// foundingIndex is the entry that names a new group's voters.
const foundingIndex = 1

// restore sets up a group found in the log at start-up.
func (h *Host) restore(id uint16) error {
	state, err := readApplied(h.cfg.DB, id)
	if err != nil {
		return err
	}
	if state.Condition == hollow {
		for table := range tableFiles {
			_ = h.cfg.FS.Remove(h.tablePath(id, table)) // Only a crash leaves one.
		}
	}
	_, base, last := h.log.Group(id).State()
	if state.Condition == whole && state.Index < base.Index && h.alone(state) {
		return fmt.Errorf("the data store is older than the Raft log in %s, and no other node has what lies between; "+
			"put back the data store and the log of one moment, or restore a backup into an empty directory", h.cfg.Dir)
	}
	if state.Condition == dropped && !h.reclaimed(id) {
		h.unreclaimed.Store(id, nil)
	}
	if state.Condition == importing {
		return h.erase(id, applied{})
	}
	// A blank replica may have nothing yet but the outcome of its hearing, which a voter that has died since cannot give again.
	_, heard := h.hearsayOf(id)
	if last.Index == 0 && state.Index == 0 && state.Condition != hollow && (!heard || state.Condition != whole) {
		return nil // Dropped, or never given anything.
	}
	_, err = h.add(id)
	return err
}

// add runs a group from what the disk holds of it. adminMu is held.
func (h *Host) add(id uint16) (*group, error) {
	g, err := newGroup(h, id)
	if err != nil {
		return nil, err
	}
	h.groups.Store(id, g)
	h.broadcast(id).Fire()
	return g, nil
}

// addAndStart is add for a Host that may already run. first, if not 0, is to be the first leader.
func (h *Host) addAndStart(id uint16, first uint64) error {
	h.forgetHearsay(id)
	g, err := h.add(id)
	if err != nil {
		return err
	}
	g.favourite = first
	if h.started.Load() {
		g.start()
	}
	return nil
}

// checkUnknown fails if the node has, or had, anything to do with a group. adminMu is held.
func (h *Host) checkUnknown(id uint16) error {
	if h.ctx.Err() != nil {
		return ErrClosed
	}
	state, err := readApplied(h.cfg.DB, id)
	if err == nil && (h.group(id) != nil || state.Condition != whole) {
		return ErrExists
	}
	return err
}

// Create starts a new, empty group. Either name this node alone and add replicas later, or call it
// with the same voters on each of them; the first voter is the first leader. It returns ErrExists if
// the group is known here, which includes its leader having got here first. There is no call to join:
// a node starts its replica when the group's leader first writes to it.
func (h *Host) Create(group uint16, voters []uint64) error {
	if !slices.Contains(voters, h.id) || slices.Contains(voters, 0) {
		return errors.New("replica: a new group's voters must include this node, and not 0")
	}
	h.adminMu.Lock()
	defer h.adminMu.Unlock()
	if err := h.checkUnknown(group); err != nil {
		return err
	}
	var changes []*pb.ConfChangeSingle
	for _, node := range union(voters) {
		changes = append(changes, change(pb.ConfChangeAddNode, node))
	}
	kind, data, err := pb.MarshalConfChange(&pb.ConfChangeV2{Changes: changes})
	if err != nil {
		return err
	}
	log := h.log.Group(group)
	hard, _, _ := log.State()
	hard.Term, hard.Commit = max(hard.Term, 1), foundingIndex
	log.Write(hard, &pb.Entry{Term: new(uint64(1)), Index: new(uint64(foundingIndex)), Type: &kind, Data: data})
	return h.addAndStart(group, voters[0])
}

// receiveForAbsent handles a message for a group that has no replica here.
func (h *Host) receiveForAbsent(m message) error {
	switch m.GetType() {
	case msgAsk, pb.MsgHeartbeat, pb.MsgApp, pb.MsgPreVote:
	default:
		return nil
	}
	// The holder may be waiting for the disk. The sender will try again.
	if !h.adminMu.TryLock() {
		return nil
	}
	defer h.adminMu.Unlock()
	if h.ctx.Err() != nil || h.group(m.group) != nil {
		return nil
	}
	state, err := readApplied(h.cfg.DB, m.group)
	switch {
	case err != nil || state.Condition == importing:
		return err
	case m.GetType() == msgAsk:
		hard, _, _ := h.log.Group(m.group).State()
		h.tell(m.group, m.Message, standing{Term: hard.Term, Members: state.Members, Forgot: h.forgot.Load(), blank: h.blank.Load()})
		return nil
	case m.GetType() == pb.MsgPreVote && (state.Condition == dropped && !slices.Contains(h.placed(m.group), h.id) || m.GetIndex() <= foundingIndex):
		// The sender is a leftover of a group that moved on, or Create is about to be called here.
		return nil
	}
	if err := h.addAndStart(m.group, 0); err != nil {
		return err
	}
	h.group(m.group).post(m.Message)
	return nil
}

func (h *Host) placed(group uint16) []uint64 {
	if h.cfg.Placed == nil {
		return nil
	}
	return h.cfg.Placed(group)
}

// DropRemoved is Drop on the word of a leader that had removed the replica by the given term and commit
// index. That word may be old: a replica that has since been sent later entries stays.
func (h *Host) DropRemoved(ctx context.Context, group uint16, term, commit uint64) error {
	g := h.group(group)
	if g == nil {
		return nil
	}
	err := g.await(ctx, func() (bool, error) {
		if g.advance(); (raftlog.Position{Term: term, Index: commit}).Before(g.last) {
			return false, ErrInUse
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	return h.Drop(group)
}

// Drop deletes the local replica, once the group has removed it.
func (h *Host) Drop(group uint16) error {
	h.adminMu.Lock()
	defer h.adminMu.Unlock()
	g, err := h.find(group)
	if errors.Is(err, ErrNoReplica) {
		return nil
	} else if err != nil {
		return err
	}
	g.cancel()
	<-g.stopped
	h.groups.Delete(group)
	h.broadcast(group).Fire()
	defer h.unreclaimed.Store(group, nil)
	// The members stay, to point a replica with a very old disk to those who know more.
	return h.erase(group, applied{Condition: dropped, Members: g.latestMembers()})
}

// reclaimTicks is the wait after a compaction that has failed, as one does that lacks room.
const reclaimTicks = 100

// reclaim compacts the keys of dropped replicas while the store is larger than the disk's spare room. Tables that hold
// other keys too are freed only by a compaction, and a store that takes no writes may find none due.
func (h *Host) reclaim() {
	for id := range h.unreclaimed.Range {
		if space := h.Space(); space.Spare >= space.Used {
			return
		} else if h.unreclaimed.Delete(id); h.Ready(id.(uint16)) {
			continue // It has come back.
		}
		for _, span := range dataSpans(id.(uint16)) {
			if h.cfg.DB.Compact(h.ctx, span.Start, span.End, false) != nil { // The data store logs why.
				h.unreclaimed.Store(id, nil)
				syncx.Sleep(h.ctx, reclaimTicks*h.cfg.Tick)
				return
			}
		}
		must(h.cfg.DB.Set(ownKey(id.(uint16), keyReclaimed), encode(true), pebble.NoSync))
	}
}

func (h *Host) reclaimed(id uint16) (done bool) {
	return readKey(h.cfg.DB, ownKey(id, keyReclaimed), &done) == nil && done
}

// erase deletes a stopped group's log and data. Its term and vote stay, in case it comes back.
// The data goes first: without the log, it would pass for a whole replica with the members of its last flush.
func (h *Host) erase(id uint16, remains applied) error {
	h.wipe(id, remains)
	if err := h.flush(h.ctx); err != nil {
		return err
	}
	afterWipe.Hit()
	log := h.log.Group(id)
	hard, _, _ := log.State()
	hard.Commit = 0
	log.Reset(hard, raftlog.Position{})
	afterDrop.Hit()
	return nil
}
