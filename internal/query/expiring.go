package query

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// sumsRequest asks for counters, or for expiring ones as they are at Now, in seconds since 1970.
type sumsRequest struct {
	Keys     [][]byte
	Expiring bool
	Now      int64
}

// shareSums is one shard's share of each.
type shareSums struct {
	Shares []int64
	Took   time.Duration
}

func (s shareSums) addTo(sums []int64) {
	for i, share := range s.Shares {
		sums[i] += share
	}
}

func usualSumsBytes(r sumsRequest) int { return 8*len(r.Keys) + entryBytes }

func readShareSums(v store.View, a store.App, r sumsRequest, room *room) (shareSums, error) {
	return readGroupSums(groupRead[sumsRequest]{group: &group{app: a.ID, views: []store.View{v}}, args: []sumsRequest{r}, room: room})
}

func readGroupSums(g groupRead[sumsRequest]) (sums shareSums, err error) {
	began, r := time.Now(), g.args[0]
	if err := g.room.use(8 * len(r.Keys)); err != nil {
		return sums, err
	}
	rows := layers.Read(g.views, g.app)
	if r.Expiring {
		sums.Shares = rows.ExpiringSums(r.Keys, time.Unix(r.Now, 0))
	} else {
		sums.Shares = rows.Sums(r.Keys)
	}
	sums.Took = time.Since(began)
	return sums, rows.Close()
}

// SumExpiring returns the value of each expiring counter: the sum of its additions that are yet to lapse.
func (r *Reader) SumExpiring(ctx context.Context, keys [][]byte) ([]int64, error) {
	ref, err := r.app(ctx)
	if err != nil {
		return nil, err
	}
	reqs, req := map[int]appRequest[sumsRequest]{}, sumsRequest{keys, true, r.q.cfg.Date().Unix()}
	for s := range r.q.cluster.Shards() {
		reqs[s] = appRequest[sumsRequest]{ref, req}
	}
	parts, err := r.q.rankings.sums.jointly(len(keys)).CallEach(ctx, reqs)
	if err != nil {
		return nil, err
	}
	sums := make([]int64, len(keys))
	for _, part := range parts {
		part.addTo(sums)
	}
	return sums, nil
}
