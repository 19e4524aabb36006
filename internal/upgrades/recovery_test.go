package upgrades_test

import (
	"context"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// keeper is a consumer that keeps each repo's status and records.
type keeper struct {
	caughtUp bool // in its latest connection
	o        *outsider
	name     string
	cursor   string
	status   map[string]string
	records  map[string]map[string]string
	replaced int
}

func (o *outsider) keeper(name string) *keeper {
	return &keeper{o: o, name: name, status: map[string]string{}, records: map[string]map[string]string{}}
}

// readUntil connects with its cursor, and reads until done says so.
func (k *keeper) readUntil(done func() bool) {
	t := k.o.t
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testenv.Patience)
	defer cancel()
	conn, err := client.Feed{Name: k.name, Replace: true}.Dial(ctx, k.o.Addr(), k.cursor)
	require.NoError(t, err)
	defer conn.Close()
	for k.cursor, k.caughtUp = "", false; k.cursor == "" || !done(); {
		msg, err := conn.Next()
		require.NoError(t, err, k.name)
		k.caughtUp = k.caughtUp || msg.CaughtUp
		for _, c := range msg.Changes {
			if c.Kind == "replace" && !c.Continues {
				k.records[c.DID], k.replaced = nil, k.replaced+1
			}
			if k.status[c.DID] = c.Status; k.records[c.DID] == nil {
				k.records[c.DID] = map[string]string{}
			}
			for _, op := range c.Ops {
				if k.records[c.DID][op.Path] = op.CID; op.Action == "delete" {
					delete(k.records[c.DID], op.Path)
				}
			}
		}
		if k.cursor = msg.Cursor; k.cursor != "" {
			require.NoError(t, conn.Ack(k.cursor))
		}
	}
}

func TestAConsumerEndsExactAfterARestoreThatLostWhatTheNetworkDoesNotRepeat(t *testing.T) {
	t.Parallel()
	o := &outsider{Mirror: mirrortest.Start(t, mirrortest.Small(5, 0), atmirror.Config{}), t: t}
	repos, hidden, untracked := o.Net.NumRepos(), o.Net.Repo(0).DID(), o.Net.Repo(1).DID()
	withCursor, byAck, model := o.keeper("cursor"), o.keeper("ack"), o.keeper("model")
	for _, k := range []*keeper{withCursor, byAck, model} {
		k.readUntil(func() bool { return len(k.status) == repos && !o.consumer(k.name).Loading })
	}
	require.NotEmpty(t, model.records[untracked])
	_, backup := o.Get("/v1/backup")

	// The stream does not have it, as if the relay's window had passed.
	require.NoError(t, o.Net.Inject(sim.Fault{Kind: "deactivate", Repo: "0", Silent: true}))
	o.order(http.MethodPost, "/v1/repos/"+hidden+"/resync")
	require.NoError(t, o.Untrack(t.Context(), []string{untracked}))
	late, lateByAck := o.keeper("late"), o.keeper("late-ack")
	for _, k := range []*keeper{withCursor, byAck} {
		// Only then has its cursor left the backup behind in every shard.
		k.readUntil(func() bool { return k.caughtUp && k.status[hidden] == "deactivated" && len(k.records[untracked]) == 0 })
	}
	for _, k := range []*keeper{late, lateByAck} {
		k.readUntil(func() bool { return len(k.status) == repos-2 })
	}
	require.NoError(t, o.Net.Inject(sim.Fault{Kind: "activate", Repo: "0", Silent: true}))

	o.restore(backup)
	_, refusal := o.first(late.name, late.cursor)
	require.Equal(t, "InvalidCursor", refusal)
	require.Empty(t, o.consumer(late.name).Name, "it is not made anew")
	for _, k := range []*keeper{byAck, lateByAck} {
		conn, err := client.Feed{Name: k.name, Replace: true}.Dial(t.Context(), o.Addr(), "")
		require.NoError(t, err)
		for err == nil {
			_, err = conn.Next()
		}
		conn.Close()
		require.ErrorContains(t, err, "Restored: ", "without a cursor it may hold any account")
		*k = *o.keeper(k.name)
		k.cursor = client.EmptyCursor
	}
	for _, k := range []*keeper{withCursor, byAck, late, lateByAck} {
		k.readUntil(func() bool {
			listed := o.consumer(k.name)
			return maps.Equal(k.status, model.status) && maps.EqualFunc(k.records, model.records, maps.Equal) && !listed.Loading && !listed.Restored
		})
	}
	if withCursor.replaced < repos {
		withCursor.readUntil(func() bool { return withCursor.caughtUp })
	}
	require.Equal(t, repos, withCursor.replaced, "it may have had any of them")
}

