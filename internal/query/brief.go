package query

import (
	"context"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/version"
)

// briefs returns what a census needs of each shard's progress. A node answers with one barrier,
// and reads only the shards that have been written since it last did.
func (q *Service) briefs(ctx context.Context) ([]shardProgress, error) {
	if q.cluster.ActiveVersion() < version.Seventh {
		return q.calls.progress.CallAll(ctx, nil)
	}
	return q.calls.brief.CallAll(ctx, none{})
}

func (q *Service) readBriefs(ctx context.Context, shards []int, _ []none) ([]shardProgress, []error) {
	briefs := make([]shardProgress, len(shards))
	return briefs, q.pass(ctx, shards, slight, func(p *pass) {
		p.each(func(i int, v store.View) error {
			brief, err := layers.Recall(v, readBrief)
			briefs[i] = *brief
			return err
		})
	})
}

func readBrief(v store.View) (*shardProgress, error) {
	p, err := readProgress(v, nil)
	h := p.Header
	p.Header = store.Header{Format: h.Format, LastRepo: h.LastRepo, Repos: h.Repos, Scope: h.Scope, Collections: h.Collections, FilterChange: h.FilterChange, Owed: h.Owed}
	p.Scrub = store.Scrub{}
	return &p, err
}
