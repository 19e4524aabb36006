package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A recovery gives up nodes that are lost for good, and forks each group that has no majority without them. See journal/forked-histories.md.

// forkStep is more terms, entries or layouts than a group gets through in years.
const forkStep = 1 << 32

// Recovered is the last recovery of a shard. A restore keeps only whether the shard is short.
type Recovered struct {
	// At is the term and the index at which it went on. Date is when, in microseconds.
	At    uint64 `json:"at"`
	Date  int64  `json:"date"`
	Count int    `json:"count"` // of all its recoveries
	// A Closed shard takes orders, and answers no read. A Refilling one lacks much that the hosts have.
	Closed    bool `json:"closed,omitempty"`
	Refilling bool `json:"refilling,omitempty"`
	// Witness is set while a shard that goes on from a copy is closed. Others may ask it what the mirror has.
	Witness bool `json:"witness,omitempty"`
	// Lacks says what the refill could not get back, until the operator accepts that.
	Lacks string `json:"lacks,omitempty"`
	// Accepted is set from then on, until it is all back.
	Accepted bool `json:"accepted,omitempty"`
}

// Partial reports whether the shard may lack repos that it had, and nobody has accepted that.
func (r Recovered) Partial() bool { return r.Refilling || r.Lacks != "" }

// Short is Partial, whether or not that has been accepted.
func (r Recovered) Short() bool { return r.Partial() || r.Accepted }

// Outdated reports whether the shard's rows may still have what the mirror has since changed, such as its scope.
func (r Recovered) Outdated() bool { return r.Closed && r.Refilling }

// WitnessesFor returns the shards that know better than an outdated one: those that have not gone back,
// or else, for one that has no copy, those that have.
func (c *Cluster) WitnessesFor(shard int) []int {
	v := c.view.Load()
	if !v.Recovered[shard].Outdated() {
		return nil
	}
	var current, copies []int
	for s := range v.Shards {
		if r := v.Recovered[s]; !r.Refilling && (!r.Closed || r.Witness) {
			current = append(current, s)
		} else if r.Witness {
			copies = append(copies, s)
		}
	}
	if current == nil && !v.Recovered[shard].Witness {
		return copies
	}
	return current
}

// Recovered is zero for a shard that has had no recovery. It is cheap.
func (c *Cluster) Recovered(shard int) Recovered { return c.view.Load().Recovered[shard] }

// Fork is a shard that is to go on from one node.
type Fork struct {
	Shard int
	Node  NodeID
	// HasCopy is set if the node has the shard, up to the entry Last. Otherwise it is to load it.
	HasCopy bool
	Last    uint64
}

// recovery is a plan's change to the layout.
type recovery struct {
	At    uint64
	Date  int64
	Lost  []NodeID
	Forks []Fork
	// Witnesses are shards. See [Recovered].
	Witnesses []int `cbor:",omitempty"`
}

func (r *recovery) apply(l *layout) {
	if l.Version >= r.At { // It is a repeat.
		return
	}
	l.Version = r.At
	for _, id := range r.Lost {
		if m := l.member(id); m != nil { // It stays until no group names it, like one whose disk was replaced.
			m.Addr, m.Dead, m.Expected, m.Draining, m.Leaving = "", true, false, false, false
		}
		l.Removed = append(l.Removed, id)
	}
	l.Recovered = maps.Collect(maps.All(l.Recovered))
	for _, f := range r.Forks {
		if l.Place[f.Shard] = []NodeID{f.Node}; f.Shard != l.metaSlot() {
			last := l.Recovered[f.Shard]
			l.Recovered[f.Shard] = Recovered{At: r.At, Date: r.Date, Count: last.Count + 1, Closed: true, Witness: slices.Contains(r.Witnesses, f.Shard), Refilling: last.Refilling || !f.HasCopy, Lacks: last.Lacks, Accepted: last.Accepted}
		}
	}
}

// BeginRecovery removes the lost nodes and closes the shards that are to be forked. If need be it first forks the membership group.
func (c *Cluster) BeginRecovery(ctx context.Context, plan *RecoveryPlan) error {
	p, date := plan.picture, cmp.Or(plan.Date, time.Now())
	r := &recovery{max(uint64(time.Now().UnixMicro()), plan.highest+forkStep), date.UnixMicro(), plan.lost, slices.Clone(plan.Forks), nil}
	for i, f := range r.Forks {
		if f.HasCopy {
			r.Witnesses = append(r.Witnesses, f.Shard)
		}
		r.Forks[i].HasCopy = f.HasCopy && plan.IsCurrent(f.Shard) // Any other needs a refill, as a backup does.
	}
	var err error
	if plan.forksMembership {
		err = c.forkMembership(ctx, p, r)
	} else if len(r.Lost)+len(r.Forks) > 0 {
		_, err = c.request(ctx, change{Kind: changeRecover, Recovery: r})
	}
	if err != nil {
		return err
	} else if err := c.handOut(ctx, p, c.view.Load().layout); err != nil {
		return err
	}
	return c.checkPlan(ctx, plan)
}