func TestARecoveryVisitsAnAccountThatTheBackupHadNotLoaded(t *testing.T) {
	t.Parallel()
	network := mirrortest.Small(5, 0)
	network.Faults = []sim.Fault{{Kind: "deactivate", Repo: "0", Early: true}}
	o := &outsider{Mirror: mirrortest.Start(t, network, atmirror.Config{}), t: t}
	did, k := o.Net.Repo(0).DID(), o.keeper("keeper")
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		_, info := o.Get("/v1/repos/" + did)
		require.Contains(c, string(info), "deactivated")
	})
	_, backup := o.Get("/v1/backup")
	require.NoError(t, o.Net.Inject(sim.Fault{Kind: "activate", Repo: "0", Silent: true}))
	o.order(http.MethodPost, "/v1/repos/"+did+"/resync")
	k.readUntil(func() bool { return len(k.records[did]) > 0 })
	require.NoError(t, o.Net.Inject(sim.Fault{Kind: "deactivate", Repo: "0", Silent: true}))
	o.restore(backup)
	k.readUntil(func() bool { return k.status[did] == "deactivated" })
	require.Empty(t, k.records[did])
}

// jetstream is a client of /subscribe, from the start of the log.
type jetstream struct {
	*websocket.Conn
	t *testing.T
}

func dialJetstream(t *testing.T, m *mirrortest.Mirror) jetstream {
	conn, resp, err := websocket.DefaultDialer.Dial("ws://"+m.Addr()+"/subscribe?cursor=1", nil)
	require.NoError(t, err)
	resp.Body.Close()
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testenv.Patience)))
	return jetstream{conn, t}
}

type jetstreamEvent struct {
	DID, Kind string
	Commit    struct{ Operation, Collection, RKey string }
	Account   struct {
		Active bool
		Status string
	}
}

func (j jetstream) next() (event jetstreamEvent) {
	require.NoError(j.t, j.ReadJSON(&event))
	return event
}

// expectCreates reads a create for each of a repo's records, of which the first has been read.
func (j jetstream) expectCreates(repo sim.Repo, event jetstreamEvent) {
	records, _ := repo.Records(repo.State().Rev)
	n := 0
	for want := range records {
		if n++; n > 1 {
			event = j.next()
		}
		require.Equal(j.t, []string{repo.DID(), "create", string(want.Path)}, []string{event.DID, event.Commit.Operation, event.Commit.Collection + "/" + event.Commit.RKey})
	}
}

func TestJetstreamSendsANewAccountThatTheMirrorHadToFetch(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(6, 0), atmirror.Config{})
	stream := dialJetstream(t, m)
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "create", Silent: true}))
	repo := m.Net.Repo(m.Net.NumRepos() - 1)
	require.NoError(t, m.Track(t.Context(), []string{repo.DID()}))
	stream.expectCreates(repo, stream.next())
}

func TestJetstreamSendsAnAccountThatReturnsAfterItsPurge(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(5, 0), atmirror.Config{})
	stream, repo := dialJetstream(t, m), m.Net.Repo(1)
	require.NoError(t, m.Untrack(t.Context(), []string{repo.DID()}))
	require.Equal(t, "deleted", stream.next().Account.Status, "the protocol has no other word for an account that is to be forgotten")

	require.NoError(t, m.Track(t.Context(), []string{repo.DID()}))
	event, active := stream.next(), false
	for ; event.Kind != "commit"; event = stream.next() {
		active = active || event.Account.Active
	}
	require.True(t, active, "its records came while it stood as gone")
	stream.expectCreates(repo, event)
}
