//go:build interop

package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// scripted is a database, and a node that sends what a test says.
type scripted struct {
	*testing.T
	database, node string
	db             *pgx.Conn
	feeds          sync.Map // of chan client.Message, by consumer and part
	acked          atomic.Bool
	messages       int
}

func startScripted(t *testing.T) *scripted {
	t.Parallel()
	s := &scripted{T: t, database: testenv.StartPostgres(t).URL}
	var err error
	s.db, err = pgx.Connect(t.Context(), s.database)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/consumers", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, map[bool]string{false: `[]`, true: `[{"name":"a","acked_at":"2026-01-01T00:00:00Z"}]`}[s.acked.Load()])
	})
	mux.HandleFunc("/v1/feed/{name}", s.serveFeed)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	s.node = server.URL
	return s
}

func (s *scripted) feed(name string) chan client.Message {
	feed, _ := s.feeds.LoadOrStore(name, make(chan client.Message, 100))
	return feed.(chan client.Message)
}

func (s *scripted) serveFeed(w http.ResponseWriter, r *http.Request) {
	conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	defer conn.Close()
	ctx, hangUp := context.WithCancel(s.Context())
	go func() {
		defer hangUp()
		for conn.ReadJSON(new(any)) == nil {
			s.acked.Store(true)
		}
	}()
	for {
		select {
		case msg := <-s.feed(r.PathValue("name") + r.FormValue("part")):
			_ = conn.WriteJSON(msg)
		case <-ctx.Done():
			return
		}
	}
}

// run starts the ready sink, and returns where its end is told.
func (s *scripted) run(name string, workers int) <-chan error {
	ended := make(chan error, 1)
	go func() {
		ended <- Sink{
			Database: s.database, Nodes: []string{s.node}, Feed: client.Feed{Name: name}, Workers: workers,
			Setup: CreateRecords, Apply: WriteRecords, Logger: slog.New(slog.DiscardHandler),
		}.Run(s.Context())
	}()
	return ended
}

func (s *scripted) value(sql string) (text string) {
	if err := s.db.QueryRow(s.Context(), "SELECT coalesce(("+sql+")::text, '')").Scan(&text); err != nil {
		return err.Error()
	}
	return text
}

func (s *scripted) exec(sql string) {
	_, err := s.db.Exec(s.Context(), sql)
	require.NoError(s, err)
}

// await fails if the sink ends first.
func (s *scripted) await(ended <-chan error, sql, want string) {
	s.Helper()
	for deadline := time.Now().Add(testenv.Patience); s.value(sql) != want; time.Sleep(10 * time.Millisecond) {
		select {
		case err := <-ended:
			s.Fatalf("the sink ended: %v", err)
		default:
			require.True(s, time.Now().Before(deadline), "%s gives %s", sql, s.value(sql))
		}
	}
}

// commit returns once the sink has.
func (s *scripted) commit(ended <-chan error, feed string, changes ...client.Change) {
	s.Helper()
	s.messages++
	s.feed(feed) <- client.Message{Changes: changes, Cursor: fmt.Sprint(s.messages)}
	s.await(ended, fmt.Sprintf("SELECT count(*) FROM atmirror_cursors WHERE cursor = '%d'", s.messages), "1")
}

func (s *scripted) refused(ended <-chan error, why string) {
	s.Helper()
	select {
	case err := <-ended:
		require.ErrorContains(s, err, why)
	case <-time.After(testenv.Patience):
		s.Fatal("the sink goes on")
	}
}

// change has ops like "create key text".
func change(kind, did string, ops ...string) client.Change {
	c := client.Change{Kind: kind, DID: did, Rev: "1", Status: "active"}
	for _, op := range ops {
		words := append(strings.Fields(op), "")
		c.Ops = append(c.Ops, client.Op{Action: words[0], Path: "a.b.c/" + words[1], CID: words[2], Record: fmt.Appendf(nil, `{"text":"%s"}`, words[2])})
	}
	return c
}

const allRecords = `SELECT string_agg(did || '/' || rkey || '=' || (record->>'text'), ' ' ORDER BY did, rkey) FROM records`

func TestOpsThatMisstateWhatIsHeldLeaveTheRowsRight(t *testing.T) {
	s := startScripted(t)
	sink := s.run("a", 1)
	s.commit(sink, "a", change("snapshot", "x", "create 1 old", "create 2 old", "create 3 old"))
	s.commit(sink, "a", change("commit", "y", "create 1 new"), change("commit", "x", "create 1 new"), change("commit", "y", "create 2 new"))
	require.Equal(t, "x/1=new x/2=old x/3=old y/1=new y/2=new", s.value(allRecords))
	s.commit(sink, "a", change("commit", "x", "create 2 new"), change("commit", "x", "delete 2", "update 4 new", "delete 5"))
	require.Equal(t, "x/1=new x/3=old x/4=new y/1=new y/2=new", s.value(allRecords))
	s.commit(sink, "a", change("purge", "x", "delete 1"))
	require.Equal(t, "y/1=new y/2=new", s.value(allRecords))
}

