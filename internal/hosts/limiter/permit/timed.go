package permit

import (
	"context"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
)

// From version.Seventh, messages carry what the estimate of a host's speed needs. Their earlier forms have no room for it.

// Load is what a node has open on one route of a host, and what has ended since its last Want.
type Load struct {
	_ struct{} `cbor:",toarray"`

	Open     [numLanes]int
	Finishes []budget.Finish
}

// TimedRequest is a Request with the Load of each Want.
type TimedRequest struct {
	_ struct{} `cbor:",toarray"`

	Request Request
	Loads   []Load
}

// TimedReply is a Reply with the Terms of each Grant.
type TimedReply struct {
	_ struct{} `cbor:",toarray"`

	Reply Reply
	Terms []budget.Terms
}

// ExchangeTimed is Exchange for a node that says what it has open.
func (d *Desk) ExchangeTimed(req TimedRequest) TimedReply {
	for i := range min(len(req.Loads), len(req.Request.Wants)) {
		req.Request.Wants[i].Load = req.Loads[i]
	}
	timed := TimedReply{Reply: d.exchange(req.Request, true)}
	for _, g := range timed.Reply.Grants {
		timed.Terms = append(timed.Terms, g.Terms)
	}
	return timed
}

// Timed makes a Send of one that delivers to ExchangeTimed.
func Timed(send func(context.Context, map[int]TimedRequest) (map[int]TimedReply, error)) Send {
	return func(ctx context.Context, reqs map[int]Request) (map[int]Reply, error) {
		timed := make(map[int]TimedRequest, len(reqs))
		for shard, req := range reqs {
			loads := make([]Load, len(req.Wants))
			for i := range loads {
				loads[i] = req.Wants[i].Load
			}
			timed[shard] = TimedRequest{Request: req, Loads: loads}
		}
		answers, err := send(ctx, timed)
		replies := make(map[int]Reply, len(answers))
		for shard, a := range answers {
			for i := range min(len(a.Terms), len(a.Reply.Grants)) {
				a.Reply.Grants[i].Terms = a.Terms[i]
			}
			replies[shard] = a.Reply
		}
		return replies, err
	}
}
