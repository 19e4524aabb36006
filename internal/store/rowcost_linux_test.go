package store

import (
	"crypto/sha256"
	"encoding/base32"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify"
)

var (
	modelShards  = flag.Int("model-shards", 8, "how many of a node's 64 shards BenchmarkRowsAtDepth has, with that part of its memtables and levels")
	modelRepos   = flag.Int("model-repos", 100_000, "the repos in those")
	modelCommits = flag.Int("model-commits", 200_000, "and their commits")
)

// rowModel writes what one replica would for small repos and their commits, the apps' rows aside.
type rowModel struct {
	db       *pebble.DB
	noise    *rand.ChaCha8
	position uint64
}

// meanStep is the distance between two positions.
const meanStep = 500

func (m *rowModel) random(n int) []byte {
	b := make([]byte, n)
	_, _ = m.noise.Read(b)
	return b
}

func letters(b []byte) string { return strings.ToLower(base32.StdEncoding.EncodeToString(b)) }

// states returns a repo's before anything, after the directory's entry, after its listing, and once it is loaded.
func (m *rowModel) states(repo int) (did string, s [4]actor.State) {
	sum := sha256.Sum256(kv.Key(nil).U64(uint64(repo)))
	did, s[0] = "did:plc:"+letters(sum[:15]), NewState()
	s[1] = s[0]
	s[1].ID, s[1].Key, s[1].Handle = uint32(repo+1), verify.Key("\x01\x02"+string(sum[:])), letters(sum[16:21])+".host.example"
	s[1].Host, s[1].DirectorySeq, s[1].OperatedAt = fmt.Sprintf("https://pds-%d.host.example", repo%89), int64(repo), actor.Time(1<<40+repo)
	s[2] = s[1]
	s[2].Known = true
	s[3] = s[2]
	m.position += 1 + m.noise.Uint64()%(2*meanStep)
	l := &s[3]
	l.Copy, l.Rev, l.Root, l.InLog.Last = uint64(l.ID), atp.Rev(1<<60+m.position<<10), atp.SumCID(atp.CodecCBOR, m.random(8)), 1<<50+m.position
	l.Commit = "\xa6\x63did\x78\x20" + did + "\x63rev\x6d" + l.Rev.String() + "\x63sig\x58\x40" + string(m.random(64)) + beforeRoot + string(l.Root[:]) + afterRoot
	return did, s
}

// phase reports the cost of n steps, five to an entry, with the compactions that they cause.
func (m *rowModel) phase(b *testing.B, unit string, n int, step func(w *Writes, i int)) {
	spent := func() (cpu time.Duration, written uint64) {
		var usage syscall.Rusage
		must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		all := m.db.Metrics().Total()
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), all.TableBytesFlushed - all.TableBytesIn + all.TableBytesCompacted + all.BlobBytesFlushed + all.BlobBytesCompacted
	}
	cpu, written := spent()
	for entry := range n / 5 {
		w := Shard(entry % *modelShards).NewWrites()
		for i := range 5 {
			step(w, (entry / *modelShards * 5 + i)**modelShards+int(w.Shard))
		}
		batch := m.db.NewBatch()
		must(batch.SetRepr(w.Repr()))
		must(batch.Commit(pebble.NoSync))
		for entry%100 == 0 && m.db.Metrics().Compact.NumInProgress > 0 { // A real node's keep up.
			time.Sleep(5 * time.Millisecond)
		}
	}
	cpuAfter, writtenAfter := spent()
	b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/float64(n), "µs/"+unit)
	b.ReportMetric(float64(writtenAfter-written)/float64(n), "B/"+unit)
}

func BenchmarkRowsAtDepth(b *testing.B) {
	for b.Loop() {
		db, err := pebbledb.Open(pebbledb.Options{Dir: b.TempDir(), Cache: pebbledb.NewScaledCache(int64(64 / *modelShards)), Logger: slog.New(slog.DiscardHandler)})
		require.NoError(b, err)
		m, repos := &rowModel{db: db, noise: rand.NewChaCha8([32]byte{})}, *modelRepos
		for round, unit := range []string{"key", "listing"} {
			m.phase(b, unit, repos, func(w *Writes, repo int) {
				did, s := m.states(repo)
				w.PutState(did, &s[round], &s[round+1])
			})
		}
		m.phase(b, "load", repos, func(w *Writes, repo int) {
			did, s := m.states(repo)
			w.PutState(did, &s[2], &s[3])
			if records := []int{0, 0, 0, 1, 2, 3, 6, 14, 20, 20}[m.noise.Uint64()%10]; records > 0 {
				w.Set(w.Shard.Key(kv.TagPack).U64(s[3].Copy).Str("app.bsky.graph.follow/"+s[3].Rev.String()), m.random(150+100*records))
			}
			w.PutLoad(Load{Number: s[3].ID, DID: did})
			w.PutChange(m.position, append(m.random(20), did+s[3].Handle+s[3].Host...))
		})
		loaded := time.Now()
		must(View{0, db}.Queues(func(Queue) {}))
		b.ReportMetric(time.Since(loaded).Seconds()*1000, "ms/empty-queues")
		active := rand.NewZipf(rand.New(m.noise), 1.01, 100, uint64(repos/40 / *modelShards)-1)
		m.phase(b, "commit", *modelCommits, func(w *Writes, commit int) {
			did, s := m.states(int(active.Uint64())*40**modelShards + int(w.Shard))
			w.PutState(did, &s[3], &s[3])
			op := atp.Op{Action: atp.Create, Path: "app.bsky.feed.like/" + s[3].Rev.String(), CID: s[3].Root}
			op.Record = fmt.Appendf(nil, "\xa3e$typerapp.bsky.feed.likegsubject\xa2ccidx;bafyrei%scurixFat://did:plc:%s/app.bsky.feed.post/3l%sicreatedAtx\x182026-09-09T19:46:02.102Z",
				letters(m.random(35)), letters(m.random(15)), letters(m.random(5)))
			w.PutOp(s[3].Copy, op)
			w.PutChange(m.position, append(m.random(28), did+s[3].Handle+s[3].Host+op.Path+string(op.Record)...))
			// Folds add packs, and the log is trimmed in steps.
			if ofShard := commit / *modelShards; ofShard%200 == 0 {
				w.Set(w.Shard.Key(kv.TagPack).U64(s[3].Copy).Str(op.Path), m.random(200*80))
			} else if ofShard%1000 == 1 {
				_, err := w.TrimChanges(View{w.Shard, db}, 0, m.position-min(m.position, uint64(*modelCommits/4*meanStep)))
				must(err)
			}
		})
		b.ReportMetric(float64(pebbledb.DiskBytes(db))/float64(repos), "kept-B/repo")
		began, reads := time.Now(), 0
		for repo := 0; repo < repos; repo, reads = repo+40**modelShards, reads+1 {
			did, _ := m.states(repo)
			s, err := View{0, db}.State(did)
			must(err)
			_, err = View{0, db}.Record(s.Copy, "zzz.absent.record/self", nil)
			must(err)
		}
		b.ReportMetric(float64(time.Since(began).Microseconds())/float64(reads), "µs/read")
		require.NoError(b, db.Close())
	}
}
