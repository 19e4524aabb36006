package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Recovery is the operator's order to give up some nodes, and to have their shards go on without them.
type Recovery struct {
	Lost []string `json:"lost"`
	// Backup is the address of one for the shards that have no copy left. Empty means the newest scheduled one. NoBackup has them begin empty.
	Backup   string `json:"backup,omitempty"`
	NoBackup bool   `json:"no_backup,omitempty"`
	// Exclusions may be left out if the schedule has kept them. An empty list says that there are none to repeat.
	Exclusions *query.Exclusions `json:"exclusions,omitempty"`
	// Confirmed carries it out. Otherwise it is only described.
	Confirmed bool `json:"confirmed,omitempty"`
	// AcceptPartial does nothing but take the partial shards for whole.
	AcceptPartial bool `json:"accept_partial,omitempty"`
	// AllTracked does nothing but say that a mirror of chosen repos lacks no track.
	AllTracked bool `json:"all_tracked,omitempty" cbor:"-"`
}

// RecoveryReport says what a recovery does, or would do.
type RecoveryReport struct {
	Lost       []string  `json:"lost"`
	FromCopy   []int     `json:"from_copy,omitempty"`
	FromBackup []int     `json:"from_backup,omitempty"`
	FromHosts  []int     `json:"from_hosts,omitempty"`
	BackedUp   time.Time `json:"backed_up,omitzero"`
	// MayBeOld has those of FromCopy whose node was down or out of touch.
	MayBeOld []int `json:"may_be_old,omitempty"`
	// LosesTracks is set if a mirror of chosen repos may forget some, or may have. Its answers are then marked, until AllTracked.
	LosesTracks bool `json:"loses_tracks,omitempty"`
	// Unfinished is set if an earlier recovery was interrupted.
	Unfinished bool `json:"unfinished,omitempty"`
	// Refilling says what each shard of an earlier recovery still waits for, or went on without, if there is nothing else to do.
	Refilling map[int]string `json:"refilling,omitempty"`
}

type recoveryCall = *rpc.NodeMethod[Recovery, RecoveryReport]

func (n *Node) registerRecovery() recoveryCall {
	var running syncx.LongMutex
	return rpc.RegisterNode(n.cluster.Calls(), "cluster.recover", func(ctx context.Context, order Recovery) (RecoveryReport, error) {
		if !running.TryLock() {
			return RecoveryReport{}, fmt.Errorf("%w: a recovery is running", cluster.ErrRefused)
		}
		defer running.Unlock()
		return n.recover(ctx, order)
	})
}

// Recover can be repeated after any failure.
func (n *Node) Recover(ctx context.Context, order Recovery) (RecoveryReport, error) {
	if order.AllTracked {
		save := n.backups.BeforeOrders(ctx, 0)
		if err := n.settings.TurnOn(ctx, orders.LostTracks.Opposite()); err != nil {
			return RecoveryReport{}, err
		}
		return RecoveryReport{}, save(ctx)
	}
	result := n.recovery.CallEach(ctx, []cluster.NodeID{n.cluster.FirstLiving(ctx)}, func(cluster.NodeID) Recovery { return order })[0]
	return result.Resp, result.Err
}

