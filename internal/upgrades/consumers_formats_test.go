package upgrades_test

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// heldRepo is a repo with its records as a sum of checksums.
type heldRepo struct {
	Rev, Status string
	Digest      uint32
}

func digest(path, cid string) uint32 {
	if cid == "" {
		return 0
	}
	return crc32.ChecksumIEEE([]byte(path + cid))
}

func shown(repos map[string]heldRepo) map[string]heldRepo {
	repos = maps.Clone(repos)
	maps.DeleteFunc(repos, func(_ string, r heldRepo) bool { return r.Status != "active" })
	return repos
}

// The first release wrote testdata/consumers-1. Its consumer "following" had all repos, and has an unread backlog
// with commits, a hidden account and a purge. "loading" and "tap" had been given some of the repos, and
// the first of them has a saved cursor that it never acked. One account was hidden before any of them began.
func TestConsumersOfFormat1GoOnFromTheirCursors(t *testing.T) {
	t.Parallel()
	consumersGoOn(t.Context(), t, copyNode(t, "testdata/consumers-1"), "testdata/consumers-1")
}

// The second release wrote testdata/consumers-2 likewise. "early" saved the first cursor of its first connection,
// and "unacked" one from after the traffic.
func TestConsumersOfFormat2GoOnFromTheirCursors(t *testing.T) {
	t.Parallel()
	consumersGoOn(t.Context(), t, copyNode(t, "testdata/consumers-2"), "testdata/consumers-2")
}

// The third release wrote testdata/consumers-3, with the same consumers. Their backlog also has a repair.
func TestConsumersOfFormat3GoOnFromTheirCursors(t *testing.T) {
	t.Parallel()
	consumersGoOn(t.Context(), t, copyNode(t, "testdata/consumers-3"), "testdata/consumers-3")
}

// The fourth release wrote these at each of its two cluster versions.
func TestConsumersOfFormats4And5GoOnFromTheirCursors(t *testing.T) {
	t.Parallel()
	for _, fixture := range []string{"testdata/consumers-4", "testdata/consumers-5"} {
		consumersGoOn(t.Context(), t, copyNode(t, fixture), fixture)
	}
}

// In the fifth release's, Tap has acked the load and a part of the traffic.
func TestConsumersOfFormat6GoOnFromTheirCursors(t *testing.T) {
	t.Parallel()
	consumersGoOn(t.Context(), t, copyNode(t, "testdata/consumers-6"), "testdata/consumers-6")
}

// The sixth release wrote testdata/consumers-7 likewise.
func TestConsumersOfFormat7GoOnFromTheirCursors(t *testing.T) {
	t.Parallel()
	consumersGoOn(t.Context(), t, copyNode(t, "testdata/consumers-7"), "testdata/consumers-7")
}

// savedConsumer is what a consumer has saved.
type savedConsumer struct {
	Cursor string
	Held   map[string]heldRepo
}

// consumersFixture is the mirror's repos, and what each consumer has saved.
type consumersFixture struct {
	Repos     map[string]heldRepo
	Consumers map[string]savedConsumer
	Tap       map[string]map[string]string // the CIDs that it has acked, by DID and path
}

