package query

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// usualLabelBytes is more than most labels take.
const usualLabelBytes = 1 << 10

type labelReads struct {
	findLabels   sizedMethod[labels.Query, labels.Page]
	labelChanges sizedMethod[labelChangesRequest, []labels.Change]
	labelPlaces  *rpc.Method[[]string, []labels.Place]
}

type labelChangesRequest struct {
	After uint64
	Limit int
	Era   uint32 `cbor:",omitempty"`
}

func (q *Service) registerLabelReads() labelReads {
	return labelReads{
		findLabels: registerSized(q, "labels.find", costly, func(labels.Query) int { return 4 * usualLabelBytes },
			func(v store.View, r labels.Query, room *room) (labels.Page, error) {
				if err := q.LostLabels(v, r.Labelers); err != nil && q.lost(int(v.Shard)) != nil {
					return labels.Page{}, err
				}
				return labels.Find(v, r, room.use)
			}),
		labelChanges: registerSized(q, "labels.changes", costly, func(r labelChangesRequest) int { return r.Limit * usualLabelBytes },
			func(v store.View, r labelChangesRequest, room *room) ([]labels.Change, error) {
				return labels.Changes(v, labels.Cursor{Position: r.After, Era: r.Era}, r.Limit, room.use)
			}),
		labelPlaces: OnReplica(q.views, "labels.places", func(v store.View, labelers []string) ([]labels.Place, error) {
			return mapErr(labelers, func(did string) (labels.Place, error) { return labels.PlaceOf(v, did) })
		}),
	}
}

// LostLabels fails until a recovered shard has caught up with some labelers.
func (q *Service) LostLabels(v store.View, labelers []string) error {
	if r := q.cluster.Recovered(int(v.Shard)); r.Short() {
		return labels.CheckHeardAfter(v, labelers, time.UnixMicro(r.Date), q.cluster.ActiveVersion() >= version.Seventh)
	}
	return nil
}

// LostAt returns the date of the latest recovery that a shard has yet to make up for, if any.
func (q *Service) LostAt() (date time.Time) {
	for s := range q.allShards {
		if r := q.cluster.Recovered(s); r.Short() && time.UnixMicro(r.Date).After(date) {
			date = time.UnixMicro(r.Date)
		}
	}
	return date
}

// Labelers returns those that this node's reads heed.
func (q *Service) Labelers() []string { return q.cfg.Labelers }

// FindLabels returns a page of the labels that hold now, from some of the node's labelers or with none named from all.
// It can be short or empty. The query's Starts may be in any order.
func (q *Service) FindLabels(ctx context.Context, query labels.Query) (page labels.Page, _ error) {
	for _, did := range query.Labelers {
		if !slices.Contains(q.cfg.Labelers, did) {
			return page, fmt.Errorf("%w source: the mirror does not follow the labeler %.80q", ErrInvalid, did)
		}
	}
	if query.Labelers = slices.Compact(slices.Sorted(slices.Values(query.Labelers))); len(query.Labelers) == 0 {
		query.Labelers = q.cfg.Labelers
	}
	starts := map[int][]string{}
	for _, start := range slices.Compact(slices.Sorted(slices.Values(query.Starts))) {
		shards := q.allShards
		if did, one := labels.AccountOf(start); one {
			shards = oneShard(q.cluster.ShardOf(did))
		}
		for s := range shards {
			starts[s] = append(starts[s], start)
		}
	}
	reqs, limit := map[int]labels.Query{}, query.Limit
	query.Now, query.Limit = q.cfg.Date(), min(limit, 2*limit/max(len(starts), 1)+4)
	for s, own := range starts {
		query.Starts = own
		reqs[s] = query
	}
	q.noteLosses(ctx, maps.Keys(reqs)) // A loss may end during the read, or be accepted.
	pages, err := q.calls.findLabels.CallEach(ctx, reqs)
	q.noteLosses(ctx, maps.Keys(reqs))
	for _, p := range pages {
		if p.Unverified {
			notesOf(ctx).note(gapLabels)
		}
		if page.Labels = append(page.Labels, p.Labels...); p.End != "" && (page.End == "" || p.End < page.End) {
			page.End = p.End
		}
	}
	page.Labels = slices.DeleteFunc(page.Labels, func(l labels.Label) bool { return page.End != "" && l.Key() > page.End })
	slices.SortFunc(page.Labels, func(a, b labels.Label) int { return strings.Compare(a.Key(), b.Key()) })
	if len(page.Labels) > limit {
		page = labels.Page{Labels: page.Labels[:limit], End: page.Labels[limit-1].Key()}
	}
	return page, err
}

// LabelChanges returns about limit labels that were stored after a position in each shard, and moves those positions on.
// They are of any labeler, so that a cursor means the same on every node.
func (q *Service) LabelChanges(ctx context.Context, positions []labels.Cursor, limit int) (found []labels.Label, more bool, _ error) {
	reqs, share := map[int]labelChangesRequest{}, max(limit/len(positions), 1)
	for s, after := range positions {
		reqs[s] = labelChangesRequest{after.Position, share, after.Era}
	}
	shards, err := q.calls.labelChanges.CallEach(ctx, reqs)
	for s := range positions {
		more = more || len(shards[s]) == share
		for _, c := range shards[s] {
			if positions[s] = (labels.Cursor{Position: c.Position, Era: c.Era}); c.Label != nil {
				found = append(found, *c.Label)
			}
		}
	}
	return found, more, err
}

// LabelerStatus says how fresh a labeler's labels are.
type LabelerStatus struct {
	DID string `json:"did"`
	// Loaded is set once its history has been read. BehindSeconds is then how long ago every shard last had all its labels.
	Loaded        bool  `json:"loaded"`
	BehindSeconds int64 `json:"behind_s"`
	// Unverified is set if it has sent labels that a key which is no longer known may have signed.
	Unverified bool `json:"unverified,omitempty"`
}

// LabelerStatuses describes the node's labelers.
func (q *Service) LabelerStatuses(ctx context.Context) (all []LabelerStatus, _ error) {
	if len(q.cfg.Labelers) == 0 {
		return nil, nil
	}
	shards, err := q.calls.labelPlaces.CallAll(ctx, q.cfg.Labelers)
	if err != nil {
		return nil, err
	}
	for i, did := range q.cfg.Labelers {
		heard, unverified := shards[0][i].HeardAt, false
		for _, places := range shards {
			heard, unverified = min(heard, places[i].HeardAt), unverified || places[i].Unverified != 0
		}
		if all = append(all, LabelerStatus{DID: did, Unverified: unverified}); heard != 0 {
			all[i].Loaded, all[i].BehindSeconds = true, max(q.cfg.Date().Unix()-heard, 0)
		}
	}
	return all, nil
}
