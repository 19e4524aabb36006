package settings

// A lifting from before orders had places has left no trace, and the shards have only a digest of the list that they took.
// So a node keeps its last list, to tell the new lines of a changed one from those that were carried out long ago.

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
)

const formerListFile = "taken-exclusions.json"

// formerList is one that a cluster has taken.
type formerList struct {
	Cluster string           `json:"cluster"`
	List    query.Exclusions `json:"list"`
}

// formerList returns an empty one if the file is missing, damaged, or another cluster's.
func (s *Service) formerList() query.Exclusions {
	var former formerList
	f, err := s.cfg.FS.Open(s.cfg.FS.PathJoin(s.cfg.Dir, formerListFile))
	if err != nil || errors.Join(json.NewDecoder(f).Decode(&former), f.Close()) != nil || former.Cluster != s.cfg.Cluster.ID() {
		return query.Exclusions{}
	}
	return former.List
}

// takeOwnList carries out the one that the node was started with.
func (s *Service) takeOwnList(ctx context.Context, why occasion) error {
	list := s.cfg.Exclusions
	if err := s.excludeOnce(ctx, list, why); err != nil {
		return err
	}
	if list = query.Exclusions(orders.List(list).OnlyExclusions()); digestOf(list, "") != digestOf(s.formerList(), "") && !s.cfg.Cluster.Replicas().Health().DiskFull {
		if err := replica.WriteJSON(s.cfg.FS, s.cfg.Dir, formerListFile, formerList{s.cfg.Cluster.ID(), list}); err != nil {
			s.cfg.Logger.Warn("the node cannot keep a copy of its list of exclusions", "err", err)
		}
	}
	return nil
}

// withoutFormerLines leaves out the lines that the cluster took with the node's last list, but for those that a known lifting refuses.
func (s *Service) withoutFormerLines(ctx context.Context, list query.Exclusions) (query.Exclusions, error) {
	former := s.formerList()
	if former.Len() == 0 {
		return list, nil
	}
	var err, formerErr error
	list.BlockedHosts, err = s.cfg.HostNames(list.BlockedHosts)
	former.BlockedHosts, formerErr = s.cfg.HostNames(former.BlockedHosts)
	lines, known := append(orders.List(former).Lines(orders.Earliest), former.Orders...), orders.Set{}
	if err = errors.Join(err, formerErr); err == nil && s.PlacesOrders() {
		known, err = s.Known(ctx, lines)
	}
	taken := orders.SetOf(lines)
	keep := func(status orders.Status, names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			key := orders.Order{Status: status, Name: name}.Key()
			return taken[key].Status != "" && !known[key].Status.Lifts()
		})
	}
	list.Erased, list.Untracked = keep(orders.Erased, list.Erased), keep(orders.Untracked, list.Untracked)
	list.Blocked, list.BlockedHosts = keep(orders.Blocked, list.Blocked), keep(orders.Blocked, list.BlockedHosts)
	list.Orders = slices.DeleteFunc(slices.Clone(list.Orders), func(o orders.Order) bool {
		return o.Status.Excludes() && o.Place != orders.Unplaced && o.Place <= taken[o.Key()].Place
	})
	return list, err
}
