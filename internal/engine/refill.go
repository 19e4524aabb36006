package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	refillPoll = 2 * time.Second
	// lackPoll spaces the searches for what a refill has gone without.
	lackPoll = time.Minute
)

// refills tells when a shard that was recovered from a backup, or from nothing, has all that the hosts can give it.
// It waits only so long for a host or a repo that fails. What it goes without is noted in the layout, until that is back too.
type refills struct {
	n        *Node
	named    *rpc.Method[int, map[string]bool]
	relisted *rpc.Method[string, hosts.Relisting]
	reaches  *rpc.Method[[]string, map[string]hosts.Reach]
	awaited  *rpc.Method[none, string]

	regained sync.Map // has the shards whose leaders are here, and have their hosts back
	waitsFor sync.Map // by shard, in words
}

func (n *Node) registerRefills() *refills {
	f := &refills{n: n}
	f.named = rpc.Register(n.cluster.Calls(), "refill.named", rpc.Leader, func(_ context.Context, s, owner int) (map[string]bool, error) {
		named := map[string]bool{}
		return named, n.local(s).Hosts(func(host string, loaded bool) {
			if n.cluster.ShardOf(host) == owner {
				named[host] = named[host] || loaded
			}
		})
	})
	f.relisted = rpc.Register(n.cluster.Calls(), "refill.relisted", rpc.Leader, func(ctx context.Context, s int, key string) (hosts.Relisting, error) {
		if _, regained := f.regained.Load(s); !regained && n.cluster.Recovered(s).Short() {
			return hosts.Relisting{}, fmt.Errorf("shard %d has yet to learn which hosts it owns", s)
		}
		return n.hosts.Relisted(ctx, s, key, n.cluster.Recovered(s).Short())
	})
	f.reaches = rpc.Register(n.cluster.Calls(), "refill.reaches", rpc.Leader, n.hosts.Reaches)
	f.awaited = rpc.Register(n.cluster.Calls(), "refill.awaited", rpc.Leader, func(_ context.Context, s int, _ none) (string, error) {
		if r := n.cluster.Recovered(s); !r.Refilling && r.Lacks != "" {
			return r.Lacks, nil
		}
		what, _ := f.waitsFor.LoadOrStore(s, "it has yet to find its place in a relay's stream")
		return what.(string), nil
	})
	return f
}

// PartialShards returns the recovered shards that may lack repos, unless the operator has accepted that.
func (n *Node) PartialShards() (shards []int) {
	for s := range n.Shards() {
		if n.cluster.Recovered(s).Partial() {
			shards = append(shards, s)
		}
	}
	return shards
}

func (f *refills) describe(ctx context.Context) (map[int]string, error) {
	shards := map[int]none{}
	for _, s := range f.n.PartialShards() {
		shards[s] = none{}
	}
	return f.awaited.CallEach(ctx, shards)
}

// accept lets the open shards be read as they are.
func (f *refills) accept(ctx context.Context) error {
	ended := map[int]cluster.Recovered{}
	for _, s := range f.n.PartialShards() {
		r := f.n.cluster.Recovered(s)
		if r.Closed {
			return fmt.Errorf("%w: shard %d is still being recovered: finish that first", cluster.ErrRefused, s)
		}
		ended[s] = cluster.Recovered{At: r.At, Accepted: true}
	}
	return f.n.cluster.EndRecovery(ctx, ended)
}

// await runs on a shard's leader. Its successor begins again, but the listings that this one has ordered still count.
func (f *refills) await(s int, l *shard.Leader) {
	defer f.regained.Delete(s)
	defer f.waitsFor.Delete(s)
	for recovered := f.n.cluster.Recovered(s); f.n.cluster.Recovered(s).Short(); {
		if f.pass(s, l, recovered); !syncx.Sleep(l.Context(), lackPoll) {
			return
		}
	}
}

