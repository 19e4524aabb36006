package engine

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// AllVersions makes DropApp take every version.
const AllVersions = apps.AllVersions

// appCalls drop and promote the versions of Go apps.
type appCalls struct {
	drop    *rpc.Method[dropAppRequest, none]
	promote *rpc.Method[query.AppRef, none]
}

type dropAppRequest struct {
	App  query.AppRef
	UpTo uint32 // a version with a higher ID was added after the order
}

func (n *Node) registerAppCalls() appCalls {
	return appCalls{
		drop: onLeader(n, "app.drop", func(ctx context.Context, l *shard.Leader, r dropAppRequest) error {
			return l.Apps().Drop(ctx, r.App.Name, r.App.Version, r.UpTo)
		}),
		promote: onLeader(n, "app.promote", func(ctx context.Context, l *shard.Leader, r query.AppRef) error {
			return l.Apps().Promote(ctx, r.Name, r.Version)
		}),
	}
}

// appsAt names the versions that the program builds at a cluster version.
func (cfg *Config) appsAt(clusterVersion int) (names []string) {
	for _, a := range app.At(cfg.Apps, clusterVersion) {
		names = append(names, fmt.Sprintf("%s@%d", a.Name, a.Version))
	}
	return names
}

// promoteApps tells the shards when a version is complete in all of them. It runs on one node.
func (n *Node) promoteApps(ctx context.Context) {
	for len(n.cfg.Apps) > 0 && syncx.Sleep(ctx, time.Second) {
		versions, err := n.Apps(ctx)
		for _, v := range versions {
			if err == nil && v.AwaitsPromotion() {
				_, err = n.calls.promote.CallAll(ctx, query.AppRef{Name: v.Name, Version: v.Version})
			}
		}
	}
}

// retireApps has the shards that this node leads drop each Previous version that no member reads any more.
func (n *Node) retireApps() {
	for len(app.WithPrevious(n.cfg.Apps)) > len(n.cfg.Apps) && syncx.Sleep(n.ctx, time.Second) {
		members := sync.OnceValues(func() (cluster.Status, error) { return n.cluster.Status(n.ctx) })
		lacked := func(name string, version int) bool {
			status, err := members()
			return err != nil || slices.ContainsFunc(status.Nodes, func(m cluster.NodeStatus) bool { return mayLack(m, name, version) })
		}
		n.leaders.Range(func(_, l any) bool {
			if l := l.(*shard.Leader); l.Present() == nil {
				_ = l.Apps().Retire(lacked) // It fails only when the lead has ended.
			}
			return true
		})
	}
}

// mayLack reports whether a member has only earlier versions of an app, or is silent and may return with such.
func mayLack(m cluster.NodeStatus, name string, version int) bool {
	if m.Health == nil {
		return m.State != "dead"
	}
	own := versionsOf(m, name)
	return len(own) > 0 && slices.Max(own) < version
}

// versionsOf returns those of an app that a member which answers has, without Previous ones.
func versionsOf(m cluster.NodeStatus, name string) (own []int) {
	if m.Health == nil {
		return nil
	}
	for _, a := range m.Apps {
		if text, ok := strings.CutPrefix(a, name+"@"); ok {
			v, _ := strconv.Atoi(text)
			own = append(own, v)
		}
	}
	return own
}

// DropApp removes one version of a Go app, or all, with its state. No node that is up may
// still have that, or it would be added again.
func (n *Node) DropApp(ctx context.Context, name string, version int) error {
	for _, a := range app.At(n.cfg.Apps, n.cluster.ActiveVersion()) {
		if a.Name == name && (version == AllVersions || version == a.Version) {
			return fmt.Errorf("%w: version %d of app %s is part of this program; remove it there first", ErrInvalid, a.Version, name)
		}
	}
	status, err := n.cluster.Status(ctx)
	if err != nil {
		return err
	}
	for _, m := range status.Nodes {
		for _, own := range versionsOf(m, name) {
			if m.Name != status.Node && (version == AllVersions || version == own) {
				return fmt.Errorf("%w: version %d of app %s is part of the program of node %s; remove it there first", ErrInvalid, own, name, m.Name)
			}
		}
	}
	if n.Recovering() { // Its shards give no header, and may be waiting for this very drop.
		_, err := n.calls.drop.CallAll(ctx, dropAppRequest{query.AppRef{Name: name, Version: version}, math.MaxUint32})
		return err
	}
	return n.outlast(ctx, func(headers []store.Header) error {
		reqs := map[int]dropAppRequest{}
		for s, h := range headers {
			reqs[s] = dropAppRequest{query.AppRef{Name: name, Version: version}, h.LastApp}
		}
		_, err := n.calls.drop.CallEach(n.ctx, reqs)
		return err
	})
}

// checkVersions refuses a version whose rows in a shard were made under another ActiveOnly.
func (n *Node) checkVersions(s int) error {
	rows, _ := n.local(s).Apps() // Its leader deals with a shard that cannot be read.
	for _, c := range app.WithPrevious(n.cfg.Apps) {
		for _, row := range rows {
			if !row.Consumer && row.Name == c.Name && row.Version == c.Version && row.ActiveOnly != c.ActiveOnly {
				return fmt.Errorf("version %d of app %s was built with ActiveOnly set to %t: raise its Version to change that", c.Version, c.Name, row.ActiveOnly)
			}
		}
	}
	return nil
}

// missingApps says why a shard that this node leads stands still, or returns nil.
func (n *Node) missingApps() (err error) {
	n.leaders.Range(func(_, l any) bool {
		if missing := l.(*shard.Leader).Apps().Missing(); missing != nil {
			err = fmt.Errorf("shards stand still because this program lacks %s: run one that has it, or use \"apps drop\"", strings.Join(missing, " and "))
		}
		return err == nil
	})
	return err
}
