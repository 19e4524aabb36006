package verify_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/car"
	vt "github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// BenchmarkFrame uses one-op commits whose frames have about the real mean size, 5.5 KB.
func BenchmarkFrame(b *testing.B) {
	const records = 40_000
	r, rng := filled(records), rand.New(rand.NewPCG(1, 0))
	var frames [64][]byte
	size, key := 0, r.Key()
	for i := range frames {
		frames[i] = r.Commit(vt.Put(notePath(2*rng.IntN(records)+1), like(-i))).Frame(1)
		size += len(frames[i])
	}
	run := func(name string, step func(frame []byte) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if err := step(frames[i%len(frames)]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(size/len(frames)), "B/frame")
		})
	}
	prove := func(frame []byte) (verify.Commit, error) {
		e, err := verify.ParseEvent(frame)
		if err == nil {
			_, _, err = e.Prove()
		}
		if err != nil {
			return verify.Commit{}, err
		}
		return e.Commit()
	}
	run("peek", func(frame []byte) error { _, err := verify.Peek(frame); return err })
	run("prove", func(frame []byte) error { _, err := prove(frame); return err })
	run("prove+signature", func(frame []byte) error {
		commit, err := prove(frame)
		if err != nil {
			return err
		}
		return commit.Verify(key)
	})
	run("indigo-prove", func(frame []byte) error {
		msg, err := indigoMessage(frame)
		if err == nil {
			_, err = repo.VerifyCommitMessage(context.Background(), msg)
		}
		return err
	})
}

// writeLikes writes a CAR of n likes, without a commit, and returns the tree's root.
// It shuffles the blocks within each run of window records.
func writeLikes(t testing.TB, w io.Writer, n, window int) atp.CID {
	out, rng := bufio.NewWriter(w), rand.New(rand.NewPCG(1, 0))
	sections := [][]byte{car.AppendHeader(nil, verify.EmptyRoot)}
	flush := func() {
		rng.Shuffle(len(sections), func(i, j int) { sections[i], sections[j] = sections[j], sections[i] })
		for _, section := range sections {
			_, _ = out.Write(section) // Flush reports it
		}
		sections = sections[:0]
	}
	add := func(cid atp.CID, block []byte) { sections = append(sections, car.AppendBlock(nil, cid, block)) }
	tree, record, rev := verify.RootBuilder{OnNode: add}, vt.Encode(like(0)), atp.Rev(1<<60)
	for i := range n {
		if i%window == 0 {
			flush()
		}
		binary.BigEndian.PutUint32(record[len(record)-4:], uint32(i))
		cid := atp.SumCID(atp.CodecCBOR, record)
		add(cid, record)
		rev += atp.Rev(1 + rng.Uint64N(1<<34))
		if err := tree.Add("app.bsky.feed.like/"+rev.String(), cid); err != nil {
			t.Fatal(err)
		}
	}
	root := tree.Root()
	flush()
	require.NoError(t, out.Flush())
	return root
}

// walkAll adds a CAR, walks it the given number of times and returns the entries seen.
func walkAll(t testing.TB, s verify.Spool, in io.Reader, root atp.CID, walks int, each func(seen int)) (seen int) {
	x := verify.NewExport(s)
	defer x.Close()
	_, err := x.Add(in)
	for ; walks > 0 && err == nil; walks-- {
		err = x.Walk(root, func(atp.Entry) error { seen++; each(seen); return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	return seen
}

// BenchmarkExport uses the median, mean and 99th-percentile repo, and one that spills to disk.
// A window of 200 is like a real host's order, by revision; a whole shuffle is the worst order.
func BenchmarkExport(b *testing.B) {
	for _, c := range []struct{ records, window, walks int }{
		{40, 40, 1}, {1300, 1300, 0}, {1300, 1300, 1}, {1300, 1300, 2},
		{40_000, 200, 1}, {40_000, 40_000, 1}, {1_000_000, 200, 1}, {1_000_000, 1_000_000, 1},
	} {
		b.Run(fmt.Sprintf("records=%d,window=%d,walks=%d", c.records, c.window, c.walks), func(b *testing.B) {
			var data bytes.Buffer
			root, spool := writeLikes(b, &data, c.records, c.window), verify.Spool{Dir: b.TempDir()}
			b.SetBytes(int64(data.Len()))
			b.ReportAllocs()
			for b.Loop() {
				if seen := walkAll(b, spool, bytes.NewReader(data.Bytes()), root, c.walks, func(int) {}); seen != c.records*c.walks {
					b.Fatal(seen)
				}
			}
			b.ReportMetric(float64(b.N*c.records)/b.Elapsed().Seconds(), "records/s")
		})
	}
}

var (
	hugeRecords = flag.Int("records", 200_000, "records in TestExportMemoryIsBounded; 6000000 make 2 GB")
	hugeWindow  = flag.Int("window", 10_000, "records whose blocks it shuffles together")
)

func TestExportMemoryIsBounded(t *testing.T) {
	const memoryBytes = 1 << 20
	file, err := os.Create(filepath.Join(t.TempDir(), "repo.car"))
	require.NoError(t, err)
	defer file.Close()
	root := writeLikes(t, file, *hugeRecords, *hugeWindow)
	size, err := file.Seek(0, io.SeekCurrent)
	require.NoError(t, err)
	live := func() int {
		runtime.GC()
		runtime.GC() // empties the pools
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int(sample[0].Value.Uint64())
	}
	before, peak, start := live(), 0, time.Now()
	spool := verify.Spool{Dir: t.TempDir(), MemoryBytes: memoryBytes}
	seen := walkAll(t, spool, io.NewSectionReader(file, 0, size), root, 1, func(seen int) {
		if seen == 1 || seen == *hugeRecords {
			peak = max(peak, live()-before)
		}
	})
	t.Logf("%d MB of export took %d MB of heap and %v", size/1e6, peak/1e6, time.Since(start))
	require.Equal(t, *hugeRecords, seen)
	require.Less(t, peak, memoryBytes+6<<20+int(size)/12)
}