// pass goes through the hosts and the shard's repos once, and notes what is missing.
func (f *refills) pass(s int, l *shard.Leader, recovered cluster.Recovered) {
	ctx, refill := l.Context(), l.BeginRefill()
	var unlisted []string
	for _, step := range []func() error{
		func() error { return f.regain(ctx, s) },
		func() (err error) {
			unlisted, err = f.relist(ctx, s, fmt.Sprint(s, recovered.At), refill)
			return err
		},
		func() error {
			return refill.Advance(ctx, func(names []string) (map[string]hosts.Reach, error) { return f.reachOf(ctx, names) })
		},
		func() error { return f.n.LostLabels(f.n.local(s), f.n.cfg.Labelers) },
		func() error {
			lacks := describeLack(unlisted, refill)
			if lacks != "" && !f.n.cluster.Recovered(s).Refilling {
				return nil
			}
			return f.n.cluster.EndRecovery(ctx, map[int]cluster.Recovered{s: {At: recovered.At, Lacks: lacks}})
		},
	} {
		for err := step(); err != nil || ctx.Err() != nil; err = step() {
			poll := lackPoll
			if f.n.cluster.Recovered(s).Refilling {
				poll = refillPoll
			}
			if f.waitsFor.Store(s, fmt.Sprint(err)); !syncx.Sleep(ctx, poll) || !f.n.cluster.Recovered(s).Short() {
				return
			}
		}
	}
}

func describeLack(unlisted []string, refill *shard.Refill) string {
	var parts []string
	if len(unlisted) > 0 {
		parts = append(parts, fmt.Sprintf("%d hosts could not be listed, such as %s", len(unlisted), slices.Min(unlisted)))
	}
	if refill.Missed > 0 {
		parts = append(parts, fmt.Sprintf("%d repos could not be fetched, such as %s", refill.Missed, refill.Example))
	}
	return strings.Join(parts, ", and ")
}

// regain gives a shard back what no listing has: the hosts that it owns, and the repos of the configuration.
func (f *refills) regain(ctx context.Context, s int) error {
	if f.n.cluster.Recovered(s).Closed {
		return errors.New("`cluster recover` has yet to finish")
	} else if _, again := f.regained.Load(s); again && !f.n.cluster.Recovered(s).Refilling {
		return nil
	}
	parts, err := f.named.CallAll(ctx, s)
	if err != nil {
		return err
	}
	named := map[string]bool{}
	for _, part := range parts {
		for host, loaded := range part {
			named[host] = named[host] || loaded
		}
	}
	if err := f.n.hosts.Regain(ctx, s, named); err != nil {
		return err
	}
	f.regained.Store(s, true)
	return f.n.order(ctx, shard.Introduce, cluster.ByShard(f.n.cluster, f.n.configuredDIDs(), func(did string) string { return did })[s])
}

// relist succeeds once every host has been listed or given up, and has those questioned that cannot be listed.
// It returns those whose repos may be missing.
func (f *refills) relist(ctx context.Context, s int, key string, refill *shard.Refill) ([]string, error) {
	parts, err := f.relisted.CallAll(ctx, key)
	var all hosts.Relisting
	for _, part := range parts {
		all.Awaited, all.Example = all.Awaited+part.Awaited, cmp.Or(all.Example, part.Example)
		all.RelaysRead, all.RelaysReading = all.RelaysRead+part.RelaysRead, all.RelaysReading+part.RelaysReading
		all.Unlistable, all.Missed = append(all.Unlistable, part.Unlistable...), append(all.Missed, part.Missed...)
	}
	switch {
	case err != nil:
		return nil, err
	case all.Awaited > 0:
		return nil, fmt.Errorf("%d hosts have yet to be listed, such as %s", all.Awaited, all.Example)
	case all.RelaysReading > 0 || all.RelaysRead == 0 && len(f.n.hosts.Relays()) > 0:
		return nil, errors.New("a relay's list of repos has yet to be read")
	case len(all.Missed) > 0 && !f.n.cluster.Recovered(s).Refilling: // That much is known.
		return nil, fmt.Errorf("%d hosts could not be listed", len(all.Missed))
	}
	for _, host := range all.Unlistable {
		if err := refill.Question(ctx, host); err != nil {
			return nil, err
		}
	}
	return all.Missed, nil
}

func (f *refills) reachOf(ctx context.Context, names []string) (map[string]hosts.Reach, error) {
	parts, err := f.reaches.CallEach(ctx, cluster.ByShard(f.n.cluster, names, func(name string) string { return name }))
	all := map[string]hosts.Reach{}
	for _, part := range parts {
		maps.Copy(all, part)
	}
	return all, err
}