func TestTheTablesHaveOneConsumer(t *testing.T) {
	s := startScripted(t)
	first := s.run("b", 1)
	s.commit(first, "b") // It has no rows yet.
	s.refused(s.run("c", 1), `those of the consumer "b"`)

	// An earlier release does not say whose the tables are.
	s.commit(first, "b", change("snapshot", "x", "create 1 old"))
	s.exec("ALTER TABLE atmirror_cursors DROP writes_records")
	s.refused(s.run("c", 2), "rows that this consumer did not write")
	s.commit(first, "b", change("commit", "x", "create 2 new"))
}

func TestAConsumerThatCommittedNothingDoesNotKeepTheTables(t *testing.T) {
	s := startScripted(t)
	mistaken := s.run("b", 1)
	s.await(mistaken, "SELECT consumer FROM atmirror_cursors", "b")
	s.commit(s.run("c", 1), "c", change("snapshot", "x", "create 1 c"))
	s.feed("b") <- client.Message{Changes: []client.Change{change("snapshot", "y", "create 1 b")}, Cursor: "b"}
	s.refused(mistaken, `those of the consumer "c"`)
	require.Equal(t, "x/1=c", s.value(allRecords))
}

func TestAWorkerWithoutACursorDoesNotStartAfterAnAck(t *testing.T) {
	for name, c := range map[string]struct {
		rows, feed string
		workers    int
	}{
		"a first start that failed": {`('a', '')`, "a", 1},
		"an older copy":             {`('a/1/2', '1'), ('a/2/2', '')`, "a2/2", 2},
		"fewer workers":             {`('a/1/2', '1'), ('a/2/2', '')`, "a", 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScripted(t)
			s.exec(createCursors + "; INSERT INTO atmirror_cursors VALUES " + c.rows)
			s.acked.Store(true)
			s.feed(c.feed) <- client.Message{Changes: []client.Change{change("commit", "x", "create 2 new")}, Cursor: "2"}
			s.refused(s.run("a", c.workers), "has no cursor for it")
			require.Empty(t, s.value(allRecords))
		})
	}
}

func TestNoWorkerAcksUntilAllHaveCursors(t *testing.T) {
	s := startScripted(t)
	sink := s.run("a", 2)
	for range 3 {
		s.commit(sink, "a1/2")
	}
	require.False(t, s.acked.Load())
	s.commit(sink, "a2/2")
	require.Eventually(t, s.acked.Load, testenv.Patience, time.Millisecond)
}

func TestTextIsTrueWhateverTheDatabasesClientEncoding(t *testing.T) {
	s := startScripted(t)
	s.exec("ALTER DATABASE postgres SET client_encoding = 'LATIN1'")
	s.commit(s.run("a", 1), "a", change("snapshot", "x", "create 1 café"))
	require.Equal(t, "x/1=café", s.value(allRecords))
}

func TestWorkersThatDeadlockTakeTurns(t *testing.T) {
	s := startScripted(t)
	s.exec("ALTER DATABASE postgres SET deadlock_timeout = '10ms'")
	s.exec("CREATE TABLE totals AS SELECT unnest(ARRAY['1/2', '2/2']) AS part, 0 AS n")
	// Unlike the script, this node sends a worker's change again until it is committed.
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/consumers", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "[]") })
	mux.HandleFunc("/v1/feed/a", func(w http.ResponseWriter, r *http.Request) {
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer conn.Close()
		if r.FormValue("cursor") != "done" {
			_ = conn.WriteJSON(client.Message{Changes: []client.Change{change("commit", r.FormValue("part"))}, Cursor: "done"})
		}
		for conn.ReadJSON(new(any)) == nil {
		}
	})
	node := httptest.NewServer(mux)
	t.Cleanup(node.Close)
	// The pauses let the workers meet, and keep a deadlock's winner from committing at once.
	apply := func(ctx context.Context, tx pgx.Tx, changes []client.Change) error {
		_, err := tx.Exec(ctx, fmt.Sprintf(`UPDATE totals SET n = n + 1 WHERE part = '%s'; SELECT pg_sleep(0.5);
			UPDATE totals SET n = n + 1 WHERE part <> '%[1]s'; SELECT pg_sleep(0.5)`, changes[0].DID))
		return err
	}
	ended := make(chan error, 1)
	go func() {
		ended <- Sink{
			Database: s.database, Nodes: []string{node.URL}, Feed: client.Feed{Name: "a"}, Workers: 2,
			Apply: apply, Logger: slog.New(slog.DiscardHandler),
		}.Run(t.Context())
	}()
	s.await(ended, "SELECT array_agg(n) FROM totals", "{2,2}")
}

func TestASecondSchemaGetsItsOwnViewWithTheFirstOnItsPath(t *testing.T) {
	s := startScripted(t)
	s.commit(s.run("b", 1), "b", change("snapshot", "x", "create 1 first"))
	s.exec(`CREATE SCHEMA "Second"; ALTER DATABASE postgres SET search_path = "Second", public; SET search_path = "Second"`)
	s.commit(s.run("c", 1), "c", change("snapshot", "y", "create 1 second"))
	require.Equal(t, "second", s.value(`SELECT string_agg(record->>'text', ' ') FROM visible_records`))
}
