package scrub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A rebuild copies the leader's whole shard, and fails at the first block that the leader cannot read. The
// discarded replica may be needed for a quorum, and then no repair from a host could commit either.
// So a replica is discarded only once its leader has read all of its own.

const (
	// wholeFor is how long such a reading holds, which spares each retry another.
	wholeFor = time.Minute
	// recheckEvery is how often rows that could not be read are tried again.
	recheckEvery = 2 * time.Second
)

var errNoSource = errors.New("every other replica has damage too")

// reading is how far this node has read a shard for that purpose. The next call goes on from there.
type reading struct {
	from   []byte
	failed bool // at from
	ended  time.Time
}

// readsWhole reports whether every row of this node's replica can be read.
func (sv *Service) readsWhole(ctx context.Context, s int) (bool, error) {
	err := sv.readAll(ctx, s)
	if pebbledb.IsBadFile(err) {
		sv.FoundBadFile(s, err)
		return false, nil
	}
	return err == nil, err
}

// ReadWhole is readsWhole for a caller that can wait: it reads one shard at a time.
func (sv *Service) ReadWhole(ctx context.Context, s int) error {
	select {
	case sv.turn <- none{}:
		defer func() { <-sv.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	whole, err := sv.readsWhole(ctx, s)
	if err == nil && !whole {
		return errors.New("this node's replica is damaged")
	}
	return err
}

// readAll reads every row of this node's replica. After a failure it first tries that place again.
func (sv *Service) readAll(ctx context.Context, s int) error {
	stored, _ := sv.readings.Load(s)
	r, _ := stored.(reading)
	_, reported := sv.cfg.Reports.badRows.Load(s)
	if !reported && time.Since(r.ended) < wholeFor {
		return sv.Committed(s, func(store.View) error { return nil })
	}
	defer func() { sv.readings.Store(s, r) }()
	for ctx.Err() == nil {
		var next []byte
		var failure error
		if err := sv.Committed(s, func(v store.View) error { next, failure = sv.readFrom(ctx, v, r); return nil }); err != nil {
			r = reading{}
			return err
		}
		switch {
		case failure != nil:
			r = reading{from: r.from, failed: true}
			return failure
		case r.failed: // It has been repaired, perhaps long after the rows before it were read.
			r = reading{}
		case next == nil:
			r = reading{ended: time.Now()}
			return nil
		default:
			r = reading{from: next}
		}
	}
	return ctx.Err()
}

// readFrom makes one step of a reading. The first sees to it that the disk is read, and not what memory has of it.
func (sv *Service) readFrom(ctx context.Context, v store.View, r reading) (next []byte, err error) {
	if r.from == nil {
		if err := sv.cfg.Cache.CheckFiles(ctx, sv.cfg.DB, uint16(v.Shard)); err != nil {
			return nil, err
		} else if !r.failed {
			sv.cfg.Cache.Empty()
		}
	}
	return v.ReadThrough(r.from, true)
}

// livePeers returns the shard's other voters that are up, in order.
func (sv *Service) livePeers(s int) (others []rpc.NodeID) {
	replicas := sv.cfg.Cluster.Replicas()
	status, _ := replicas.Status(uint16(s))
	for _, id := range status.Voters {
		if id != replicas.ID() && replicas.Live(id) {
			others = append(others, rpc.NodeID(id))
		}
	}
	return others
}

// findSource returns nil once another node leads a shard and has read all of it.
func (sv *Service) findSource(ctx context.Context, s int) error {
	replicas, self, others := sv.cfg.Cluster.Replicas(), sv.cfg.Cluster.Replicas().ID(), sv.livePeers(s)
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

// leadFromSoundCopy reports whether a replica with a sound copy of a repo leads now. Its host could not give back the first-seen times.
func (sv *Service) leadFromSoundCopy(ctx context.Context, who suspect) bool {
	replicas, group, others := sv.cfg.Cluster.Replicas(), uint16(who.Shard), sv.livePeers(who.Shard)
	for i, result := range sv.examined.CallEach(ctx, others, func(rpc.NodeID) suspect { return who }) {
		if to := uint64(others[i]); result.Err == nil && result.Resp.Sound && (replicas.Leader(group) == to || replicas.Transfer(ctx, group, to) == nil) {
			return true
		}
	}
	return false
}

// withdrawReports runs until the node stops. It ends the report of a shard's unreadable rows once all can be
// read: they may have been replaced or cut out, or the disk may have failed only for a while.
func (sv *Service) withdrawReports() {
	for syncx.Sleep(sv.ctx, recheckEvery) {
		for s, damage := range sv.cfg.Reports.badRows.Range {
			if pebbledb.IsBadFile(damage.(error)) && sv.readAll(sv.ctx, s.(int)) == nil {
				sv.cfg.Reports.badRows.Delete(s)
			}
		}
	}
}
