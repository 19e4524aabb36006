package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Whoever meets damage (a read, a commit, a compaction, the scrub) only reports
// it, and the node stops answering for that repo until it knows more. Then every
// replica checks its own copy:
//
//   - If another's is sound where ours is not, the fault is this node's. It
//     hands the lead over, discards the shard and rebuilds it from the others.
//   - If none is sound, or there is no other, the repo is marked as damaged and
//     repaired from its host (shard/repair.go).
//
// An owner can sign a tree that no records give. Every replica then has the same
// wrong copy at the same revision, so that never causes a rebuild.

// errRepairing is for a repo whose damage is already known.
var errRepairing = fmt.Errorf("%w: the repo is being repaired", store.ErrCorrupt)

// maxSuspects bounds the reports in hand. The rest come up again.
const maxSuspects = 1024

// suspect is a repo's copy or, without a DID, any of a shard's rows.
type suspect struct {
	Shard int
	DID   string
}

// finding is a replica's word on a suspect.
type finding struct {
	Sound   bool
	BadFile bool
	Why     string // empty if Sound, or if there is nothing to judge
	Copy    uint64
	Rev     atp.Rev
}

type markRequest struct {
	DID, Why string
	Copy     uint64
}

// doctor deals with a node's damage, one report at a time.
type doctor struct {
	examine *cluster.NodeMethod[suspect, finding]
	mark    *cluster.Method[markRequest, none]

	reports  chan suspect
	suspects sync.Map // suspect -> none, until its report has been dealt with
	badRows  sync.Map // shard -> error: a checksum has failed, and no rebuild has followed
	files    chan pebble.DataCorruptionInfo
	badFiles sync.Map // path -> none

	rebuilt  map[int]rebuild
	rebuilds atomic.Int64
	marked   atomic.Int64
}

// rebuild spaces a shard's rebuilds, so that a dying disk cannot keep its peers busy.
type rebuild struct {
	at  time.Time
	gap time.Duration
}

func newDoctor() *doctor {
	return &doctor{reports: make(chan suspect, maxSuspects), files: make(chan pebble.DataCorruptionInfo, 64), rebuilt: map[int]rebuild{}}
}

func (n *Node) registerDoctor() {
	n.doctor.examine = cluster.RegisterNode(n.cluster, "damage.examine", n.examine)
	n.doctor.mark = onLeader(n, "damage.mark", func(ctx context.Context, l *shard.Leader, r markRequest) error {
		return l.MarkDamaged(ctx, r.DID, r.Copy, r.Why)
	})
}

// report takes an error that speaks of damage. It does not block.
func (d *doctor) report(s int, did string, err error) {
	if did == "" {
		d.badRows.Store(s, err)
	}
	who := suspect{s, did}
	if _, known := d.suspects.LoadOrStore(who, none{}); !known {
		select {
		case d.reports <- who:
		default:
			d.suspects.Delete(who)
		}
	}
}

// reportFile takes Pebble's word, which may be the only one if a compaction met the damage.
func (d *doctor) reportFile(info pebble.DataCorruptionInfo) {
	if _, known := d.badFiles.LoadOrStore(info.Path, none{}); !known {
		select {
		case d.files <- info:
		default:
			d.badFiles.Delete(info.Path)
		}
	}
}

// readCopy runs a read of a repo's records. One that meets damage is routed
// again: to another replica, or to this one once the repo is marked.
func (n *Node) readCopy(v store.View, did string, read func(*actor.State) error) error {
	s, err := served(v, did)
	if err != nil {
		return err
	}
	if _, suspected := n.doctor.suspects.Load(suspect{int(v.Shard), did}); suspected {
		return fmt.Errorf("%w: its copy of the repo may be damaged", cluster.ErrRetry)
	}
	if err = read(&s); store.IsDamage(err) {
		n.doctor.report(int(v.Shard), did, err)
		return fmt.Errorf("%w: %s", cluster.ErrRetry, err.Error())
	}
	return err
}

// readFailed reports damage outside the repos' copies, and sends the read to
// another replica if there is one.
func (n *Node) readFailed(s int, err error) error {
	if errors.Is(err, store.ErrUpgrading) {
		return fmt.Errorf("%w: %s", cluster.ErrRetry, err.Error())
	} else if !store.IsDamage(err) || errors.Is(err, errRepairing) {
		return err
	}
	if n.doctor.report(s, "", err); store.IsBadFile(err) && n.hasPeers(s) {
		return fmt.Errorf("%w: %s", cluster.ErrRetry, err.Error())
	}
	return fmt.Errorf("%w: %s", store.ErrCorrupt, err.Error())
}

func (n *Node) hasPeers(s int) bool {
	status, _ := n.cluster.Replicas().Status(uint16(s))
	return len(status.Voters) > 1
}

