package atmirror_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// BenchmarkBatches times each batch, and a call for each of its items, on one node with 64 shards.
func BenchmarkBatches(b *testing.B) {
	const likes = "app.bsky.feed.like"
	byAuthor := atmirror.AppConfig{Name: "byauthor", App: atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
		for op := range c.Ops {
			b.Index([]byte(c.DID+" "+op.Path), nil)
		}
		return nil
	})}
	m := mirrortest.Start(b, sim.Config{Seed: 1, Repos: sim.ReposConfig{Count: 2000, MaxRecords: 500, Active: 1}}, atmirror.Config{Shards: 64, Apps: []atmirror.AppConfig{byAuthor}})
	reader, ctx, rg := m.Reader(byAuthor.Name), b.Context(), atmirror.Range{Limit: 20, Reverse: true}
	var dids []string
	var refs []atmirror.RecordRef
	var lists []atmirror.RecordList
	var prefixes []atmirror.Key
	for i := range m.Net.NumRepos() {
		did := m.Net.Repo(i).DID()
		dids, refs = append(dids, did), append(refs, atmirror.RecordRef{DID: did, Path: "app.bsky.actor.profile/self"})
		lists, prefixes = append(lists, atmirror.RecordList{DID: did, Collection: likes, Limit: rg.Limit}), append(prefixes, atmirror.Key{DID: did, Key: []byte(did + " ")})
	}
	for _, read := range []struct {
		name         string
		batch, alone func(int) (any, error)
	}{
		{"repos", func(n int) (any, error) { return reader.Repos(ctx, dids[:n]) }, func(i int) (any, error) { return reader.Repo(ctx, dids[i]) }},
		{"handles", func(n int) (any, error) { return m.Handles(ctx, dids[:n]) }, func(i int) (any, error) {
			_, check, err := m.Handle(ctx, dids[i])
			return check, err
		}},
		{"records", func(n int) (any, error) { return reader.GetRecords(ctx, refs[:n]) }, func(i int) (any, error) { return reader.Records(ctx, refs[i:i+1]) }},
		{"lists", func(n int) (any, error) { return reader.RecordLists(ctx, lists[:n]) }, func(i int) (any, error) { return reader.ListRecords(ctx, dids[i], likes, "", rg.Limit, false) }},
		{"scans", func(n int) (any, error) { return reader.ScanEach(ctx, prefixes[:n], rg) }, func(i int) (any, error) {
			entries, _, err := reader.ScanMany(ctx, prefixes[i:i+1], rg)
			return entries, err
		}},
	} {
		for _, n := range []int{1, 50, len(dids)} {
			b.Run(fmt.Sprintf("%s/%d/batch", read.name, n), func(b *testing.B) {
				for b.Loop() {
					_, err := read.batch(n)
					require.NoError(b, err)
				}
			})
			b.Run(fmt.Sprintf("%s/%d/alone", read.name, n), func(b *testing.B) {
				for b.Loop() {
					for i := range n {
						_, err := read.alone(i)
						require.NoError(b, err)
					}
				}
			})
		}
	}
}
