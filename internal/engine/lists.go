package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Orders lists the orders and liftings that have places, after a cursor.
func (n *Node) Orders(ctx context.Context, cursor string, limit int) (query.ExclusionsPage, error) {
	return n.OrderRows(ctx, n.Shards(), cursor, limit)
}

// Exclude is Import without the count.
func (n *Node) Exclude(ctx context.Context, list query.Exclusions) error {
	_, err := n.Import(ctx, list)
	return err
}

// Import adds to what is ruled out, and lifts nothing, since the list may be another mirror's. It counts the lines that it
// passes over for a later lifting. It does nothing if a line is invalid, or contradicts a lifting and has no place. Repeats are harmless.
func (n *Node) Import(ctx context.Context, list query.Exclusions) (outdated int, err error) {
	named, err := checkList(list, n.hosts.FullName)
	if err != nil {
		return 0, err
	}
	lines := named.OnlyExclusions().All()
	save := n.backups.BeforeOrders(ctx, slices.Collect(maps.Keys(settings.ByHome(n.cluster, lines)))...)
	known, err := n.settings.Known(ctx, lines)
	if err != nil {
		return 0, err
	} else if err := known.Check(lines); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if err := n.settings.CheckReturns(ctx, lines); err != nil {
		return 0, err
	}
	for _, o := range lines {
		if !orders.Merge(known[o.Key()], o).Status.Excludes() {
			outdated++
		}
	}
	if err := n.mergeLines(ctx, lines); err != nil {
		return 0, err
	}
	return outdated, save(ctx)
}

// mergeList carries out a list of this mirror's own, with its liftings. It passes over the lines that contradict one.
func (n *Node) mergeList(ctx context.Context, list query.Exclusions) error {
	named, err := checkList(list, n.hosts.FullName)
	if err != nil {
		return err
	}
	return n.mergeLines(ctx, named.All())
}

// mergeLines returns once nothing is served that they rule out.
func (n *Node) mergeLines(ctx context.Context, lines []orders.Order) error {
	if err := n.settings.Merge(ctx, lines); err != nil {
		return err
	}
	if names := hostsIn(lines); len(names) > 0 {
		if err := n.settings.Spread(ctx, names); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(lines, func(o orders.Order) bool { return o.Status == orders.Erased }) && !syncx.Sleep(ctx, query.MostStale) {
		return ctx.Err()
	}
	return nil
}

func hostsIn(lines []orders.Order) (names []string) {
	for _, o := range lines {
		if o.Key().Topic == orders.HostHiding {
			names = append(names, o.Name)
		}
	}
	return names
}

// checkList refuses a list with an invalid line, and returns it with the hosts' full names.
func checkList(list query.Exclusions, fullName func(string) (string, error)) (orders.List, error) {
	named := list
	named.BlockedHosts, named.Orders = slices.Clone(list.BlockedHosts), slices.Clone(list.Orders)
	refusal := checkDIDs(slices.Concat(list.Erased, list.Untracked, list.Blocked))
	rename := func(host *string) {
		name, err := fullName(*host)
		if err != nil && refusal == nil {
			refusal = fmt.Errorf("%w host %.100q: %w", ErrInvalid, *host, err)
		}
		*host = name
	}
	for i := range named.BlockedHosts {
		rename(&named.BlockedHosts[i])
	}
	for i, o := range named.Orders {
		switch topic := o.Key().Topic; {
		case topic == 0 || o.Place == orders.Unplaced:
			return named, fmt.Errorf("%w order about %.100q: it needs a known status, and its time", ErrInvalid, o.Name)
		case topic == orders.HostHiding:
			rename(&named.Orders[i].Name)
		case !topic.Shared():
			refusal = cmp.Or(refusal, checkDIDs([]string{o.Name}))
		}
	}
	return named, refusal
}

// checkLeftList is checkList for a node that does not run. It refuses a list that would stop every start.
func checkLeftList(list query.Exclusions) (orders.List, error) {
	return checkList(list, func(host string) (string, error) {
		if !strings.Contains(host, "://") {
			host = "https://" + host
		}
		return hosts.Name(host)
	})
}
