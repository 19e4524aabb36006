package scrub

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Whoever meets damage (a read, a commit, a compaction, the scrub) only reports
// it, and the node stops answering for that repo until it knows more. Then every
// replica checks its own copy:
//
//   - If another's is sound where ours is not, the fault is this node's. It
//     hands the lead over, discards the shard and rebuilds it from one that is whole (source.go).
//   - If none is whole, a replica with a sound copy of the repo takes the lead, and writes that anew for all.
//   - If none is sound, or there is no other, the repo is marked as damaged and repaired from its host (shard/repair.go).
//
// An owner can sign a tree that no records give. Every replica then has the same
// wrong copy at the same revision, so that never causes a rebuild.

// finding is a replica's word on a suspect.
type finding struct {
	Sound   bool
	BadFile bool
	Why     string // empty if Sound, or if there is nothing to judge
	Copy    uint64
	Rev     atp.Rev
}

// rebuild spaces a shard's rebuilds, so that a dying disk cannot keep its peers busy.
type rebuild struct {
	at  time.Time
	gap time.Duration
}

// examine checks this node's replica.
func (sv *Service) examine(ctx context.Context, who suspect) (f finding, err error) {
	if err := sv.catchUp(ctx, who.Shard); err != nil {
		return f, err
	}
	err = sv.Committed(who.Shard, func(v store.View) error {
		damage, _ := sv.cfg.Reports.badRows.Load(who.Shard)
		failure, _ := damage.(error)
		if who.DID != "" {
			s, err := v.State(who.DID)
			if err != nil || !s.Loaded() || s.Damaged {
				return err
			}
			f.Copy, f.Rev = s.Copy, s.Rev
			if failure = v.Check(who.DID, &s, ctx.Err); failure != nil && !store.IsDamage(failure) {
				return failure
			}
		}
		if f.Sound = failure == nil; !f.Sound {
			f.BadFile, f.Why = pebbledb.IsBadFile(failure), failure.Error()
		}
		return nil
	})
	return f, err
}

// catchUp waits until this node's replica has all that was committed, but not for a rebuild, even one that begins
// meanwhile. Its source may be the very replica that awaits the verdict.
func (sv *Service) catchUp(ctx context.Context, s int) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for ready := true; ready; ready = syncx.Sleep(ctx, 100*time.Millisecond) {
			if !sv.cfg.Cluster.Replicas().Ready(uint16(s)) {
				giveUp(replica.ErrNotReady)
			}
		}
	}()
	if err := sv.cfg.Cluster.Replicas().Confirm(ctx, uint16(s)); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// treatReports runs until the node stops.
func (sv *Service) treatReports() {
	d := sv.cfg.Reports
	tables, tick := unblocking{rebuilt: map[shardInTable]bool{}}, time.Tick(recheckEvery)
	for {
		select {
		case <-sv.ctx.Done():
			return
		case <-tick:
			sv.unblockCompactions(&tables)
		case who := <-d.queue:
			err := errUnsettled
			for try := 0; try < 4 && err != nil && syncx.Sleep(sv.ctx, time.Duration(try)*100*time.Millisecond); try++ {
				err = sv.treat(who, try == 3)
			}
			if err == nil || !sv.cfg.Cluster.Holds(who.Shard) {
				if d.suspects.Delete(who); err != nil {
					d.badRows.Delete(who.Shard)
				}
				continue
			}
			sv.cfg.Logger.Warn("damage could not be dealt with yet", "shard", who.Shard, "did", who.DID, "err", err)
			sv.wg.Go(func() {
				if syncx.Sleep(sv.ctx, 2*time.Second) {
					select {
					case d.queue <- who:
					default:
						d.suspects.Delete(who)
					}
				}
			})
		}
	}
}

const treatmentLimit = 10 * time.Minute

var errUnsettled = errors.New("the replicas checked different revisions")

