package store_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/sim"
)

// simulated returns the records of some repos of realistic shape.
func simulated(b *testing.B) (repos [][]atp.Entry, records int) {
	net, err := sim.Start(b.Context(), sim.Config{Seed: 1, Repos: sim.ReposConfig{Count: 200, Active: 1, ActiveRecords: 10}})
	require.NoError(b, err)
	defer net.Close()
	for i := range net.NumRepos() {
		all, _ := net.Repo(i).Records(net.Repo(i).State().Rev)
		var entries []atp.Entry
		for r := range all {
			entries = append(entries, atp.Entry{Path: string(r.Path), Record: bytes.Clone(r.Bytes), CID: atp.SumCID(atp.CodecCBOR, r.Bytes)})
		}
		repos, records = append(repos, entries), records+len(entries)
	}
	return repos, records
}

func BenchmarkPacks(b *testing.B) {
	repos, records := simulated(b)
	benchmarkPacks(b, repos, records)
}

// BenchmarkLivePacks has each record first seen within a second of its key's date.
func BenchmarkLivePacks(b *testing.B) {
	repos, records := simulated(b)
	for _, entries := range repos {
		for i := range entries {
			e := &entries[i]
			_, rkey := atp.SplitPath(e.Path)
			key, _ := atp.RevFromText(rkey)
			e.FirstSeen = atp.MicrosAt(key.Time()) + atp.MicrosFrom(e.CID[4:])%1e6
		}
	}
	benchmarkPacks(b, repos, records)
}

func benchmarkPacks(b *testing.B, repos [][]atp.Entry, records int) {
	pack := func() *store.Writes {
		w := store.Shard(0).NewWrites()
		for i, entries := range repos {
			p := store.NewPacker(uint64(i))
			for _, e := range entries {
				p.Add(w, e)
			}
			p.Flush(w)
			p.Close()
		}
		return w
	}
	perRecord := func(b *testing.B) {
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*records), "ns/record")
	}
	packed := pack()
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			pack()
		}
		perRecord(b)
		b.ReportMetric(float64(packed.Len())/float64(records), "B/record")
	})
	var packs, middles [][]byte
	require.NoError(b, kv.EachRow(packed.Repr(), func(r kv.Row) {
		rows, _ := store.DecodePack(r.Value)
		packs, middles = append(packs, r.Value), append(middles, rows[len(rows)/2].Key)
	}))
	b.Run("one", func(b *testing.B) {
		for i := 0; b.Loop(); i = (i + 1) % len(packs) {
			if _, err := store.OnlyPath(middles[i])(packs[i]); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, kv.EachRow(packed.Repr(), func(r kv.Row) {
				_, err := store.DecodePack(r.Value)
				require.NoError(b, err)
			}))
		}
		perRecord(b)
	})
}
