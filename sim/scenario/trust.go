package scenario

import (
	"context"
	"slices"
	"strings"
)

// trustDisks gives the order as an operator would: only if the status advises it.
func (r *run) trustDisks(ctx context.Context, s Step) error {
	var status struct{ Problems []string }
	err := r.askAny(ctx, "/v1/cluster", nil, &status, succeeds)
	if err != nil || !slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, "trust its disk") }) {
		return err
	}
	r.fired[s.Do]++
	return r.askAny(ctx, "/v1/cluster/trust-disk", struct{}{}, nil, succeeds)
}
