package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
)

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
	// Inexact counts the shards that build it again, since it was given a change from a damaged copy.
	Inexact int `json:"inexact,omitempty"`

	complete, building int // shards
}

// Apps lists the versions of the Go apps that the cluster feeds, oldest first.
func (q *Service) Apps(ctx context.Context) ([]AppVersion, error) {
	versions, err := q.appVersions(ctx)
	for i := range versions {
		if v := &versions[i]; v.Loading && v.WaitingFor == "" {
			v.WaitingFor = q.lowDisks(ctx)
		}
	}
	return versions, err
}

func (q *Service) appVersions(ctx context.Context) ([]AppVersion, error) {
	shards, err := q.calls.apps.CallAll(ctx, none{})
	return versionsIn(shards), err
}

func versionsIn(shards [][]appStatus) []AppVersion {
	all := map[AppRef]AppVersion{}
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
			if v.WaitingFor == "" || a.Failures > 0 { // A failure outlasts any other wait.
				v.WaitingFor = cmp.Or(a.Problem, v.WaitingFor)
			}
			v.Progress += min(float64(a.Scanned)/float64(max(s.Repos, 1)), 0.99)
		}
		if a.Mending || a.Inexact > 0 {
			v.Inexact++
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
	return versions
}

// AwaitsPromotion reports whether the version is complete in all shards, and some have yet to be told.
func (v AppVersion) AwaitsPromotion() bool { return !v.Loading && v.building > 0 }

// AppsIn returns one shard's rows of the Go apps.
func (q *Service) AppsIn(ctx context.Context, shard int) (rows []store.App, _ error) {
	all, err := q.calls.apps.Call(ctx, shard, none{})
	for _, s := range all {
		rows = append(rows, s.App)
	}
	return rows, err
}