// examine checks this node's replica.
func (n *Node) examine(ctx context.Context, who suspect) (f finding, err error) {
	if err := n.committed(who.Shard, func(store.View) error { return nil }); err != nil {
		return f, err // Waiting for a replica that is being rebuilt would hold the verdict up.
	}
	err = n.confirmed(ctx, who.Shard, func(v store.View) error {
		damage, _ := n.doctor.badRows.Load(who.Shard)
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
			f.BadFile, f.Why = store.IsBadFile(failure), failure.Error()
		}
		return nil
	})
	return f, err
}

// treatReports runs until the node stops.
func (n *Node) treatReports() {
	d := n.doctor
	for {
		select {
		case <-n.ctx.Done():
			return
		case who := <-d.reports:
			err := errUnsettled
			for try := 0; try < 4 && err != nil && syncx.Sleep(n.ctx, time.Duration(try)*100*time.Millisecond); try++ {
				err = n.treat(who, try == 3)
			}
			if err == nil || !n.cluster.Holds(who.Shard) {
				if d.suspects.Delete(who); err != nil {
					d.badRows.Delete(who.Shard)
				}
				continue
			}
			n.cfg.Logger.Warn("damage could not be dealt with yet", "shard", who.Shard, "did", who.DID, "err", err)
			n.wg.Go(func() {
				if syncx.Sleep(n.ctx, 2*time.Second) {
					select {
					case d.reports <- who:
					default:
						d.suspects.Delete(who)
					}
				}
			})
		}
	}
}

var errUnsettled = errors.New("the replicas checked different revisions")

// treat settles one report. On the last try it stops waiting for the replicas
// to catch a busy repo at the same revision.
func (n *Node) treat(who suspect, last bool) error {
	ctx, cancel := context.WithTimeout(n.ctx, 10*time.Minute)
	defer cancel()
	if status, _ := n.cluster.Replicas().Status(uint16(who.Shard)); status.Installing {
		n.doctor.badRows.Delete(who.Shard)
		return nil // The report is about data that has since been discarded.
	}
	findings := n.doctor.examine.CallNodes(ctx, who)
	own := findings[n.cluster.Name()]
	if errors.Is(own.Err, store.ErrCorrupt) {
		return nil // Even the repo's state is unreadable, which is a report of its own.
	} else if own.Err != nil || own.Resp.Why == "" {
		return own.Err
	}
	mine, soundElsewhere := own.Resp, false
	for _, other := range findings {
		if f := other.Resp; other.Err == nil && f.Sound {
			if soundElsewhere = true; mine.BadFile || f.Copy == mine.Copy && f.Rev == mine.Rev {
				return n.rebuild(ctx, who.Shard, mine.Why)
			}
		}
	}
	switch {
	case soundElsewhere && !last:
		return errUnsettled
	case who.DID == "" && n.hasPeers(who.Shard):
		return errors.New("no other replica is known to be sound")
	case who.DID == "":
		return nil // Stats keeps saying so.
	}
	n.cfg.Logger.Error("no replica has a sound copy of a repo, so it will be repaired from its host", "did", who.DID, "err", mine.Why)
	_, err := n.doctor.mark.Call(ctx, who.Shard, markRequest{who.DID, mine.Why, mine.Copy})
	if err == nil {
		n.doctor.marked.Add(1)
	}
	return err
}

func (n *Node) rebuild(ctx context.Context, s int, why string) error {
	d := n.doctor
	last := d.rebuilt[s]
	if since := time.Since(last.at); since < last.gap {
		return errors.New("the shard was rebuilt a short while ago, and is damaged again: check this node's disk")
	} else if since > 24*time.Hour {
		last.gap = 0
	}
	n.cfg.Logger.Error("this node's replica of a shard is damaged, and will be rebuilt from the others", "shard", s, "err", why)
	if err := n.cluster.Replicas().Discard(ctx, uint16(s)); err != nil {
		return err
	}
	d.rebuilt[s] = rebuild{time.Now(), min(max(4*last.gap, 5*time.Second), 6*time.Hour)}
	d.rebuilds.Add(1)
	d.badRows.Delete(s)
	n.scrubber.hurry.Store(s, none{})
	return nil
}

// probeFiles finds the shards whose rows lie in the damaged part of a file.
func (n *Node) probeFiles() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case info := <-n.doctor.files:
			for s := range n.Shards() {
				if store.Shard(s).Overlaps(info) {
					n.probe(s)
				}
			}
		}
	}
}

// probe reads a whole shard.
func (n *Node) probe(s int) {
	for from, more := []byte(nil), true; more && n.yield() == nil; more = from != nil {
		var failure error
		err := n.committed(s, func(v store.View) error {
			from, failure = v.ReadThrough(from, true)
			return nil
		})
		if store.IsBadFile(failure) {
			n.foundBadFile(s, failure)
		}
		if err != nil || failure != nil {
			return
		}
	}
}

// foundBadFile has a shard rebuilt. A lone replica cannot be, so there the
// check of the roots starts again, to find the repos that have suffered.
func (n *Node) foundBadFile(s int, failure error) {
	if n.hasPeers(s) {
		n.doctor.report(s, "", failure)
	} else {
		n.scrubber.hurry.Store(s, none{})
	}
}
