package query

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
)

// errLoadingIdentities has the call go to the leader, and then to each replica in turn.
var errLoadingIdentities = fmt.Errorf("the identities are still being read: %w", rpc.ErrRetry)

// Identity is the key and host that the mirror holds for a DID.
type Identity struct {
	DID  string `json:"did"`
	Key  string `json:"key"` // a multikey
	Host string `json:"host"`
}

func identityOf(did string, id store.Identity) Identity {
	if id.Key == "" {
		return Identity{}
	}
	return Identity{did, id.Key, id.Host}
}

// Identities returns what a replica's disk holds for each DID, or the zero
// Identity. It may be out of date by up to [MostStale].
func (q *Service) Identities(ctx context.Context, dids []string) ([]Identity, error) {
	ids := make([]Identity, len(dids))
	// What is in memory is answered on this goroutine. On a busy node, one for
	// each shard would wait far longer for a core than it needs it.
	picks := make([][]int, q.cluster.Shards())
	for i, did := range dids {
		s := q.cluster.ShardOf(did)
		if picks[s] == nil {
			picks[s] = make([]int, 0, 1+2*len(dids)/len(picks))
		}
		picks[s] = append(picks[s], i)
	}
	for s := range picks {
		if picks[s] != nil && q.cluster.HasReady(s) && q.views.keptUp(s) {
			q.views.renewEarly(ctx, s)
			q.cfg.Identities(s).GetEach(dids, picks[s], func(i int, id store.Identity) { ids[i] = identityOf(dids[i], id) })
		}
	}
	var missing []int
	for i := range ids {
		if ids[i].DID == "" {
			missing = append(missing, i)
		}
	}
	rest := make([]string, len(missing))
	for j, i := range missing {
		rest[j] = dids[i]
	}
	read, err := gather(ctx, q, q.calls.identities.CallEach, rest, same, same)
	if err != nil {
		return nil, err
	}
	for j, i := range missing {
		ids[i] = read[j]
	}
	return ids, nil
}

// readIdentities answers from memory on this goroutine, and starts one only for a shard that needs the store.
func (q *Service) readIdentities(ctx context.Context, shards []int, dids [][]string) ([][]Identity, []error) {
	ids, errs := make([][]Identity, len(shards)), make([]error, len(shards))
	var stale, staleAt []int
	for i, s := range shards {
		switch cache := q.cfg.Identities(s); {
		case cache.Loading() && (q.views.ledElsewhere(s) || !cache.Admits(len(dids[i]))):
			errs[i] = errLoadingIdentities
		case q.views.keptUp(s):
			q.views.renewEarly(ctx, s)
		default:
			stale, staleAt = append(stale, s), append(staleAt, i)
		}
	}
	if len(stale) > 0 {
		for j, err := range q.views.barrierAll(ctx, stale) {
			errs[staleAt[j]] = err
		}
	}
	var wg sync.WaitGroup
	for i, s := range shards {
		if errs[i] != nil {
			continue
		}
		if ids[i] = q.identitiesInMemory(s, dids[i]); slices.Contains(ids[i], Identity{}) {
			wg.Go(func() { errs[i] = q.readMissingIdentities(s, dids[i], ids[i]) })
		}
	}
	wg.Wait()
	return ids, errs
}

func (q *Service) identitiesInMemory(s int, dids []string) []Identity {
	ids, all := make([]Identity, len(dids)), make([]int, len(dids))
	for i := range all {
		all[i] = i
	}
	q.cfg.Identities(s).GetEach(dids, all, func(i int, id store.Identity) { ids[i] = identityOf(dids[i], id) })
	return ids
}

func (q *Service) readMissingIdentities(s int, dids []string, ids []Identity) error {
	cache := q.cfg.Identities(s)
	mark := cache.Mark()
	return q.scrub.Committed(s, func(v store.View) error {
		for i, did := range dids {
			if ids[i].DID == "" {
				id, err := cache.Read(v, mark, did)
				if err != nil {
					return err
				}
				ids[i] = identityOf(did, id)
			}
		}
		return nil
	})
}
