package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/orders"
)

const (
	clustersDir = "clusters/"
	// listedDir is apart from the claims, since any node may write one of those, and it may arrive at any time.
	listedDir = "listed/"
)

// Cluster is one that writes to an archive.
type Cluster struct {
	ID           string        `json:"id"`
	Origin       string        `json:"origin"`
	Shards       int           `json:"shards"`
	RestoredFrom string        `json:"restoredFrom,omitempty"`
	Rewound      time.Duration `json:"rewound,omitempty"` // orders a mirror's clusters
	// HeartbeatEvery is zero unless it keeps a schedule.
	HeartbeatEvery time.Duration `json:"heartbeatEvery,omitempty"`
	// Since is when it first wrote.
	Since time.Time `json:"since"`
}

func (c *Cluster) key() string {
	return fmt.Sprintf("%s%019d-%s-%s%s", clustersDir, c.Rewound, c.Origin, c.ID, jsonSuffix)
}

func listedKey(clusterKey string) string { return listedDir + clusterKey[len(clustersDir):] }

// namesAny reports whether a key has one of some clusters as its own or as its origin.
func namesAny(keys []string, clusters ...string) bool {
	return slices.ContainsFunc(keys, func(key string) bool {
		named := strings.Split(strings.TrimSuffix(key, jsonSuffix), "-")
		return slices.ContainsFunc(clusters, func(id string) bool { return id != "" && slices.Contains(named, id) })
	})
}

// NoteListed records that the archive has had all of a cluster's exclusions as of a time. It returns when the cluster claimed it.
func (a *Archive) NoteListed(ctx context.Context, c Cluster, at time.Time) (since time.Time, _ error) {
	c.Since = at
	err := a.getJSON(ctx, c.key(), &c)
	if errors.Is(err, ErrDamaged) {
		err = a.putJSON(ctx, c.key(), c)
	}
	if err != nil {
		return time.Time{}, err
	}
	return c.Since, a.putJSON(ctx, listedKey(c.key()), at.UTC())
}

func listsDir(cluster string) string { return "exclusions/" + cluster + "/" }

func listDir(cluster string, shard int) string {
	return fmt.Sprintf("%s%04d/", listsDir(cluster), shard)
}

// ShardList is one shard's list, as formats 4 and 5 wrote it. The one with the highest name counts.
type ShardList struct {
	orders.List
	Hosts []string `json:"blockedHosts,omitempty"`
	// Mark went through the shard's log after the list was read. A shard that has it has lost none of these orders.
	Mark string `json:"mark,omitempty"`
}

// Lines returns its exclusions, which are from before every order that has a place.
func (l ShardList) Lines() []orders.Order {
	l.BlockedHosts = l.Hosts
	return l.List.Lines(orders.Earliest)
}

// Listed is a mirror's latest list.
type Listed struct {
	Orders []orders.Order
	// At is a time at which it was complete, or zero if the archive never had it all.
	At time.Time
	// Unplaced is set if some of it is from before orders had places, and so names no tracks.
	Unplaced bool
}

// Exclusions returns that of the mirror to which some clusters belong.
func (a *Archive) Exclusions(ctx context.Context, clusters ...string) (all Listed, _ error) {
	keys, err := bucket.Keys(ctx, a, clustersDir)
	if !namesAny(keys, clusters...) {
		return all, err
	}
	// A cluster that died before it had listed every shard adds to its predecessor's list.
	for i := len(keys) - 1; i >= 0 && all.At.IsZero(); i-- {
		var c Cluster
		var listedAt time.Time
		if err := a.getJSON(ctx, keys[i], &c); err != nil {
			return all, err
		} else if err := a.getJSON(ctx, listedKey(keys[i]), &listedAt); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return all, err
		}
		shards, err := a.addLists(ctx, &all, c)
		if err != nil || !listedAt.IsZero() && shards < c.Shards {
			return all, err
		}
		all.At = listedAt
	}
	return all, nil
}
