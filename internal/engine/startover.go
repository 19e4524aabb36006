package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/datadir"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// startHealing is start, but a member that damage keeps from starting rejoins empty if its cluster can spare it.
func startHealing(ctx context.Context, cfg Config, disk *replica.PatientFS) (*Node, error) {
	if err := datadir.Check(disk, cfg.Dir); err != nil {
		return nil, err
	}
	n, damage := startOrRejoin(ctx, cfg, disk)
	if !pebbledb.IsBadFile(damage) && !errors.Is(damage, cluster.ErrDamagedFile) {
		return n, damage
	}
	if err := cluster.GiveUpDisk(ctx, cfg.member(nil)); err != nil {
		return nil, fmt.Errorf("a file in %s is damaged: if other nodes have the data, empty the directory and start again, else restore a backup "+
			"(the node does not do so itself, as %s): %w", cfg.Dir, err.Error(), damage)
	}
	cfg.Logger.Error("a damaged file keeps this node from starting; its peers have all the data, so it has emptied its directory, and joins them anew. Check its disk", "err", damage)
	return startOrRejoin(ctx, cfg, disk)
}

func startOrRejoin(ctx context.Context, cfg Config, disk *replica.PatientFS) (*Node, error) {
	peers, err := cluster.FormerPeers(disk, cfg.Dir)
	if err != nil {
		return nil, err
	} else if len(peers) > 0 {
		cfg.Join = peers // A node that is not listed founds no cluster.
	}
	return start(ctx, cfg, disk)
}