// treat settles one report. On the last try it stops waiting for the replicas
// to catch a busy repo at the same revision.
func (sv *Service) treat(who suspect, last bool) error {
	ctx, cancel := context.WithTimeout(sv.ctx, treatmentLimit)
	defer cancel()
	if status, _ := sv.cfg.Cluster.Replicas().Status(uint16(who.Shard)); status.Installing {
		sv.cfg.Reports.badRows.Delete(who.Shard)
		return nil // The report is about data that has since been discarded.
	}
	findings := sv.examined.CallNodes(ctx, who)
	own := findings[sv.cfg.Cluster.Name()]
	if errors.Is(own.Err, store.ErrCorrupt) {
		return nil // Even the repo's state is unreadable, which is a report of its own.
	} else if own.Err != nil || own.Resp.Why == "" {
		return own.Err
	}
	mine, soundElsewhere, ownFault, unchecked := own.Resp, false, false, 1+len(sv.livePeers(who.Shard))
	for _, other := range findings {
		if other.Err == nil {
			unchecked--
		}
		if f := other.Resp; other.Err == nil && f.Sound {
			soundElsewhere, ownFault = true, ownFault || mine.BadFile || f.Copy == mine.Copy && f.Rev == mine.Rev
		}
	}
	if ownFault {
		if err := sv.rebuild(ctx, who.Shard, mine.Why); !errors.Is(err, errNoSource) {
			return err
		}
	}
	switch {
	case soundElsewhere && !ownFault && !last:
		return errUnsettled
	case who.DID == "" && sv.HasPeers(who.Shard):
		if mine.BadFile { // The rows may be records, which can be fetched again.
			sv.hurry.Store(who.Shard, none{})
		}
		return errors.New("no other replica is known to be sound")
	case who.DID == "":
		return nil // Stats keeps saying so.
	case !soundElsewhere && unchecked > 0 && sv.mayAwaitPeer(who):
		return errors.New("another replica has yet to check its copy")
	}
	if ownFault && sv.leadFromSoundCopy(ctx, who) {
		sv.borrowing.Store(&who)
		defer sv.borrowing.Store(nil)
		sv.cfg.Logger.Error("this node's copy of a repo is damaged, and will be written anew from another's", "did", who.DID, "err", mine.Why)
	} else {
		sv.cfg.Logger.Error("no replica has a sound copy of a repo, so it will be repaired from its host", "did", who.DID, "err", mine.Why)
	}
	err := sv.cfg.MarkDamaged(ctx, who.Shard, Mark{who.DID, mine.Why, mine.Copy})
	if err == nil {
		sv.marked.Add(1)
	}
	return err
}

// mayAwaitPeer bounds the wait for a replica that is catching up, since it may need the repair for that.
func (sv *Service) mayAwaitPeer(who suspect) bool {
	const patience = 15 * time.Second
	now := time.Now()
	maps.DeleteFunc(sv.awaiting, func(_ suspect, since time.Time) bool { return now.Sub(since) > treatmentLimit })
	sv.awaiting[who] = cmp.Or(sv.awaiting[who], now)
	return now.Sub(sv.awaiting[who]) < patience
}

// CheckMark refuses this node's own mark, if the lead has come back before a sound replica could take it.
func (sv *Service) CheckMark(m Mark) error {
	if who := sv.borrowing.Load(); who != nil && who.DID == m.DID {
		return errors.New("the lead has left the replica that has a sound copy")
	}
	return nil
}

func (sv *Service) rebuild(ctx context.Context, s int, why string) error {
	if err := sv.findSource(ctx, s); err != nil {
		return err
	}
	last := sv.rebuilt[s]
	if since := time.Since(last.at); since < last.gap {
		return errors.New("the shard was rebuilt a short while ago, and is damaged again: check this node's disk")
	} else if since > 24*time.Hour {
		last.gap = 0
	}
	sv.cfg.Logger.Error("this node's replica of a shard is damaged, and will be rebuilt from the others", "shard", s, "err", why)
	if err := sv.cfg.Cluster.Replicas().Discard(ctx, uint16(s)); err != nil {
		return err
	}
	sv.rebuilt[s] = rebuild{time.Now(), min(max(4*last.gap, 5*time.Second), 6*time.Hour)}
	sv.rebuilds.Add(1)
	sv.cfg.Reports.badRows.Delete(s)
	sv.readings.Delete(s)
	sv.hurry.Store(s, none{})
	return nil
}

// probeFiles finds the shards whose rows lie in the damaged part of a file. A replica that
// cannot be read yet, as after a start, is tried again.
func (sv *Service) probeFiles() {
	for due := map[int]bool{}; ; {
		var again <-chan time.Time
		maps.DeleteFunc(due, func(s int, _ bool) bool { return sv.probe(s) == nil || !sv.cfg.Cluster.Holds(s) })
		if sv.probing.Store(len(due) > 0); len(due) > 0 {
			again = time.After(time.Second)
		}
		select {
		case <-sv.ctx.Done():
			return
		case <-again:
		case info := <-sv.cfg.Reports.files:
			sv.probing.Store(true)
			sv.wg.Go(func() { sv.cutOut(info) })
			sv.badFile.Raise()
			for s := range sv.cfg.Cluster.Shards() {
				if store.Shard(s).Overlaps(info) {
					due[s] = true
				}
			}
		}
	}
}

// probe reads a whole shard.
func (sv *Service) probe(s int) error {
	var p store.Checksums
	for {
		if err := sv.cfg.Yield(); err != nil {
			return err
		} else if err := sv.Committed(s, func(v store.View) error { return sv.readOn(v, &p) }); err != nil {
			return err
		} else if p.From == nil {
			break
		}
	}
	if !p.SkipsRecords {
		sv.mendTables(s, sv.cfg.Yield)
	}
	return nil
}

// FoundBadFile has a shard rebuilt. A lone replica cannot be, so there the
// check of the roots starts again, to find the repos that have suffered.
func (sv *Service) FoundBadFile(s int, failure error) {
	if sv.HasPeers(s) {
		sv.cfg.Reports.Add(s, "", failure)
	} else {
		sv.hurry.Store(s, none{})
	}
}
