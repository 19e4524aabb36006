package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var (
	// Part of a snapshot is in the data store: it must never be served, and is resumed or replaced.
	midInstall = crashpoint.New("snapshot-mid-install")
	// The whole snapshot is on disk and the log still ends before it: the log must restart there.
	afterInstall = crashpoint.New("snapshot-after-install")
)

const (
	// starvedTicks is how long a snapshot's stream may deliver nothing before it is opened again.
	starvedTicks = 300
	warnFailures = 20
)

// fetch is a hollow replica's attempt to pull a snapshot. It alone writes the group's keys meanwhile.
//
// The snapshot is written in place (install.go). A crash leaves at least as much of it as the progress
// that is stored says; only a last batch says that the data is whole.
type fetch struct {
	done chan struct{}
}

func (f *fetch) wait() {
	if f != nil {
		<-f.done
	}
}

// fetchProgress is how much of which snapshot the data store holds.
type fetchProgress struct {
	Source uint64
	fetchRequest
}

// hollowOut gives up the replica's data, to be replaced by a snapshot.
func (g *group) hollowOut() {
	g.reload(func() {
		g.host.wipe(g.id, applied{Condition: hollow, Members: g.members})
	})
}

func (g *group) beginFetch() {
	h := g.host
	if !g.hollow || g.fetch != nil || g.leader == 0 && !g.copiesUnled() || g.diskFull() {
		return
	}
	sources := g.sources()
	if len(sources) == 0 { // The last donor has just gone silent.
		return
	}
	want := wanted{sources, max(g.hard.Commit, g.members.Since), g.members, g.latestMembers(), g.leader == 0}
	g.runFetch(func() (installed bool) {
		err := g.pull(want)
		if err == nil {
			g.fetchFailures = 0
			return true
		}
		g.need.Store(nil) // The voters keep the log for as long as the snapshot can be resumed.
		// A failure or two is normal when a leader changes. One that goes on needs an operator.
		if g.fetchFailures++; g.fetchFailures%warnFailures == 0 {
			g.logger.Warn("fetching a snapshot keeps failing", "from", sources, "err", err)
		}
		syncx.Sleep(g.ctx, time.Duration(min(g.fetchFailures, idleTicks))*h.cfg.Tick)
		return false
	})
}

// sources lists the nodes from which to take a snapshot: the voters in reach, or those of them in this zone if
// there are any. The leader has most to do, and comes last. After a failure only it is asked, since a damaged one is replaced.
func (g *group) sources() []uint64 {
	h := g.host
	if g.leader == 0 {
		donors := g.donors()
		return donors[g.fetchFailures%max(1, len(donors)):][:min(1, len(donors))]
	} else if g.fetchFailures > 0 {
		return []uint64{g.leader}
	}
	all := append(slices.DeleteFunc(g.latestMembers().allVoters(), func(node uint64) bool {
		return node == h.id || node == g.leader || !h.Live(node) || h.peer(node).flags.Load()&(flagsBadDisk|flagUnfit) != 0
	}), g.leader)
	if h.cfg.SameZone != nil && slices.ContainsFunc(all, h.cfg.SameZone) {
		return slices.DeleteFunc(all, func(node uint64) bool { return !h.cfg.SameZone(node) })
	}
	return all
}

// runFetch lets work write the hollow replica's keys, on a goroutine of its own.
func (g *group) runFetch(work func() (installed bool)) {
	f := &fetch{done: make(chan struct{})}
	g.fetch = f
	go func() {
		defer close(f.done)
		installed := work()
		g.call(func() {
			if g.fetch = nil; installed {
				g.reload(func() {})
			}
		})
	}()
}

// wanted describes the snapshot that a replica needs.
type wanted struct {
	sources     []uint64
	atLeast     uint64 // the earliest entry at which it may have been taken
	own, latest members
	unled       bool
}

// pull installs a snapshot, and returns once it is on disk.
func (g *group) pull(want wanted) error {
	h, db, sources, atLeast, members := g.host, g.host.cfg.DB, want.sources, want.atLeast, want.latest
	var progress fetchProgress
	if err := readKey(db, ownKey(g.id, keyProgress), &progress); err != nil {
		return err
	}
	resumes := progress.Source != 0 && h.Live(progress.Source) && !g.restartFetch
	if resumes {
		sources = []uint64{progress.Source}
	}
	turn := h.snapshots.fetches.enter(sources...)
	defer turn.leave()
	if err := h.awaitTurn(g.ctx, turn, members, func() { h.keepInTouch(sources) }); err != nil {
		return err
	}
	if !resumes {
		progress = fetchProgress{Source: turn.source, fetchRequest: fetchRequest{Group: g.id}}
	}
	progress.Unled = want.unled
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	fed := h.watch(ctx, cancel, progress.Source)
	stream, err := h.cfg.Transport.Stream(ctx, progress.Source, encode(progress.fetchRequest))
	if err != nil {
		return err
	}
	defer stream.Close()
	dump, err := ReadDump(stream, g.id)
	if err == nil && dump.State.Index < atLeast {
		err = fmt.Errorf("the snapshot at entry %d is older than the log, which is at %d", dump.State.Index, atLeast)
	} else if err == nil && resumes && dump.Session != progress.Session && progress.Source != h.Leader(g.id) {
		err = errors.New("the snapshot cannot be resumed, and its source does not lead")
	}
	// Only the leader is sure to be worth asking again.
	if g.restartFetch = err != nil && (dump != nil || progress.Source != h.Leader(g.id)); err != nil {
		return err
	}
	if dump.Session != progress.Session {
		h.wipe(g.id, applied{Condition: hollow, Members: want.own})
	}
	progress.Session = dump.Session
	g.need.Store(&need{dump.State.Index, dump.State.Members.allVoters()})
	in := installer{host: h, group: g.id, progress: progress}
	pace := sendRate{host: h, limiter: h.snapshots.receiving, heedsStrain: true}.waiter(ctx)
	err = dump.Each(func(repr []byte) error {
		if g.diskFull() {
			return errors.New("the disk is full")
		}
		if err := in.add(repr); err != nil {
			return err
		}
		h.snapshots.bytesIn.Add(int64(len(repr)))
		defer fed()
		return cmp.Or(pace(len(repr)), h.awaitTurn(ctx, turn, members, fed))
	})
	turn.leave() // The next need not wait for this one's last syncs.
	if err := errors.Join(err, in.finish()); err != nil {
		return err
	}
	b := db.NewBatch()
	must(b.Delete(ownKey(g.id, keyProgress), nil))
	h.store(b, g.id, dump.State)
	// Once the log restarts at the snapshot, the leader counts on this replica having all before it.
	if err := h.flush(g.ctx); err != nil {
		return err
	}
	afterInstall.Hit()
	h.snapshots.installed.Add(1)
	return nil
}

// watch calls cancel if the source goes silent, or if fed is not called for a long time.
func (h *Host) watch(ctx context.Context, cancel func(), source uint64) (fed func()) {
	var fedAt atomic.Int64
	fed = func() { fedAt.Store(h.now()) }
	fed()
	h.workers.Go(func() {
		defer cancel()
		for p := h.peer(source); syncx.Sleep(ctx, h.cfg.Tick) && p.silence() < 2*silentTicks && h.now()-fedAt.Load() < starvedTicks; {
			p.use()
		}
	})
	return fed
}
