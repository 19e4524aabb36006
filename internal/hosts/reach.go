package hosts

import (
	"context"
	"maps"

	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

// Describe reports on some hosts, by Name. It costs nothing for the others.
func (s *Service) Describe(ctx context.Context, names []string) (map[string]HostStatus, error) {
	byShard, all := map[int][]string{}, map[string]HostStatus{}
	for _, name := range names {
		shard := s.cluster.ShardOf(name)
		byShard[shard] = append(byShard[shard], name)
	}
	parts, err := s.describe.CallEach(ctx, byShard)
	for _, part := range parts {
		maps.Copy(all, part)
	}
	return all, err
}

func (o *owner) describe(_ context.Context, names []string) (map[string]HostStatus, error) {
	all := make(map[string]HostStatus, len(names))
	for _, name := range names {
		o.mu.Lock()
		h := o.known[name]
		o.mu.Unlock()
		var listing *sweep.Status
		if h != nil {
			listing = new(h.Status())
		}
		all[name] = describe(name, o.desk.Standing(name), listing)
	}
	return all, nil
}
