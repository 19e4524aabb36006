package query

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
)

// troubles names the conditions that can be listed, as [Counts] does.
var troubles = map[string]store.Tally{"behind": store.Behind, "parked": store.Parked, "failing": store.Failing}

// RepoPage is some of the repos in one condition, in order of DID.
type RepoPage struct {
	Repos []RepoInfo `json:"repos"`
	// Cursor is absent after the last page.
	Cursor string `json:"cursor,omitempty"`
	// Incomplete is set while data of format 1 is being indexed.
	Incomplete bool `json:"incomplete,omitempty"`
}

type troubleReads struct {
	troubled         *rpc.Method[troubledRequest, troubledPage]
	describeTroubled *rpc.Method[describeRequest, []RepoInfo]
	repairing        *rpc.Method[string, bool]
	toRepair         *rpc.Method[string, int]
}

type troubledRequest struct {
	Tally store.Tally
	After string
	Limit int
}

type troubledPage struct {
	DIDs    []string
	Indexed bool
}

type describeRequest struct {
	Tally store.Tally
	DIDs  []string
}

func (q *Service) registerTroubleReads() troubleReads {
	return troubleReads{
		troubled:         OnReplica(q.views, "troubled", readTroubled),
		describeTroubled: OnReplica(q.views, "troubled.describe", describeTroubled),
		repairing: OnReplica(q.views, "host.repairing", func(v store.View, host string) (bool, error) {
			dids, err := v.Wanted(store.Queue{Host: host, Class: actor.Repair}, "", 1)
			return len(dids) > 0, err
		}),
		toRepair: OnReplica(q.views, "host.repairs", func(v store.View, host string) (int, error) {
			dids, err := v.Wanted(store.Queue{Host: host, Class: actor.Repair}, "", countedRepairs)
			return len(dids), err
		}),
	}
}

func readTroubled(v store.View, r troubledRequest) (page troubledPage, err error) {
	header, err := v.Header()
	if page.Indexed = header.TroubledIndexed || header.Repos.Troubled() == 0; err == nil && header.Repos[r.Tally] > 0 {
		page.DIDs, err = v.Troubled(r.Tally, r.After, r.Limit)
	}
	return page, err
}

// describeTroubled gives the zero RepoInfo for a repo that has left the condition.
func describeTroubled(v store.View, r describeRequest) ([]RepoInfo, error) {
	return mapErr(r.DIDs, func(did string) (RepoInfo, error) {
		if s, err := v.State(did); err != nil || !r.Tally.Holds(&s) {
			return RepoInfo{}, err
		}
		return readRepo(v, did)
	})
}

// Troubled lists the repos that are "behind", "parked" or "failing", after a cursor.
// It reads the states of one page, whatever the size of the mirror.
func (q *Service) Troubled(ctx context.Context, condition, cursor string, limit int) (page RepoPage, err error) {
	tally, ok := troubles[condition]
	if !ok {
		return page, fmt.Errorf("%w state %.40q: list those that are behind, parked or failing", ErrInvalid, condition)
	} else if cursor != "" && !strings.HasPrefix(cursor, "did:") {
		return page, fmt.Errorf("%w cursor", ErrInvalid)
	}
	shards, err := q.calls.troubled.CallAll(ctx, troubledRequest{tally, cursor, limit + 1})
	if err != nil {
		return page, err
	}
	var runs [][]string
	for _, s := range shards {
		runs, page.Incomplete = append(runs, s.DIDs), page.Incomplete || !s.Indexed
	}
	dids := mergeFirst(runs, limit+1, strings.Compare)
	if len(dids) > limit {
		dids, page.Cursor = dids[:limit], dids[limit-1]
	}
	repos, err := gather(ctx, q, q.calls.describeTroubled.CallEach, dids, same, func(part []string) describeRequest { return describeRequest{tally, part} })
	page.Repos = slices.DeleteFunc(repos, func(r RepoInfo) bool { return r.DID == "" })
	return page, err
}

// Repairing reports whether any repo waits for its turn to be fetched again from a host, as after ResyncHost.
func (q *Service) Repairing(ctx context.Context, host string) (bool, error) {
	shards, err := q.calls.repairing.CallAll(ctx, host)
	return slices.Contains(shards, true), err
}

// countedRepairs bounds what each shard reads of a host's queue.
const countedRepairs = 2000

// RepairQueue is how many of a host's repos wait to be fetched again.
type RepairQueue struct {
	Repos int `json:"repos"`
	// More is set if there were too many to count.
	More bool `json:"more,omitempty"`
}

// ToRepair counts what Repairing finds.
func (q *Service) ToRepair(ctx context.Context, host string) (queue RepairQueue, err error) {
	shards, err := q.calls.toRepair.CallAll(ctx, host)
	for _, repos := range shards {
		queue = RepairQueue{queue.Repos + repos, queue.More || repos == countedRepairs}
	}
	return queue, err
}
