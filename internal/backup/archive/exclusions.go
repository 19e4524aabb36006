package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"reflect"
	"slices"
	"strconv"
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

// List is what an operator has ruled out.
type List struct {
	Erased       []string `json:"erased,omitempty"`
	Untracked    []string `json:"untracked,omitempty"`
	Blocked      []string `json:"blocked,omitempty"`
	BlockedHosts []string `json:"blockedHosts,omitempty"`
	// Orders have objects of their own.
	Orders []orders.Order `json:"-"`
}

// Add appends another's entries.
func (l *List) Add(other List) {
	l.Erased, l.Untracked = append(l.Erased, other.Erased...), append(l.Untracked, other.Untracked...)
	l.Blocked, l.BlockedHosts = append(l.Blocked, other.Blocked...), append(l.BlockedHosts, other.BlockedHosts...)
	l.Orders = append(l.Orders, other.Orders...)
}

// Without returns the entries that another list lacks, whose own must be in order.
func (l List) Without(other List) List {
	without := func(names, others []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, found := slices.BinarySearch(others, name); return found })
	}
	return List{without(l.Erased, other.Erased), without(l.Untracked, other.Untracked), without(l.Blocked, other.Blocked), without(l.BlockedHosts, other.BlockedHosts), nil}
}

// Len counts the entries.
func (l List) Len() int {
	return len(l.Erased) + len(l.Untracked) + len(l.Blocked) + len(l.BlockedHosts)
}

func listsDir(cluster string) string { return "exclusions/" + cluster + "/" }

func listDir(cluster string, shard int) string {
	return fmt.Sprintf("%s%04d/", listsDir(cluster), shard)
}

// ShardList is one shard's list.
type ShardList struct {
	List
	// Mark went through the shard's log after the list was read. A shard that has it has lost none of these orders.
	Mark string `json:"mark,omitempty"`
}

// lastList returns the shard's list of the latest cluster that has one. One that is damaged counts as empty.
func (a *Archive) lastList(ctx context.Context, shard int, own []string) (last ShardList, err error) {
	var clusters []string
	if len(own) == 0 {
		clusters, err = bucket.Keys(ctx, a, clustersDir)
	}
	for i := len(clusters) - 2; i >= 0 && len(own) == 0 && err == nil; i-- {
		id := strings.TrimSuffix(clusters[i][strings.LastIndexByte(clusters[i], '-')+1:], jsonSuffix)
		own, err = bucket.Keys(ctx, a, listDir(id, shard))
	}
	if len(own) > 0 {
		if err = a.getJSON(ctx, slices.Max(own), &last); errors.Is(err, ErrDamaged) {
			return ShardList{Mark: "damaged"}, nil
		}
	}
	return last, err
}

// PutList replaces a shard's last list with the one that next returns, if that differs. next must confirm that this node leads the shard, in a Raft term.
//
// An upload that was given up may still arrive, so no list is written over another, and the highest name counts. A name is one above those that
// were there before the lead was confirmed. The term, and a count of the leader's tries, order the lists that get the same number.
func (a *Archive) PutList(ctx context.Context, cluster string, shard int, term, try uint64, next func(last ShardList) (ShardList, error)) error {
	dir := listDir(cluster, shard)
	old, err := bucket.Keys(ctx, a, dir)
	if err != nil {
		return err
	}
	var number uint64
	for _, key := range old {
		digits, _, _ := strings.Cut(path.Base(key), "-")
		n, _ := strconv.ParseUint(digits, 10, 64) // A stray object counts for nothing.
		number = max(number, n)
	}
	last, err := a.lastList(ctx, shard, old)
	if err != nil {
		return err
	}
	list, err := next(last)
	if err != nil || len(old) > 0 && reflect.DeepEqual(list, last) {
		return err
	} else if err := a.putJSON(ctx, fmt.Sprintf("%s%012d-%012d-%012d%s", dir, number+1, term, try, jsonSuffix), list); err != nil {
		return err
	}
	return a.Delete(ctx, old...)
}

// Exclusions returns the latest list of the mirror to which some clusters belong, and a time at which it was complete.
// That is zero if the archive never had the whole list.
func (a *Archive) Exclusions(ctx context.Context, clusters ...string) (all List, at time.Time, _ error) {
	keys, err := bucket.Keys(ctx, a, clustersDir)
	if !namesAny(keys, clusters...) {
		return all, at, err
	}
	// A cluster that died before it had listed every shard adds to its predecessor's list.
	for i := len(keys) - 1; i >= 0 && at.IsZero(); i-- {
		var c Cluster
		var listedAt time.Time
		if err := a.getJSON(ctx, keys[i], &c); err != nil {
			return all, at, err
		} else if err := a.getJSON(ctx, listedKey(keys[i]), &listedAt); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return all, at, err
		}
		shards, err := a.addLists(ctx, &all, c)
		if err != nil || !listedAt.IsZero() && shards < c.Shards {
			return all, at, err
		}
		at = listedAt
	}
	return all, at, nil
}
