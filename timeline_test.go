package atmirror_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// BenchmarkTimeline reads the newest 50 posts of 500 accounts among 4,000, on one node with 64 shards.
func BenchmarkTimeline(b *testing.B) {
	const repos, follows, limit = 4000, 500, 50
	byAuthor := atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, batch *atmirror.Batch) error {
		for op := range c.Ops {
			if op.Collection() == "app.bsky.feed.post" {
				batch.Index([]byte(c.DID+op.RKey()), nil)
			}
		}
		return nil
	})
	seed := uint64(time.Now().Unix())
	b.Log("seed", seed)
	m := mirrortest.Start(b, sim.Config{Seed: seed, Repos: sim.ReposConfig{Count: repos, MedianRecords: 200, MaxRecords: 3000, Active: 20}},
		atmirror.Config{Shards: 64, Apps: []atmirror.AppConfig{{Name: "timeline", App: byAuthor}}})
	reader, newest := m.Reader("timeline"), atmirror.Range{Reverse: true, Limit: limit}
	var own, anywhere []atmirror.Key
	for i := range follows {
		did := m.Net.Repo(i * repos / follows).DID()
		own, anywhere = append(own, atmirror.Key{DID: did, Key: []byte(did)}), append(anywhere, atmirror.Key{Key: []byte(did)})
	}
	rkeys := func(entries []atmirror.IndexEntry) (keys [][]byte) {
		for _, e := range entries {
			keys = append(keys, e.Key[len(e.DID):])
		}
		return keys
	}
	oneByOne := func() (keys [][]byte) {
		for _, follow := range own {
			entries, err := reader.Scan(b.Context(), atmirror.Range{Prefix: follow.Key, Reverse: true, Limit: limit})
			require.NoError(b, err)
			keys = append(keys, rkeys(entries)...)
		}
		slices.SortFunc(keys, func(x, y []byte) int { return bytes.Compare(y, x) })
		return keys[:limit]
	}
	atOnce := func(prefixes []atmirror.Key) func() [][]byte {
		return func() [][]byte {
			entries, _, err := reader.ScanMany(b.Context(), prefixes, newest)
			require.NoError(b, err)
			return rkeys(entries)
		}
	}
	want := oneByOne()
	b.Log(m.Net.Records(), "records")
	for name, read := range map[string]func() [][]byte{"a-scan-each": oneByOne, "one-call": atOnce(anywhere), "one-call-with-DIDs": atOnce(own)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.Equal(b, want, read())
			}
		})
	}
}
