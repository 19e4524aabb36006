package query

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A request that waits for the identities' load looks this often.
const loadPoll = 50 * time.Millisecond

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

func (q *Service) readIdentities(ctx context.Context, s int, dids []string) (ids []Identity, err error) {
	cache := q.cfg.Identities(s)
	for !cache.Admits(len(dids)) {
		if !syncx.Sleep(ctx, loadPoll) {
			return nil, context.Cause(ctx)
		}
	}
	if err := q.views.keepUp(ctx, s); err != nil {
		return nil, err
	}
	mark := cache.Mark()
	err = q.scrub.Committed(s, func(v store.View) (err error) {
		ids, err = mapErr(dids, func(did string) (Identity, error) {
			id, err := cache.Read(v, mark, did)
			return identityOf(did, id), err
		})
		return err
	})
	return ids, err
}
