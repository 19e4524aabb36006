package scrub

import (
	"context"
	"errors"
	"fmt"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// ErrRepairing is for a repo whose damage is already known.
var ErrRepairing = fmt.Errorf("%w: the repo is being repaired", store.ErrCorrupt)

// Confirmed shows fn all that was committed to a shard before the call.
func (sv *Service) Confirmed(ctx context.Context, s int, fn func(store.View) error) error {
	if err := sv.cfg.Cluster.Replicas().Confirm(ctx, uint16(s)); err != nil {
		return err
	}
	return sv.Committed(s, fn)
}

// Committed shows fn one committed state of a shard, perhaps not the latest.
func (sv *Service) Committed(s int, fn func(store.View) error) error {
	if sv.cfg.Cluster.Closed(s) {
		return rpc.ErrRetry
	}
	snapshot, err := sv.cfg.Cluster.Replicas().View(uint16(s))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return sv.readFailed(s, fn(store.View{Shard: store.Shard(s), Reader: snapshot}))
}

// At is Committed as of a moment.
func (sv *Service) At(m *layers.Moment, s int, fn func(store.View) error) error {
	if !m.Shows(store.Shard(s)) || sv.cfg.Cluster.Closed(s) {
		return rpc.ErrRetry
	}
	return sv.readFailed(s, fn(store.View{Shard: store.Shard(s), Reader: m}))
}

// ReadCopy runs a read of a repo's records. One that meets damage is routed
// again: to another replica, or to this one once the repo is marked.
func (sv *Service) ReadCopy(s int, did string, read func() error) error {
	if _, suspected := sv.cfg.Reports.suspects.Load(suspect{s, did}); suspected {
		return fmt.Errorf("%w: its copy of the repo may be damaged", rpc.ErrRetry)
	}
	err := read()
	if store.IsDamage(err) {
		sv.cfg.Reports.Add(s, did, err)
		return fmt.Errorf("%w: %s", rpc.ErrRetry, err.Error())
	}
	return err
}

// readFailed reports damage outside the repos' copies, and sends the read to
// another replica if there is one.
func (sv *Service) readFailed(s int, err error) error {
	if err == nil {
		return nil
	} else if errors.Is(err, store.ErrUpgrading) {
		return fmt.Errorf("%w: %s", rpc.ErrRetry, err.Error())
	} else if !store.IsDamage(err) || errors.Is(err, ErrRepairing) {
		return err
	}
	if sv.cfg.Reports.Add(s, "", err); pebbledb.IsBadFile(err) && sv.HasPeers(s) {
		return fmt.Errorf("%w: %s", rpc.ErrRetry, err.Error())
	}
	return fmt.Errorf("%w: %s", store.ErrCorrupt, err.Error())
}

// HasPeers reports whether another replica could rebuild a shard.
func (sv *Service) HasPeers(s int) bool {
	status, _ := sv.cfg.Cluster.Replicas().Status(uint16(s))
	return len(status.Voters) > 1
}
