package scrub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
)

// A rebuild copies the leader's whole shard, and fails at the first block that the leader cannot read. The
// discarded replica may be needed for a quorum, and then no repair from a host could commit either.
// So a replica is discarded only once its leader has read all of its own.

// wholeFor is how long such a reading holds, which spares each retry another.
const wholeFor = time.Minute

var errNoSource = errors.New("every other replica has damage too")

// reading is how far this node has read a shard for that purpose. The next call goes on from there.
type reading struct {
	from   []byte
	failed bool // at from
	ended  time.Time
}

// readsWhole reports whether every row of this node's replica can be read.
func (sv *Service) readsWhole(ctx context.Context, s int) (bool, error) {
	stored, _ := sv.readings.Load(s)
	r, _ := stored.(reading)
	_, reported := sv.cfg.Reports.badRows.Load(s)
	if !reported && time.Since(r.ended) < wholeFor {
		return true, sv.Committed(s, func(store.View) error { return nil })
	}
	defer func() { sv.readings.Store(s, r) }()
	for ctx.Err() == nil {
		var next []byte
		var failure error
		if err := sv.Committed(s, func(v store.View) error { next, failure = v.ReadThrough(r.from, true); return nil }); err != nil {
			r = reading{}
			return false, err
		}
		switch {
		case store.IsBadFile(failure):
			r = reading{from: r.from, failed: true}
			sv.FoundBadFile(s, failure)
			return false, nil
		case failure != nil:
			return false, failure
		case r.failed: // It has been repaired, perhaps long after the rows before it were read.
			r = reading{}
		case next == nil:
			r = reading{ended: time.Now()}
			return true, nil
		default:
			r = reading{from: next}
		}
	}
	return false, ctx.Err()
}

// findSource returns nil once another node leads a shard and has read all of it.
func (sv *Service) findSource(ctx context.Context, s int) error {
	replicas, self := sv.cfg.Cluster.Replicas(), sv.cfg.Cluster.Replicas().ID()
	status, _ := replicas.Status(uint16(s))
	var others []rpc.NodeID
	for _, id := range status.Voters {
		if id != self && replicas.Live(id) {
			others = append(others, rpc.NodeID(id))
		}
	}
	var whole []uint64
	var unknown error
	for i, result := range sv.readWhole.CallEach(ctx, others, func(rpc.NodeID) int { return s }) {
		if result.Err != nil {
			unknown = fmt.Errorf("another replica could not be checked: %w", result.Err)
		} else if result.Resp {
			whole = append(whole, uint64(others[i]))
		}
	}
	switch leader := replicas.Leader(uint16(s)); {
	case len(whole) == 0 && unknown != nil:
		return unknown
	case len(whole) == 0:
		return errNoSource
	case slices.Contains(whole, leader):
		return nil
	case leader != self:
		return errors.New("the leader is not known to be sound") // If it is damaged, it has just found out, and hands over.
	}
	var err error
	for _, to := range whole {
		if err = replicas.Transfer(ctx, uint16(s), to); err == nil {
			break
		}
	}
	return err
}

// healed withdraws the report of a shard's unreadable rows if they have gone since, and reports whether it did.
func (sv *Service) healed(ctx context.Context, s int) bool {
	damage, _ := sv.cfg.Reports.badRows.Load(s)
	if failure, _ := damage.(error); !store.IsBadFile(failure) {
		return false
	}
	whole, _ := sv.readsWhole(ctx, s)
	if whole {
		sv.cfg.Reports.badRows.Delete(s)
	}
	return whole
}
