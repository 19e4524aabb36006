package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// AllVersions makes DropApp take every version.
const AllVersions = shard.AllVersions

// AppVersion describes a version of a Go app over all shards.
type AppVersion struct {
	Name    string `json:"name"`
	Version int    `json:"version,omitempty"`
	// Loading is set until it has been given all that preceded it.
	Loading bool `json:"loading"`
	// Live is set on the newest version that is complete. Only its failures hold a repo back.
	Live bool `json:"live"`
	// Progress is the share of the build that is done, from 0 to 1.
	Progress float64 `json:"progress"`
	// WaitingFor says what keeps it from being complete, if anything but time does.
	WaitingFor string `json:"waiting_for,omitempty"`

	complete, building int // shards
}

// Apps lists the versions of the Go apps that the cluster feeds, oldest first.
func (n *Node) Apps(ctx context.Context) ([]AppVersion, error) {
	shards, err := n.calls.apps.CallAll(ctx, none{})
	all := map[appRef]AppVersion{}
	for _, s := range slices.Concat(shards...) {
		a := s.App
		if a.Consumer || a.Dropping {
			continue
		}
		v := all[refOf(a)]
		v.Name, v.Version = a.Name, a.Version
		if a.Complete {
			v.complete++
			v.Progress++
		} else {
			v.WaitingFor = cmp.Or(v.WaitingFor, a.Problem)
			v.Progress += min(float64(a.Scanned)/float64(max(s.Repos, 1)), 0.99)
		}
		if a.Building {
			v.building++
		}
		all[refOf(a)] = v
	}
	versions := slices.SortedFunc(maps.Values(all), func(a, b AppVersion) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.Version-b.Version)
	})
	live := map[string]bool{}
	for i := range slices.Backward(versions) {
		v := &versions[i]
		v.Loading, v.Progress = v.complete < len(shards), v.Progress/float64(len(shards))
		v.Live = !v.Loading && v.building == 0 && !live[v.Name]
		live[v.Name] = live[v.Name] || v.Live
	}
	return versions, err
}

// promoteApps tells the shards when a version is complete in all of them. It runs on one node.
func (n *Node) promoteApps(ctx context.Context) {
	for len(n.cfg.Apps) > 0 && syncx.Sleep(ctx, time.Second) {
		versions, err := n.Apps(ctx)
		for _, v := range versions {
			if err == nil && !v.Loading && v.building > 0 {
				_, err = n.calls.promote.CallAll(ctx, appRef{Name: v.Name, Version: v.Version})
			}
		}
	}
}

// DropApp removes one version of a Go app, or all, with its state. This node must no
// longer have that, or it would be added again.
func (n *Node) DropApp(ctx context.Context, name string, version int) error {
	for _, a := range n.cfg.Apps {
		if a.Name == name && (version == AllVersions || version == a.Version) {
			return fmt.Errorf("%w: version %d of app %s is part of this program; remove it there first", ErrInvalid, a.Version, name)
		}
	}
	return n.outlast(ctx, func() error {
		_, err := n.calls.drop.CallAll(n.ctx, appRef{Name: name, Version: version})
		return err
	})
}

// missingApps says why a shard that this node leads stands still, or returns nil.
func (n *Node) missingApps() (err error) {
	n.leaders.Range(func(_, l any) bool {
		if missing := l.(*shard.Leader).MissingApps(); missing != nil {
			err = fmt.Errorf("shards stand still because this program lacks %s: run one that has it, or use \"apps drop\"", strings.Join(missing, " and "))
		}
		return err == nil
	})
	return err
}