func readConsumersFixture(t *testing.T, from string) (fixture consumersFixture) {
	text, err := os.ReadFile(from + "/contents.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &fixture))
	return fixture
}

// connect returns how read ends on a connection. A node whose shards are slow to answer sends its clients away,
// so then it begins again from the same cursor, as they do. Any other error is final.
func connect(t *testing.T, engine *atmirror.Engine, feed client.Feed, cursor string, read func(*client.Conn) error) error {
	ctx, cancel := context.WithTimeout(t.Context(), testenv.Patience)
	defer cancel()
	for {
		conn, err := feed.Dial(ctx, engine.Addr(), cursor)
		if err == nil {
			err = read(conn)
			conn.Close()
		}
		if _, refused := errors.AsType[*client.Refusal](err); err == nil || refused || !strings.Contains(err.Error(), "no shard ") {
			return err
		}
		t.Log("connecting again:", err)
	}
}

func TestARecoveryVisitsTheAccountsThatFormat1Purged(t *testing.T) {
	t.Parallel()
	const from, name = "testdata/consumers-1", "following"
	fixture := readConsumersFixture(t, from)
	saved, want := fixture.Consumers[name], shown(fixture.Repos)
	engine := startOffline(t.Context(), t, atmirror.Config{Dir: copyNode(t, from)})
	var held map[string]heldRepo
	// Having acked, it is sent every repo that a lapse would replace.
	err := connect(t, engine, client.Feed{Name: name, Replace: true}, client.EmptyCursor, func(conn *client.Conn) error {
		for held = maps.Clone(saved.Held); !maps.EqualFunc(want, shown(held), func(a, b heldRepo) bool { return a.Rev == b.Rev }); {
			msg, err := conn.Next()
			if err != nil {
				return err
			}
			for _, c := range msg.Changes {
				held[c.DID] = heldRepo{Rev: c.Rev, Status: c.Status}
			}
		}
		return nil
	})
	require.NoError(t, err, "it has %v, not %v", shown(held), want)
}

// step reads up to the first cursor that follows a change, and then saves and acks it.
func (s *savedConsumer) step(t *testing.T, name string, conn *client.Conn) (err error) {
	held, msg := map[string]heldRepo{}, client.Message{}
	maps.Copy(held, s.Held)
	for changed := false; !changed || msg.Cursor == ""; {
		if msg, err = conn.Next(); err != nil {
			return err
		}
		for _, c := range msg.Changes {
			h := held[c.DID]
			require.True(t, c.Continues || c.Since == h.Rev, "%s: %s of %s from %q, but it has %q", name, c.Kind, c.DID, c.Since, h.Rev)
			for _, op := range c.Ops {
				h.Digest += digest(op.Path, op.CID) - digest(op.Path, op.Prev)
			}
			held[c.DID], changed = heldRepo{c.Rev, c.Status, h.Digest}, true
		}
	}
	s.Cursor, s.Held = msg.Cursor, held
	require.NoError(t, conn.Ack(s.Cursor))
	return nil
}

func consumersGoOn(ctx context.Context, t *testing.T, dir, from string) {
	fixture := readConsumersFixture(t, from)
	want := shown(fixture.Repos)
	engine := startOffline(ctx, t, atmirror.Config{Dir: dir})

	for name, saved := range fixture.Consumers {
		// It connects again at every cursor that follows a change.
		for deadline := time.Now().Add(testenv.Patience); !maps.Equal(want, shown(saved.Held)); {
			require.True(t, time.Now().Before(deadline), "%s has %v, not %v", name, shown(saved.Held), want)
			err := connect(t, engine, client.Feed{Name: name}, saved.Cursor, func(conn *client.Conn) error { return saved.step(t, name, conn) })
			require.NoError(t, err, "%s has %v, not %v", name, shown(saved.Held), want)
		}
		require.NoError(t, engine.Close())
		engine = startOffline(ctx, t, atmirror.Config{Dir: dir})
	}

	conn, resp, err := websocket.DefaultDialer.DialContext(t.Context(), "ws://"+engine.Addr()+"/channel", nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testenv.Patience)))
	ids, cids, sums := map[uint64]bool{}, map[string]string{}, map[string]uint32{}
	for did, records := range fixture.Tap {
		for path, cid := range records {
			cids[did+path] = cid
			sums[did] += digest(path, cid)
		}
	}
	for behind := true; behind; {
		var event struct {
			ID     uint64
			Record struct{ DID, Collection, RKey, CID string }
		}
		require.NoError(t, conn.ReadJSON(&event))
		require.NoError(t, conn.WriteJSON(map[string]any{"type": "ack", "id": event.ID}))
		require.False(t, ids[event.ID], "an id came twice")
		r, path := event.Record, event.Record.Collection+"/"+event.Record.RKey
		sums[r.DID] += digest(path, r.CID) - digest(path, cids[r.DID+path])
		ids[event.ID], cids[r.DID+path], behind = true, r.CID, false
		for did, repo := range want {
			behind = behind || sums[did] != repo.Digest
		}
	}
}

// restoredCopy starts a restore of an engine's backup.
func restoredCopy(t *testing.T, of *atmirror.Engine) *atmirror.Engine {
	backup, err := http.Get("http://" + of.Addr() + "/v1/backup")
	require.NoError(t, err)
	defer backup.Body.Close()
	cfg := atmirror.Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	cfg.NoExclusions = true
	require.NoError(t, atmirror.Restore(t.Context(), cfg, backup.Body))
	return startOffline(t.Context(), t, cfg)
}

func TestACursorOfFormat1IsKnownAfterAChainOfRestores(t *testing.T) {
	t.Parallel()
	const from, name = "testdata/consumers-1", "following"
	saved := readConsumersFixture(t, from).Consumers
	engine := restoredCopy(t, restoredCopy(t, startOffline(t.Context(), t, atmirror.Config{Dir: copyNode(t, from)})))
	refusal := func(cursor string) string {
		err := connect(t, engine, client.Feed{Name: name, Replace: true}, cursor, func(conn *client.Conn) (err error) {
			// Until the shards have answered, it sends heartbeats with no cursor.
			for msg := (client.Message{}); err == nil && msg.Cursor == "" && len(msg.Changes) == 0 && !msg.CaughtUp; {
				msg, err = conn.Next()
			}
			return err
		})
		refusal := new(client.Refusal)
		require.True(t, err == nil || errors.As(err, &refusal), err)
		return refusal.Name
	}
	own, strangers := saved[name].Cursor, saved["loading"].Cursor
	require.Empty(t, refusal(own))
	for _, bad := range []string{strangers, own[1:], own + "," + strangers} {
		require.Equal(t, "InvalidCursor", refusal(bad))
	}
}

func TestACursorOfFormat1RecoversFromARestore(t *testing.T) {
	t.Parallel()
	const from, name = "testdata/consumers-1", "following"
	restored := startOffline(t.Context(), t, atmirror.Config{Dir: copyNode(t, from)})
	for range 2 {
		restored = restoredCopy(t, restored)
		var msg client.Message
		cursor := readConsumersFixture(t, from).Consumers[name].Cursor
		require.NoError(t, connect(t, restored, client.Feed{Name: name, Replace: true}, cursor, func(conn *client.Conn) (err error) {
			for err == nil && len(msg.Changes) == 0 {
				msg, err = conn.Next()
			}
			return err
		}))
		require.Equal(t, "replace", msg.Changes[0].Kind)
	}
}
