package backup

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
)

// mostAdditions is how many small uploads of a shard's orders the schedule leaves apart.
const mostAdditions = 32

// uploaded is how far the archive has a shard's orders.
type uploaded struct {
	lead *replica.Lead
	to   string
	// count is as in [Leaders.OrdersSince], and additions as in [archive.Kept].
	count, additions int
	// read is when the archive was last found to have them all.
	read time.Time
}

// saveOrders returns once the archive has every order of a shard. With tidy, it takes the time for upkeep.
func (s *Source) saveOrders(ctx context.Context, lead *replica.Lead, shard int, to string, last *uploaded, tidy bool) error {
	news, count, err := s.leaders.OrdersSince(ctx, shard, last.count)
	if err != nil {
		return err
	}
	adds := last.lead == lead && last.to == to && last.count+len(news) == count
	if adds = adds && (!tidy || last.additions <= mostAdditions && time.Since(last.read) < relistEvery); adds && len(news) == 0 {
		return stillLeads(lead)
	}
	a, err := s.archive(ctx, to)
	if err != nil {
		return err
	} else if err := a.Claim(ctx, s.asWriter()); err != nil {
		return err
	}
	next := uploaded{lead, to, count, last.additions + 1, last.read}
	if adds {
		err = a.AddOrders(ctx, s.cluster.ID(), shard, uploadedBy(shard, news))
	} else {
		err = s.exchangeOrders(ctx, a, shard, &next)
	}
	if err != nil {
		return err
	} else if err := a.Claim(ctx, s.asWriter()); err != nil { // A successor may have read the folder before the upload.
		return err
	}
	*last = next
	return stillLeads(lead)
}

// stillLeads shows that the leader's counts were of this lead.
func stillLeads(lead *replica.Lead) error {
	if lead.Context().Err() != nil {
		return replica.ErrNotLeader
	}
	return nil
}

// uploadedBy leaves the shared orders to the first shard.
func uploadedBy(shard int, list []orders.Order) []orders.Order {
	return slices.DeleteFunc(list, func(o orders.Order) bool { return shard != 0 && o.Key().Topic.Shared() })
}

// exchangeOrders gives the shard and the archive each what only the other has.
func (s *Source) exchangeOrders(ctx context.Context, a *archive.Archive, shard int, next *uploaded) error {
	kept, err := a.KeptOrders(ctx, s.cluster.ID(), shard)
	if err != nil {
		return err
	} else if err := s.mergeKept(ctx, next.lead, shard, kept); err != nil {
		return err
	} else if _, next.count, err = s.leaders.OrdersSince(ctx, shard, math.MaxInt); err != nil {
		return err
	}
	var set orders.Set
	if err := s.readCurrent(ctx, next.lead, shard, func(v store.View) (err error) { set, err = v.Orders(orders.Erasure); return err }); err != nil {
		return err
	}
	own, all := kept[0], uploadedBy(shard, set.Sorted())
	if next.read, next.additions = (time.Time{}), 0; own.Whole { // Otherwise the listing may have been short, so the next round looks again.
		next.read = time.Now()
	}
	if !own.Whole || own.Additions >= mostAdditions {
		return a.ReplaceOrders(ctx, s.cluster.ID(), shard, all, own)
	}
	next.additions = own.Additions + 1
	return a.AddOrders(ctx, s.cluster.ID(), shard, own.Orders.News(all))
}

func (s *Source) mergeKept(ctx context.Context, lead *replica.Lead, shard int, kept []archive.Kept) error {
	var lost []orders.Order
	err := s.readCurrent(ctx, lead, shard, func(v store.View) error {
		all := orders.Set{}
		for _, k := range kept {
			if all.Add(k.Orders.Sorted()); k.List == nil {
				continue
			} else if known, err := v.HasUploaded(k.List.Mark); err != nil {
				return err
			} else if !known { // Otherwise what the shard lacks of it was lifted, before that left a row.
				all.Add(k.List.Lines())
			}
		}
		own, err := v.Orders(orders.Erasure)
		lost = own.News(all.Sorted())
		return err
	})
	if err != nil || len(lost) == 0 {
		return err
	}
	s.log.Warn("a shard lacks orders that are kept beside the backups, and carries them out", "shard", shard, "entries", len(lost))
	return s.leaders.MergeOrders(ctx, shard, lost)
}
