package engine

import (
	"context"
	"slices"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// MayHoldLostWrites reports whether a consumer may have been sent what a restore or a recovery has taken back.
// So may one that such a shard lacks.
func (n *Node) MayHoldLostWrites(ctx context.Context, name string) (bool, error) {
	headers, err := n.calls.header.CallAll(ctx, none{})
	if err != nil {
		return false, err
	}
	shards, err := n.calls.consumers.CallAll(ctx, none{})
	for shard, all := range shards {
		goesOn := slices.ContainsFunc(all, func(p changelog.Progress) bool { return p.Name == name && !p.Restored })
		if err == nil && headers[shard].Changes.LostAt != 0 && !goesOn {
			return true, nil
		}
	}
	return false, err
}
