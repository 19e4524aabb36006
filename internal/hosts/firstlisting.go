package hosts

import (
	"context"
	"slices"
)

// Listing reports whether a list that adds repos to the mirror has yet to be read to its end.
func (s *Service) Listing(ctx context.Context) (bool, error) {
	if !s.cfg.Discover {
		isRead := func(relay string) bool { return s.Relay(relay).Signal.EndedAt != 0 }
		return s.cfg.Signal != "" && len(s.relays) > 0 && !slices.ContainsFunc(s.relays, isRead), nil
	}
	sum, err := s.Hosts(ctx, Query{Limit: 1})
	return sum.Listing > 0, err
}
