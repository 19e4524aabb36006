package repo

import (
	"testing"

	"github.com/larkfeed/atmirror/sim/wire"
)

func benchWorld(records uint32) *World {
	w := &World{Seed: 1, Sizes: make([]uint32, 1000)}
	for i := range w.Sizes {
		w.Sizes[i] = records
	}
	return w
}

func BenchmarkExport(b *testing.B) {
	const records = 10000
	base := benchWorld(records).Base(0)
	tree := base.Tree()
	for name, start := range map[string]func() *Export{"idle": base.Export, "active": tree.Export} {
		b.Run(name, func(b *testing.B) {
			size := 0
			for b.Loop() {
				for block := range start().Blocks([]byte{wire.Null}, base.Rev(), 0) {
					size += len(block.CAR)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*records), "ns/record")
			b.ReportMetric(float64(size)/float64(b.N*records), "B/record")
		})
	}
}

func BenchmarkKey(b *testing.B) {
	key := wire.NewKey(false, 1)
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			key.SignCommit("did:plc:ewvi7nxzyoun6zhxrhs64oiz", "3jzfcijpj2z2a", wire.CID{})
		}
	})
	b.Run("public", func(b *testing.B) {
		for b.Loop() {
			key.Multikey()
		}
	})
}
