package feed

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

const benchRecords = 2000 // the mean repo

func benchSnapshot() *app.Change {
	r, ops := rand.New(rand.NewPCG(rand.Uint64(), 0)), make([]atp.Op, benchRecords)
	for i := range ops {
		ops[i] = atp.Op{Action: atp.Create, Path: "app.bsky.feed.like/" + atp.Rev(1<<60+i<<40+r.IntN(1<<40)).String()}
		ops[i].CID, ops[i].Record = like(r)
	}
	return &app.Change{Kind: app.Snapshot, DID: "did:plc:ewvi7nxzyoun6zhxrhs64oiz", Rev: 1, Active: true, Ops: slices.Values(ops)}
}

func BenchmarkEncode(b *testing.B) {
	c, size := benchSnapshot(), 0
	for b.Loop() {
		consumer{Spec{Detail: Full}}.encode(c, func(item []byte) { size += len(item) })
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchRecords), "ns/record")
	b.ReportMetric(float64(size)/float64(b.N*benchRecords), "B/record")
}

func BenchmarkRender(b *testing.B) {
	log, size := newMemLog(1), 0
	log.add(0, Spec{Detail: Full}, benchSnapshot())
	for b.Loop() {
		buf, err := renderChunk(0, log.items[0])
		require.NoError(b, err)
		size += len(*buf)
		chunkPool.Put(buf)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchRecords), "ns/record")
	b.ReportMetric(float64(size)/float64(b.N*benchRecords), "B/record")
}

// BenchmarkDeliver sends a backfill of 64 shards down one WebSocket, to a client
// that only counts the ops.
func BenchmarkDeliver(b *testing.B) {
	const shards, repos = 64, 4
	log, c := newMemLog(shards), benchSnapshot()
	for i := range shards * repos {
		log.add(i%shards, Spec{Detail: Full}, c)
	}
	dial := serve(b, log)
	var msg bytes.Buffer
	for b.Loop() {
		conn := dial("c")
		for left := shards * repos * benchRecords; left > 0; left -= bytes.Count(msg.Bytes(), []byte(`{"action"`)) {
			_, r, err := conn.NextReader()
			require.NoError(b, err)
			msg.Reset()
			_, err = msg.ReadFrom(r)
			require.NoError(b, err)
		}
		conn.Close()
	}
	b.ReportMetric(float64(b.N*shards*repos*benchRecords)/b.Elapsed().Seconds(), "records/s")
}
