package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var errLostOrLifted = errors.New("some of its orders are not in force, and this restored mirror cannot tell whether they were lost or lifted; " +
	"delete the lines of those that you have lifted, or if there are none, start once without the list and import it")

// excluding carries what the operator rules out, besides the orders about repos.
type excluding struct {
	noteExcluded      *rpc.Method[uint64, none]
	noteRestoreListed *rpc.Method[none, none]
}

func (n *Node) registerExcluding() excluding {
	return excluding{
		noteExcluded: onOrder(n, "exclusions.note", func(ctx context.Context, l *shard.Leader, digest uint64, _ func()) (none, error) {
			return none{}, l.NoteExcluded(ctx, digest)
		}),
		noteRestoreListed: onLeader(n, "exclusions.restored", func(ctx context.Context, l *shard.Leader, _ none) error {
			return l.NoteRestoreListed(ctx, n.ClusterID())
		}),
	}
}

func (n *Node) wireErasures() {
	n.erasures = erasure.New(erasure.Config{
		Cluster: n.cluster, Views: n.views, DB: n.db, Eraser: &n.eraser, Merger: n.merger, Logger: n.cfg.Logger,
		Every: n.cfg.EraseEvery, Patience: cmp.Or(n.cfg.DeadAfter, cluster.DefaultDeadAfter), Yield: n.yield,
	})
}

// Erasures reports how far they have come.
func (n *Node) Erasures() *erasure.Service { return n.erasures }

// lastingOrder also waits until no restore can undo the order.
func (n *Node) lastingOrder(ctx context.Context, order shard.Order, dids []string) error {
	if err := n.order(ctx, order, dids); err != nil {
		return err
	}
	return n.backups.SaveOrders(ctx, slices.Collect(maps.Keys(cluster.ByShard(n.cluster, dids, func(did string) string { return did })))...)
}

// Erase deletes accounts with all that is held of them, and ignores them until Unerase. Apps get a purge with the
// status "erased". It returns once nothing of them is served; Erasures tells when they have left the disks.
func (n *Node) Erase(ctx context.Context, dids []string) error {
	if err := n.lastingOrder(ctx, shard.Erase, dids); err != nil || len(dids) == 0 {
		return err
	}
	if !syncx.Sleep(ctx, query.MostStale) { // Identities are read without a barrier.
		return ctx.Err()
	}
	return nil
}

// Unerase leaves erased accounts only untracked, so that Track can bring them back.
func (n *Node) Unerase(ctx context.Context, dids []string) error {
	for _, did := range dids {
		if report, err := n.erasures.Report(ctx, did); err != nil {
			return err
		} else if report.WaitingFor != "" {
			return fmt.Errorf("%w: the erasure of %s is under way, and waits for %s", ErrInvalid, did, report.WaitingFor)
		}
	}
	return n.lastingOrder(ctx, shard.Unerase, dids)
}

// Hide gives accounts the status "blocked" until Unhide, whatever their hosts say.
func (n *Node) Hide(ctx context.Context, dids []string) error {
	return n.lastingOrder(ctx, shard.Hide, dids)
}

// Unhide undoes Hide.
func (n *Node) Unhide(ctx context.Context, dids []string) error {
	return n.lastingOrder(ctx, shard.Unhide, dids)
}

// Exclude adds to what is ruled out. It does nothing if any entry is invalid, and repeats are harmless.
func (n *Node) Exclude(ctx context.Context, list query.Exclusions) error {
	_, err := n.hostNames(list.BlockedHosts)
	if err = errors.Join(err, checkDIDs(slices.Concat(list.Erased, list.Untracked, list.Blocked))); err != nil {
		return err
	}
	return errors.Join(n.Erase(ctx, list.Erased), n.Untrack(ctx, list.Untracked), n.Hide(ctx, list.Blocked), n.HideHosts(ctx, list.BlockedHosts, true))
}

// excludeOnce takes the list that the node was started with, unless the cluster has. So a
// restart needs no other node, and does not bring back an order that has been lifted since.
func (n *Node) excludeOnce(ctx context.Context, list query.Exclusions, justRestored bool) error {
	if list.Len() == 0 {
		return nil
	}
	text, err := json.Marshal(list)
	if err != nil {
		return err
	}
	plain := xxhash.Sum64(text)
	if n.cluster.Rewound() != 0 {
		// What a backup says of a list does not hold for all its shards, which were copied at different moments.
		text = append(text, n.ClusterID()...)
	}
	digest := xxhash.Sum64(text)
	for s := range n.Shards() {
		if header, err := n.local(s).Header(); err == nil && header.Excluded == digest {
			return nil
		}
	}
	n.cfg.Logger.Info("taking the list of exclusions; nothing is served until every shard has it", "entries", list.Len())
	header, err := n.calls.header.Call(ctx, 0, none{})
	switch {
	case header.Excluded == digest || err != nil:
		return err
	case header.Excluded == plain && !justRestored:
		err = n.checkInForce(ctx, list)
	default:
		err = n.Exclude(ctx, list)
	}
	if err != nil {
		return fmt.Errorf("the list of exclusions: %w", err)
	}
	_, err = n.calls.noteExcluded.CallAll(ctx, digest)
	return err
}

// checkInForce is for a list that was taken either before the mirror's last restore or after it. An order
// that is not in force may then have been lost or lifted, and only the operator knows which.
func (n *Node) checkInForce(ctx context.Context, list query.Exclusions) error {
	wanted, err := n.hostNames(list.BlockedHosts)
	if err != nil {
		return err
	}
	list.BlockedHosts = wanted
	orders := func(e query.Exclusions) [][]string {
		return [][]string{e.Erased, e.Untracked, e.Blocked, e.BlockedHosts}
	}
	inForce := map[string][4]bool{}
	for cursor, more := "", true; more; more = cursor != "" {
		page, err := n.Exclusions(ctx, cursor, 1000)
		if err != nil {
			return err
		}
		for kind, names := range orders(page.Exclusions) {
			for _, name := range names {
				kinds := inForce[name]
				kinds[kind] = true
				inForce[name] = kinds
			}
		}
		cursor = page.Cursor
	}
	var missing []string
	for kind, names := range orders(list) {
		for _, name := range names {
			if kinds := inForce[name]; !kinds[kind] && !kinds[0] { // An erasure does for any order.
				missing = append(missing, name)
			}
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%w: %s", errLostOrLifted, strings.Join(missing, " "))
	}
	return nil
}