func (n *Node) recover(ctx context.Context, order Recovery) (report RecoveryReport, _ error) {
	if order.AcceptPartial {
		return report, n.refills.accept(ctx)
	} else if n.cluster.Size() == 1 && len(order.Lost) == 0 && order.Exclusions == nil && !order.Confirmed && !n.Recovering() { // It may have been restored.
		return n.describeLosses(ctx)
	}
	plan, err := n.cluster.PlanRecovery(ctx, order.Lost)
	if err != nil {
		return report, err
	}
	report.Unfinished = len(n.closedShards()) > 0
	if !order.Confirmed && len(plan.Lost)+len(plan.Forks) == 0 && !report.Unfinished {
		return n.describeLosses(ctx)
	}
	from, err := n.backupFor(ctx, order, plan.Forks)
	if err != nil {
		return report, err
	}
	report.Lost = plan.Lost
	for _, f := range plan.Forks {
		switch {
		case f.HasCopy:
			report.FromCopy = append(report.FromCopy, f.Shard)
			if !plan.IsCurrent(f.Shard) {
				report.MayBeOld = append(report.MayBeOld, f.Shard)
			}
		case from != nil:
			report.FromBackup = append(report.FromBackup, f.Shard)
			if began := from.Manifest.Shards[f.Shard].Last().Began; report.BackedUp.IsZero() || began.Before(report.BackedUp) {
				report.BackedUp = began // A salvage takes some shards from older backups.
			}
		default:
			report.FromHosts = append(report.FromHosts, f.Shard)
		}
	}
	list, losesTracks, err := n.exclusionsFor(ctx, order, len(plan.Forks)+len(n.closedShards()) > 0)
	if report.LosesTracks = losesTracks; err != nil || !order.Confirmed {
		return report, err
	} else if err := n.backups.CheckCopies(ctx, plan); err != nil {
		return report, err
	}
	n.cfg.Logger.Warn("giving up nodes, and recovering their shards", "lost", report.Lost, "from_copy", report.FromCopy, "from_backup", report.FromBackup, "from_hosts", report.FromHosts)
	plan.Date = n.recoveryDate()
	if err := n.cluster.BeginRecovery(ctx, plan); err != nil {
		return report, err
	} else if err := n.backups.Fork(ctx, plan.Forks, from); err != nil {
		return report, err
	}
	if err := n.openShards(ctx, list, losesTracks); err != nil {
		return report, err
	}
	n.introduce() // A copy may lack some repos of --dids.
	return report, nil
}

func (n *Node) describeLosses(ctx context.Context) (report RecoveryReport, err error) {
	if report.Refilling, err = n.refills.describe(ctx); err == nil && n.cfg.Chosen {
		report.LosesTracks, err = n.settings.IsOn(ctx, orders.LostTracks)
	}
	return report, err
}

// recoveryDate is the one that the servers agree on, as the labels' places have it. But the positions in the apps' logs
// go by it too, so it is not put back to before the last restore or recovery.
func (n *Node) recoveryDate() time.Time {
	date, positions := n.env.Wall.Agreed(), logPositions{n, time.Now}
	for s := range n.Shards() {
		if last, _ := positions.woundBack(s); last.After(date) {
			return n.env.Wall.Now()
		}
	}
	return date
}

// backupFor returns nil if none is needed. It marks the forks whose copies the backup supersedes as having none.
func (n *Node) backupFor(ctx context.Context, order Recovery, forks []cluster.Fork) (*backup.Stored, error) {
	address, needed := cmp.Or(order.Backup, n.cfg.Backups.To), slices.ContainsFunc(forks, func(f cluster.Fork) bool { return !f.HasCopy })
	if order.NoBackup || len(forks) == 0 || address == "" && !needed {
		return nil, nil
	} else if address == "" {
		return nil, fmt.Errorf("%w: some shards have no copy left: name a --backup, or add --no-backup to fetch them from the hosts", cluster.ErrRefused)
	}
	from, err := backup.OpenStored(ctx, n.cfg.Backups.Open, address)
	if err == nil && from.Manifest.Cluster != n.ClusterID() {
		err = fmt.Errorf("%w: it is of another cluster, or from before a restore", cluster.ErrRefused)
	} else if err == nil {
		_, err = from.BeginRestore(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup cannot be used, so name another with --backup, or add --no-backup: %w", err)
	}
	for i, f := range forks {
		forks[i].HasCopy = f.HasCopy && !from.Supersedes(f.Shard, f.Last)
		if !f.HasCopy && order.Backup == "" && from.MayLackRepos(f.Shard) {
			return nil, fmt.Errorf("%w: the newest backup is a damaged salvage, which may lack repos and exclusions of shard %d: "+
				"name it or an earlier one with --backup, or add --no-backup", cluster.ErrRefused, f.Shard)
		}
	}
	return from, nil
}

// closedShards returns their entries as they are to be once they are open.
func (n *Node) closedShards() map[int]cluster.Recovered {
	shards := map[int]cluster.Recovered{}
	for shard := range n.Shards() {
		if r := n.cluster.Recovered(shard); r.Closed {
			r.Closed = false
			shards[shard] = r
		}
	}
	return shards
}

// Recovering reports whether some shard is closed until `cluster recover` has ended.
func (n *Node) Recovering() bool { return len(n.closedShards()) > 0 }