// handOut returns once the nodes that answered a survey have saved a layout.
func (c *Cluster) handOut(ctx context.Context, p *picture, l *layout) (err error) {
	for _, result := range c.own.keep.CallEach(ctx, slices.Collect(maps.Keys(p.reports)), func(NodeID) *layout { return l }) {
		err = errors.Join(err, result.Err)
	}
	return err
}

func (c *Cluster) forkMembership(ctx context.Context, p *picture, r *recovery) error {
	l := c.view.Load().clone()
	r.Forks = append(slices.Clip(r.Forks), Fork{Shard: l.metaSlot(), Node: c.id})
	r.apply(l)
	var row pebble.Batch
	var stream bytes.Buffer
	if err := row.Set(layoutKey, rpc.Encode(l), nil); err != nil {
		return err
	} else if err := replica.NoReplica(replica.MetaGroup).Dump(&stream, func(write func([]byte) error) error { return write(row.Repr()) }); err != nil {
		return err
	}
	// A sole voter first hears those on which its layout places the group, so that must not be the old one.
	if err := c.handOut(ctx, p, l); err != nil {
		return err
	}
	return c.host.ForkFrom(ctx, replica.MetaGroup, r.At, &stream)
}

// keepLayout returns once a layout is in this node's file, so that no restart finds a closed shard open.
func (c *Cluster) keepLayout(ctx context.Context, l *layout) (struct{}, error) {
	for c.adopt(l); ; {
		file, err := readNodeFile(c.cfg.FS, c.cfg.Dir)
		if err != nil || file.Layout != nil && file.Layout.Version >= l.Version || !syncx.Sleep(ctx, busySurvey) {
			return struct{}{}, cmp.Or(err, ctx.Err())
		}
	}
}

// learnOfRemoval is for a node that was taken for lost. If its side has a controller, it would never ask for the layout that says so.
func (c *Cluster) learnOfRemoval(ctx context.Context, from member, refusal error) {
	if strings.Contains(refusal.Error(), ErrRemoved.Error()) { // A refusal is only text.
		c.adopt(c.greet(ctx, []string{from.Addr})[0].Layout)
	}
}

// ForkHere has a closed shard go on from this node's replica, or from a dump if there is one.
func (c *Cluster) ForkHere(ctx context.Context, shard int, stream io.Reader) error {
	switch r := c.Recovered(shard); {
	case !r.Closed:
		return fmt.Errorf("shard %d is not being recovered", shard)
	case stream == nil:
		return c.host.Fork(ctx, uint16(shard), r.At)
	default:
		return c.host.ForkFrom(ctx, uint16(shard), r.At, stream)
	}
}

// EndRecovery clears the flags that are clear in the shards' entries, where no later recovery has begun.
// Only the end of a refill can add what a shard lacks.
func (c *Cluster) EndRecovery(ctx context.Context, shards map[int]Recovered) error {
	_, err := c.request(ctx, change{Kind: changeRecovered, Recovered: shards})
	return err
}

func (l *layout) endRecovery(shards map[int]Recovered) {
	l.Recovered = maps.Clone(l.Recovered)
	for shard, ended := range shards {
		if r, found := l.Recovered[shard]; found && r.At == ended.At {
			if !r.Closed && !ended.Partial() {
				r.Accepted = ended.Accepted && (r.Accepted || r.Partial())
			}
			if r.Refilling || ended.Lacks == "" {
				r.Lacks = ended.Lacks
			}
			r.Closed, r.Refilling = r.Closed && ended.Closed, r.Refilling && ended.Refilling
			r.Witness = r.Witness && r.Closed
			l.Recovered[shard] = r
		}
	}
}

// lossProblems are those that no move of shards can end.
func (l *layout) lossProblems() []string {
	short := slices.DeleteFunc(slices.Sorted(maps.Keys(l.Recovered)), func(shard int) bool { return l.Recovered[shard].Lacks == "" })
	if len(short) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("shards %v were recovered only in part, so the apps' reads, listings, exports and backups fail until the rest is back, or until `cluster recover --accept-partial`; in shard %d %s",
		short, short[0], l.Recovered[short[0]].Lacks)}
}

func (l *layout) recoveryProblems() (problems []string) {
	var closed, refilling []int
	for _, shard := range slices.Sorted(maps.Keys(l.Recovered)) {
		if r := l.Recovered[shard]; r.Closed {
			closed = append(closed, shard)
		} else if r.Refilling {
			refilling = append(refilling, shard)
		}
	}
	if closed != nil {
		problems = append(problems, fmt.Sprintf("shards %v are being recovered; if `cluster recover` is no longer running, run it again", closed))
	}
	if refilling != nil {
		problems = append(problems, fmt.Sprintf("shards %v are fetching what they lost, so the apps' reads fail; `cluster recover` says what they wait for", refilling))
	}
	return problems
}
