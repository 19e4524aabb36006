package backlinks

import (
	"flag"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

var longList = flag.Int("list.accounts", 20_000, "how many accounts have 500 links each in the long list")

// BenchmarkReads times each method through HTTP, on one node of 64 shards, for a list of ten links and one of ten million.
func BenchmarkReads(b *testing.B) {
	for _, size := range [][2]int{{10, 1}, {*longList, 500}} {
		b.Run(fmt.Sprint(size[0]*size[1], "-links"), func(b *testing.B) {
			config := Config
			config.App = inflated(func(string) int { return size[1] })
			m := mirrortest.Start(b, sim.Config{Seed: uint64(time.Now().Unix()), Repos: sim.ReposConfig{Count: size[0], MedianRecords: 1, MaxRecords: 1}},
				atmirror.Config{Shards: 64, Apps: []atmirror.AppConfig{config}, Routes: Routes})
			first := mirrortest.JSON[backlinksReply](m, methods+"getBacklinks?"+ask(site, "of", "limit", "5").Encode())
			require.EqualValues(b, size[0]*size[1], first.Total)
			for _, read := range []struct {
				name, method string
				query        url.Values
			}{
				{"count", "getBacklinksCount", ask(site, "of")},
				{"100-links", "getBacklinks", ask(site, "of", "limit", "100", "cursor", *first.Cursor)},
				{"100-accounts", "getBacklinkDids", ask(site, "of", "limit", "100")},
				{"one-account", "getBacklinks", ask(site, "of", "did", m.Net.Repo(size[0]/2).DID())},
			} {
				b.Run(read.name, func(b *testing.B) {
					for b.Loop() {
						require.Positive(b, mirrortest.JSON[countReply](m, methods+read.method+"?"+read.query.Encode()).Total)
					}
				})
			}
		})
	}
}

// BenchmarkCommits times commits that replace all the links of some records, from signing until they can be read.
// It also gives the slowest commit of another repo in the same shard.
func BenchmarkCommits(b *testing.B) {
	for _, size := range [][2]int{{1, 1}, {1, 1000}, {1, 10_000}, {1, 90_000}, {100, 1000}} {
		b.Run(fmt.Sprint(size[0], "-records-of-", size[1]), func(b *testing.B) {
			m := apptest.Start(b, atmirror.Config{Apps: []atmirror.AppConfig{Config}, Shards: 1})
			ann, n := m.Account("ann"), 0
			defer timeCommits(b, m.Account("bob"))()
			for b.Loop() {
				b.StopTimer()
				writes := make([]apptest.Write, size[0])
				for i := range writes {
					record := dagcbor.AppendHead([]byte("\xa1\x61a"), dagcbor.Array, uint64(size[1]))
					for range size[1] {
						record, n = fmt.Appendf(record, "\x69a:%07x", n), n+1
					}
					writes[i] = apptest.Write{Path: fmt.Sprint(notes, "/", i), Record: atmirror.Record(record)}
				}
				b.StartTimer()
				ann.Commit(writes...)
			}
		})
	}
}

func timeCommits(b *testing.B, account *apptest.Account) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	var slowest time.Duration
	running.Go(func() {
		for n := 0; !stopped.Load(); n++ {
			began := time.Now()
			account.Put(notes+"/self", map[string]int{"n": n})
			slowest = max(slowest, time.Since(began))
		}
	})
	return func() {
		stopped.Store(true)
		running.Wait()
		b.ReportMetric(float64(slowest.Milliseconds()), "ms-for-another")
	}
}
