package settings

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// history is a shard's lists of collections. It has had none until its first leader has written.
type history struct {
	Now collections.Filter
	Had []collections.Filter
}

func historyOf(v store.View) (history, error) {
	h, err := v.Header()
	if err != nil || h.Format == 0 {
		return history{}, err
	}
	had, err := v.Filters(&h)
	return history{h.Collections, had}, err
}

// Collections returns those that the mirror keeps, or did a moment ago. If the first shard does not answer, this node's word stands in.
func (s *Service) Collections(ctx context.Context) collections.Filter {
	kept, err := s.askCollections(ctx)
	query.NoteKept(ctx, kept, err == nil)
	return kept
}

func (s *Service) askCollections(ctx context.Context) (collections.Filter, error) {
	if s.keepsAll() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	h, err := s.history.Call(ctx, 0, none{})
	if err == nil && len(h.Had) > 0 {
		return h.Now, nil
	}
	return s.localCollections(), err
}

// keepsAll asks only the first shard that is ready here, since an app may want to know at each request. Orders reach the first shard first.
func (s *Service) keepsAll() bool {
	for shard := range s.cfg.Cluster.Shards() {
		if s.cfg.Cluster.HasReady(shard) {
			h, err := s.local(shard).Header()
			return err == nil && h.Format != 0 && len(h.Collections) == 0
		}
	}
	local, stored := s.storedCollections()
	return stored && len(local) == 0
}

// localCollections returns those of the latest order that this node's shards have, or else its setting.
func (s *Service) localCollections() collections.Filter {
	if kept, stored := s.storedCollections(); stored {
		return kept
	}
	return s.cfg.Collections
}

func (s *Service) storedCollections() (kept collections.Filter, stored bool) {
	var order uint64
	for shard := range s.cfg.Cluster.Shards() {
		if h, err := s.local(shard).Header(); err == nil && h.Format != 0 && (!stored || h.FilterChange.Order > order) {
			kept, order, stored = h.Collections, h.FilterChange.Order, true
		}
	}
	return kept, stored
}

// localFilters returns every list of collections that this node's shards have had.
func (s *Service) localFilters() (all []collections.Filter) {
	for shard := range s.cfg.Cluster.Shards() {
		h, _ := historyOf(s.local(shard)) // A row that cannot be read says nothing.
		all = append(all, slices.DeleteFunc(h.Had, func(f collections.Filter) bool { return hasFilter(all, f) })...)
	}
	return all
}

func hasFilter(all []collections.Filter, filter collections.Filter) bool {
	return slices.ContainsFunc(all, func(f collections.Filter) bool { return slices.Equal(f, filter) })
}

// checkCollections refuses a setting that the mirror has never had, since whoever gave it expects a change.
// An earlier one will do, so that a node can restart unattended. A start that is refused already does not wait to be sure.
func (s *Service) checkCollections(ctx context.Context, refused bool) error {
	for setting := s.cfg.Collections; s.cfg.NamesCollections; {
		had, all := s.askFilters(ctx, setting)
		if len(had) == 0 || hasFilter(had, setting) {
			return nil
		} else if all || refused {
			return otherCollections(had[0], setting)
		}
		s.cfg.Logger.Warn("waiting for the other nodes to say whether the mirror has had this list of collections; its first list needs no wait",
			"setting", filterName(setting), "first", filterName(had[0]))
		if !syncx.Sleep(ctx, time.Second) {
			return ctx.Err()
		} else if err := s.cfg.Cluster.Err(); err != nil {
			return err
		}
	}
	return nil
}

// askFilters collects the lists that the mirror has had, until it finds the one sought, and reports whether they are all.
// Any node may have missed an order, but not the first shard.
func (s *Service) askFilters(ctx context.Context, sought collections.Filter) (had []collections.Filter, all bool) {
	if had = s.localFilters(); hasFilter(had, sought) || s.cfg.Cluster.Size() == 1 {
		return had, true
	}
	peers, _ := s.askNodes(ctx)
	if had = append(had, peers.Filters...); len(had) == 0 || hasFilter(had, sought) {
		return had, false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	first, err := s.history.Call(ctx, 0, none{})
	return append(had, first.Had...), err == nil
}

func filterName(f collections.Filter) string { return cmp.Or(strings.Join(f, ","), "*") }

func otherCollections(first, setting collections.Filter) error {
	return fmt.Errorf(`this mirror was created for the collections %q, not %q: start it with that setting or with none, and change them with "collections set" (in Go: SetCollections)`,
		filterName(first), filterName(setting))
}
