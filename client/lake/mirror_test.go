package lake

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/client"
)

// mirror is a node whose feed is a random history. A cursor is a number of changes, with a mark after the loss.
type mirror struct {
	url    string
	random *rand.Rand

	mu      sync.Mutex
	log     []client.Change
	records map[string]map[string]string // CIDs, by DID and path; a hidden account has none
	erased  map[string]bool
	// states has what a reader may see, and when it was so.
	states  map[string]span
	lost    *client.Lost // set by the only loss
	lostAt  int
	cids    int
	partial []string
}

func startMirror(t testing.TB, random *rand.Rand) *mirror {
	m := &mirror{random: random, records: map[string]map[string]string{}, erased: map[string]bool{}, states: map[string]span{"": {}}}
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/consumers", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "[]") })
	mux.HandleFunc("/v1/partial", func(w http.ResponseWriter, _ *http.Request) {
		m.mu.Lock()
		defer m.mu.Unlock()
		_ = json.NewEncoder(w).Encode(map[string][]string{"partial": m.partial})
	})
	mux.HandleFunc("/v1/feed/lake", m.serve)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	m.url = server.URL
	return m
}

func (m *mirror) serve(w http.ResponseWriter, r *http.Request) {
	conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	defer conn.Close()
	ctx, hangUp := context.WithCancel(r.Context())
	go func() {
		defer hangUp()
		for conn.ReadJSON(new(any)) == nil {
		}
	}()
	cursor, emptied, _ := strings.Cut(r.FormValue("cursor"), ",")
	cursor, afterLoss := strings.CutSuffix(cursor, "'")
	at, _ := strconv.Atoi(cursor)
	told := false
	// Each connection breaks, often inside a change.
	for left := 100 + at%197; left > 0 && ctx.Err() == nil; left-- {
		m.mu.Lock()
		log, lost, lostAt := m.log, m.lost, m.lostAt
		m.mu.Unlock()
		mark := ""
		if lost != nil && at >= lostAt {
			if mark = "'"; !afterLoss && emptied == "" {
				_ = conn.WriteJSON(client.Refusal{Name: "Restored", Lost: lost})
				return
			}
		}
		if at == len(log) {
			_ = conn.WriteJSON(client.Message{Cursor: fmt.Sprint(at, mark), CaughtUp: !told})
			told = true
			time.Sleep(5 * time.Millisecond)
			continue
		}
		time.Sleep(time.Millisecond)
		rest := log[at]
		if at++; len(rest.Ops) > 1 {
			first := rest
			first.Ops, first.More, rest.Ops = rest.Ops[:1], true, rest.Ops[1:]
			if _ = conn.WriteJSON(client.Message{Changes: []client.Change{first}}); left == 1 {
				return
			}
		}
		_ = conn.WriteJSON(client.Message{Changes: []client.Change{rest}, Cursor: fmt.Sprint(at, mark)})
	}
}

// step logs one random change.
func (m *mirror) step() {
	m.mu.Lock()
	defer m.mu.Unlock()
	did := fmt.Sprint("did:web:", m.random.IntN(60))
	c, held := client.Change{Kind: "commit", DID: did, Since: "1", Status: "active"}, m.records[did]
	switch draw := m.random.IntN(100); {
	case m.erased[did]:
		return
	case draw < 1 && len(m.erased) < 8:
		c.Kind, c.Status, m.erased[did] = "purge", "erased", true
	case held == nil:
		c.Kind, c.Since = "snapshot", ""
	case draw < 2:
		c.Kind, c.Status = "purge", "deleted"
	case draw < 4:
		c.Kind, c.Status = "withdraw", "blocked"
	case draw < 6:
		c.Kind, held = "replace", nil
	case draw < 10:
		c.Kind = "identity"
	}
	if held == nil {
		held = map[string]string{}
	}
	m.records[did] = held
	if c.Status != "active" {
		for path := range held {
			c.Ops = append(c.Ops, client.Op{Action: "delete", Path: path})
		}
		delete(m.records, did)
	} else if c.Kind != "identity" {
		for _, key := range m.random.Perm(20)[:1+m.random.IntN(8)] {
			m.cids++
			op := client.Op{Action: "create", Path: fmt.Sprint("a.b.c", key%2, "/", key/2), CID: fmt.Sprint(m.cids), Record: fmt.Appendf(nil, `{"n":%d}`, m.cids)}
			if held[op.Path] != "" {
				op.Action = "update"
			}
			if held[op.Path] = op.CID; op.Action == "update" && m.random.IntN(2) == 0 {
				op = client.Op{Action: "delete", Path: op.Path}
				delete(held, op.Path)
			}
			c.Ops = append(c.Ops, op)
		}
	}
	m.log = append(m.log, c)
	m.note()
}

// lose takes a third of the accounts away without a word in the feed. The sink must have had all of the log.
func (m *mirror) lose() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lost, m.lostAt = &client.Lost{Shards: []int{1}, Of: 3}, len(m.log)
	maps.DeleteFunc(m.records, func(did string, _ map[string]string) bool { return m.lost.Has(did) })
	m.note()
}

// span is in numbers of changes.
type span struct{ first, last int }

func (m *mirror) note() {
	text, held := m.textLocked(), span{len(m.log), len(m.log)}
	if earlier, ok := m.states[text]; ok {
		held.first = earlier.first
	}
	m.states[text] = held
}

func (m *mirror) textLocked() string {
	var lines []string
	for did, held := range m.records {
		for path, cid := range held {
			lines = append(lines, did+"/"+path+"="+cid)
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, " ")
}

func (m *mirror) text() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.textLocked()
}

// held says when the records were as a reader has seen them, if ever.
func (m *mirror) held(text string) (when span, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	when, ok = m.states[text]
	return when, ok
}
