package larkfeed

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// BenchmarkInterfaces times each read that users make, through HTTP, on one node
// that holds about 5M records in 64 shards.
func BenchmarkInterfaces(b *testing.B) {
	seed := uint64(time.Now().Unix())
	b.Log("seed", seed)
	m := mirrortest.Start(b, sim.Config{Seed: seed, Repos: sim.ReposConfig{Count: 2500, Active: 20, BigRecords: 1_000_000}},
		atmirror.Config{Shards: 64, Apps: []atmirror.AppConfig{Config}, Routes: Routes})
	big, small := m.Net.Repo(0), m.Net.Repo(1)
	for i := 2; countRecords(small) < 30 || countRecords(small) > 60; i++ {
		small = m.Net.Repo(i)
	}
	var rkeys, subjects []string
	uses := map[string]int{}
	records, _ := big.Records(big.State().Rev)
	for r := range records {
		switch r.Collection {
		case likes:
			subjects = append(subjects, "post="+url.QueryEscape(string(r.Subject)))
		case posts:
			rkeys = append(rkeys, strings.TrimPrefix(string(r.Path), posts+"/"))
			for _, word := range distinctWords(string(r.Text)) {
				uses[word]++
			}
		}
	}
	words := slices.SortedFunc(maps.Keys(uses), func(x, y string) int { return uses[y] - uses[x] })
	word := func(from, n int) string { return url.QueryEscape(words[from+n%50]) }
	phrase := func(n int) string { return "%22" + word(0, n%5) + "+" + word(5, n%7) + "%22" }
	scatter := func(from []string, n int) string { return from[n*7919%len(from)] }

	const sync, repo = "/xrpc/com.atproto.sync.", "/xrpc/com.atproto.repo."
	for _, read := range []struct {
		name string
		path func(n int) string
	}{
		{"getLatestCommit", func(n int) string { return sync + "getLatestCommit?did=" + m.Net.Repo(n%2500).DID() }},
		{"getRecord", func(n int) string {
			return repo + "getRecord?collection=" + posts + "&repo=" + big.DID() + "&rkey=" + scatter(rkeys, n)
		}},
		{"listRecords-100", func(n int) string {
			return repo + "listRecords?limit=100&collection=" + posts + "&repo=" + big.DID() + "&cursor=" + scatter(rkeys, n)
		}},
		{"listRepos-1000", func(int) string { return sync + "listRepos?limit=1000" }},
		{"getRepo-small", func(int) string { return sync + "getRepo?did=" + small.DID() }},
		{"getRepo-1M-records", func(int) string { return sync + "getRepo?did=" + big.DID() }},
		{"counts-1", func(n int) string { return "/larkfeed/counts?" + scatter(subjects, n) }},
		{"counts-100", func(n int) string { return "/larkfeed/counts?" + strings.Join(subjects[n%1000*100:][:100], "&") }},
		{"search-1-word", func(n int) string { return "/larkfeed/search?q=" + word(0, n) }},
		{"search-3-common-words", func(n int) string { return "/larkfeed/search?q=" + word(0, n) + "+" + word(50, n) + "+" + word(100, n) }},
		{"search-top-common-word", func(n int) string { return "/larkfeed/search?sort=top&q=" + word(0, n%5) }},
		{"search-top-rare-word", func(n int) string { return "/larkfeed/search?sort=top&q=" + word(3000, n) }},
		{"search-top-phrase", func(n int) string { return "/larkfeed/search?sort=top&q=" + phrase(n) }},
		{"search-phrase", func(n int) string { return "/larkfeed/search?q=" + phrase(n) }},
		{"search-without", func(n int) string { return "/larkfeed/search?q=" + word(0, n) + "+-" + word(50, n) }},
		{"search-from", func(n int) string { return "/larkfeed/search?q=" + word(0, n) + "+from:" + big.DID() }},
		{"hits-common-word", func(n int) string { return "/larkfeed/hits?q=" + word(0, n%5) }},
		{"hits-rare-word", func(n int) string { return "/larkfeed/hits?q=" + word(3000, n) }},
		{"hits-without", func(n int) string { return "/larkfeed/hits?q=" + word(0, n%5) + "+-" + word(50, n) }},
		{"hits-phrase", func(n int) string { return "/larkfeed/hits?q=" + phrase(n) }},
		{"hits-from-small", func(int) string { return "/larkfeed/hits?q=from:" + small.DID() }},
		{"hits-from-big", func(int) string { return "/larkfeed/hits?q=from:" + big.DID() }},
		{"active-30", func(int) string { return "/larkfeed/active?until=2025-06-01" }},
		{"active-1500", func(int) string { return "/larkfeed/active?since=2022-11-01&until=2026-12-10" }},
		{"account", func(int) string { return "/larkfeed/accounts/" + big.DID() }},
		{"status", func(int) string { return "/v1/status" }},
	} {
		b.Run(read.name, func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				fetch(b, m.URL+read.path(n))
			}
		})
	}
	consumers := 0
	b.Run("replay-to-a-new-consumer", func(b *testing.B) {
		for b.Loop() {
			consumers++
			replay(b, m, fmt.Sprint("c", consumers))
		}
		b.ReportMetric(float64(m.Net.Records())*float64(b.N)/b.Elapsed().Seconds(), "records/s")
	})
}

// fetch discards the reply, since collecting a large one would time this client.
func fetch(b *testing.B, url string) {
	reply, err := http.Get(url)
	require.NoError(b, err)
	defer reply.Body.Close()
	require.Equal(b, http.StatusOK, reply.StatusCode, url)
	_, err = io.Copy(io.Discard, reply.Body)
	require.NoError(b, err)
}

func countRecords(r sim.Repo) int {
	_, n := r.Base()
	return n
}

// replay reads a new consumer's feed until it has had every record.
func replay(b *testing.B, m *mirrortest.Mirror, name string) {
	conn, reply, err := websocket.DefaultDialer.DialContext(b.Context(), "ws"+strings.TrimPrefix(m.URL, "http")+"/v1/feed/"+name, nil)
	require.NoError(b, err)
	defer reply.Body.Close()
	defer conn.Close()
	left := m.Net.Records()
	for buf := new(bytes.Buffer); left > 0; buf.Reset() {
		_, r, err := conn.NextReader()
		require.NoError(b, err)
		_, err = buf.ReadFrom(r)
		require.NoError(b, err)
		message := buf.Bytes()
		left -= int64(bytes.Count(message, []byte(`{"action":"create"`)))
		// The cursor comes last. Searching whole messages for it would time this client.
		if _, cursor, ok := bytes.Cut(message[max(0, len(message)-4096):], []byte(`],"cursor":`)); ok {
			require.NoError(b, conn.WriteJSON(map[string]json.RawMessage{"ack": cursor[:len(cursor)-1]}))
		}
	}
	require.Zero(b, left)
}
