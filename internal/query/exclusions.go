package query

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/store"
)

// Exclusions is what the operator has ruled out.
type Exclusions = orders.List

// ExclusionsPage is some of them. Cursor is absent after the last page.
type ExclusionsPage struct {
	Exclusions
	Cursor string `json:"cursor,omitempty"`
}

type exclusionsRequest struct {
	After store.Excluded
	Limit int
}

func readExclusions(v store.View, r exclusionsRequest) ([]store.Excluded, error) {
	return v.Exclusions(r.After, store.HiddenHost, r.Limit)
}

// Exclusions lists what the operator has ruled out, in order, after a cursor.
func (q *Service) Exclusions(ctx context.Context, cursor string, limit int) (page ExclusionsPage, err error) {
	var after store.Excluded
	if cursor != "" {
		if after = (store.Excluded{In: store.Exclusion(cursor[0] - '0'), Name: cursor[1:]}); after.In > store.HiddenHost {
			return page, fmt.Errorf("%w cursor", ErrInvalid)
		}
	}
	shards, err := q.calls.exclusions.CallAll(ctx, exclusionsRequest{after, limit + 1})
	if err != nil {
		return page, err
	}
	for s := 1; s < len(shards); s++ { // The first shard says which hosts are hidden, and the others follow it.
		shards[s] = slices.DeleteFunc(slices.Clone(shards[s]), func(e store.Excluded) bool { return e.In == store.HiddenHost })
	}
	entries := slices.Concat(shards...)
	slices.SortFunc(entries, func(a, b store.Excluded) int { return cmp.Or(cmp.Compare(a.In, b.In), strings.Compare(a.Name, b.Name)) })
	if len(entries) > limit {
		entries = entries[:limit]
		page.Cursor = fmt.Sprintf("%d%s", entries[limit-1].In, entries[limit-1].Name)
	}
	lists := [...]*[]string{store.Erased: &page.Erased, store.Untracked: &page.Untracked, store.Hidden: &page.Blocked, store.HiddenHost: &page.BlockedHosts}
	for _, e := range entries {
		*lists[e.In] = append(*lists[e.In], e.Name)
	}
	return page, nil
}

// HiddenHosts returns the hosts that the operator has hidden.
func (q *Service) HiddenHosts(ctx context.Context) (map[string]bool, error) {
	entries, err := q.calls.exclusions.Call(ctx, 0, exclusionsRequest{store.Excluded{In: store.HiddenHost}, math.MaxInt})
	hosts := map[string]bool{}
	for _, e := range entries {
		hosts[e.Name] = true
	}
	return hosts, err
}
