package engine

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// An order about hosts holds once the first shard has it. The others are only told to look there, by the
// order's node and by the first shard's leader. That carries no list, so it does no harm however late it comes.

type hostCalls struct {
	hideHosts   *rpc.Method[hideRequest, none]
	followHosts *rpc.Method[[]string, none] // waits until the accounts of these hosts are dealt with
}

type hideRequest struct {
	Hosts  []string
	Hidden bool
}

func (n *Node) registerHostCalls() hostCalls {
	return hostCalls{
		hideHosts: onOrder(n, "host.hide", func(ctx context.Context, l *shard.Leader, r hideRequest, placed func()) (none, error) {
			return none{}, l.HideHosts(ctx, r.Hosts, r.Hidden, placed)
		}),
		followHosts: onLeader(n, "host.follow", func(ctx context.Context, l *shard.Leader, await []string) error {
			if err := l.FollowHosts(ctx, n.HiddenHosts); err != nil {
				return err
			}
			return l.AwaitHosts(ctx, await)
		}),
	}
}

// HideHosts hides every account that is or comes to be on some hosts, or takes that back.
// If ctx ends first, that is done in every shard or in none.
func (n *Node) HideHosts(ctx context.Context, hosts []string, hidden bool) error {
	await, err := n.OrderHosts(ctx, hosts, hidden)
	if err != nil {
		return err
	}
	return await(ctx)
}

// OrderHosts is HideHosts, but returns once the order holds. await waits for the accounts' new status.
func (n *Node) OrderHosts(ctx context.Context, hosts []string, hidden bool) (await func(context.Context) error, err error) {
	names, err := n.hostNames(hosts)
	if len(names) > 0 && err == nil {
		_, err = n.calls.hideHosts.Call(ctx, 0, hideRequest{names, hidden})
	}
	return func(ctx context.Context) (err error) {
		if len(names) > 0 {
			unsaved := n.backups.SaveOrders(ctx, 0)
			if _, err = n.calls.followHosts.CallAll(ctx, names); err == nil {
				err = unsaved
			}
		}
		return err
	}, err
}

func (n *Node) hostNames(hosts []string) (names []string, err error) {
	for _, host := range hosts {
		name, err := n.hosts.FullName(host)
		if err != nil {
			return nil, fmt.Errorf("%w host %.100q: %w", ErrInvalid, host, err)
		}
		names = append(names, name)
	}
	return names, nil
}

// keepHostsAgreed runs on the first shard's leader. A shard that has no leader holds up no other.
func (n *Node) keepHostsAgreed(first *shard.Leader) {
	ctx := first.Context()
	var spread *shard.HostSet
	var behind map[int][]string
	for again := true; again; again = syncx.Sleep(ctx, time.Second) {
		if latest, err := first.HiddenHostsAfter(spread); err == nil && latest != spread {
			spread, behind = latest, forAll[[]string](n, nil)
		}
		if len(behind) > 0 {
			round, cancel := context.WithTimeout(ctx, 2*absentAfter)
			answers, _ := n.calls.followHosts.CallAvailable(round, behind, absentAfter) // The rest are asked again.
			cancel()
			maps.DeleteFunc(behind, func(s int, _ []string) bool { _, done := answers[s]; return done })
		}
	}
}
