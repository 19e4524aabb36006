package feed_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// BenchmarkHistory gives a new consumer all that one node holds, about 14M records in repos of real
// sizes, as full JSON. The clients only count ops and ack, and share the node's cores.
func BenchmarkHistory(b *testing.B) {
	seed := uint64(time.Now().Unix())
	b.Log("seed", seed)
	m := mirrortest.Start(b, sim.Config{Seed: seed, Repos: sim.ReposConfig{Count: 10_000, Active: 1, RareFollows: true}}, atmirror.Config{Shards: 64})
	records := map[string]int64{}
	for i := range m.Net.NumRepos() {
		all, _ := m.Net.Repo(i).Records(m.Net.Repo(i).State().Rev)
		for r := range all {
			records[r.Collection]++
			records[""]++
		}
	}
	consumers := 0
	for _, c := range []struct {
		collection string
		parts      int
	}{{"", 1}, {"", 8}, {"app.bsky.graph.follow", 8}, {"app.bsky.actor.profile", 8}} {
		b.Run(fmt.Sprintf("%d-of-%d-records-in-%d-parts", records[c.collection], records[""], c.parts), func(b *testing.B) {
			for b.Loop() {
				consumers++
				url := fmt.Sprintf("ws%s/v1/feed/c%d?collections=%s", strings.TrimPrefix(m.URL, "http"), consumers, c.collection)
				require.NoError(b, drain(url, c.parts, records[c.collection]))
			}
			b.ReportMetric(float64(records[c.collection])*float64(b.N)/b.Elapsed().Seconds(), "records/s")
		})
	}
}

// drain reads a feed in parts until they have had so many records between them.
func drain(url string, parts int, records int64) error {
	var left atomic.Int64
	left.Store(records)
	var conns []*websocket.Conn
	hangUp := func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
	defer hangUp()
	for part := range parts {
		dialer := websocket.Dialer{ReadBufferSize: 256 << 10}
		own := url
		if parts > 1 {
			own += fmt.Sprintf("&part=%d/%d", part+1, parts)
		}
		conn, resp, err := dialer.Dial(own, nil)
		if err != nil {
			return err
		}
		resp.Body.Close()
		conns = append(conns, conn)
	}
	var workers errgroup.Group
	for _, conn := range conns {
		workers.Go(func() error {
			defer hangUp()
			for buf := new(bytes.Buffer); left.Load() > 0; buf.Reset() {
				_, r, err := conn.NextReader()
				if err == nil {
					_, err = buf.ReadFrom(r)
				}
				// The cursor comes last. Searching whole messages for it would time this client.
				left.Add(-int64(bytes.Count(buf.Bytes(), []byte(`{"action":"create"`))))
				if _, cursor, ok := bytes.Cut(buf.Bytes()[max(0, buf.Len()-4096):], []byte(`],"cursor":`)); ok && err == nil {
					err = conn.WriteJSON(map[string]json.RawMessage{"ack": cursor[:len(cursor)-1]})
				}
				if err != nil && left.Load() != 0 {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
