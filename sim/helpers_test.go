package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	indigoid "github.com/bluesky-social/indigo/atproto/identity"
	indigo "github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/fxamacker/cbor/v2"
	"github.com/gorilla/websocket"
	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"
)

func small() Config {
	return Config{Seed: 1, Repos: ReposConfig{Count: 40, MaxRecords: 300, Active: 10}, Hosts: []HostGroup{{Count: 2}}}
}

func mustStart(t testing.TB, cfg Config) *Network {
	t.Helper()
	n, err := Start(t.Context(), cfg)
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return n
}

// mustInject applies a fault, and returns the repo that it names.
func mustInject(t *testing.T, n *Network, f Fault) Repo {
	t.Helper()
	require.NoError(t, n.Inject(f))
	i, _ := strconv.Atoi(f.Repo)
	return n.Repo(i)
}

func lastReport(n *Network) FaultReport {
	reports := n.Faults()
	return reports[len(reports)-1]
}

// awaitUndone waits for the delayed steps of the last fault.
func awaitUndone(n *Network) {
	n.mu.RLock()
	f := n.faults[len(n.faults)-1]
	n.mu.RUnlock()
	f.pending.Wait()
}

type reply struct {
	status int
	header http.Header
	body   []byte
}

func fetch(ctx context.Context, url string) (reply, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return reply{}, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return reply{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return reply{resp.StatusCode, resp.Header, body}, err
}

func get(t *testing.T, url string) reply {
	t.Helper()
	r, err := fetch(t.Context(), url)
	require.NoError(t, err)
	return r
}

func decode[T any](t *testing.T, r reply) (v T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(r.body, &v), "%s", r.body)
	return v
}

func (r Repo) url(endpoint string) string {
	return r.net.hosts[r.State().Host].URL + syncPrefix + endpoint + "?did=" + url.QueryEscape(r.DID())
}

// resolver is indigo's view of the network's directory. It has no cache.
func resolver(n *Network) indigoid.Directory {
	return &indigoid.BaseDirectory{PLCURL: n.DirectoryURL(), SkipHandleVerification: true}
}

// loadExport has indigo verify an export, and returns its revision and its records by path.
func loadExport(ctx context.Context, n *Network, car []byte) (string, map[string]string, error) {
	if _, err := indigo.VerifyCommitSignatureFromCar(ctx, resolver(n), car); err != nil {
		return "", nil, err
	}
	commit, loaded, err := indigo.LoadRepoFromCAR(ctx, bytes.NewReader(car))
	if err != nil {
		return "", nil, err
	}
	if loaded.MST.IsPartial() {
		return "", nil, errors.New("a node is missing")
	}
	if err := loaded.MST.Verify(); err != nil {
		return "", nil, err
	}
	records := map[string]string{}
	err = loaded.MST.Walk(func(key []byte, value cid.Cid) error {
		collection, rkey, err := syntax.ParseRepoPath(string(key))
		if err != nil {
			return err
		}
		record, _, err := loaded.GetRecordBytes(ctx, collection, rkey)
		records[string(key)] = string(record)
		return err
	})
	return commit.Rev, records, err
}

func trueRecords(t *testing.T, r Repo, rev Rev) map[string]string {
	t.Helper()
	all, ok := r.Records(rev)
	require.True(t, ok)
	records, last := map[string]string{}, ""
	for record := range all {
		require.Greater(t, string(record.Path), last)
		last = string(record.Path)
		records[last] = string(record.Bytes)
	}
	return records
}

// requireExportIsTruth checks that indigo accepts the repo's export, and finds in it the true records.
func requireExportIsTruth(t *testing.T, r Repo) {
	t.Helper()
	rev, records, err := loadExport(t.Context(), r.net, get(t, r.url("getRepo")).body)
	require.NoError(t, err)
	require.Equal(t, r.State().Rev.String(), rev)
	require.Equal(t, trueRecords(t, r, r.State().Rev), records)
}

type subscription struct {
	t      testing.TB
	socket *websocket.Conn
}

func subscribe(t testing.TB, relay, query string) subscription {
	t.Helper()
	socket, resp, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(relay, "http")+syncPrefix+"subscribeRepos"+query, nil)
	require.NoError(t, err)
	resp.Body.Close()
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(2*time.Minute)))
	return subscription{t, socket}
}

type message struct {
	kind string // "garbage" if it does not decode
	body []byte

	Seq    int64  `cbor:"seq"`
	Rev    string `cbor:"rev"`
	Name   string `cbor:"name"`
	Error  string `cbor:"error"`
	Active bool   `cbor:"active"`
	Status string `cbor:"status"`
	Blocks []byte `cbor:"blocks"`
}

func (s subscription) next() (m message) {
	s.t.Helper()
	_, data, err := s.socket.ReadMessage()
	require.NoError(s.t, err)
	var header struct {
		T string `cbor:"t"`
	}
	body, err := cbor.UnmarshalFirst(data, &header)
	if err != nil || cbor.Unmarshal(body, &m) != nil || header.T == "#unheardOf" {
		return message{kind: "garbage"}
	}
	m.kind, m.body = header.T, body
	return m
}

// drain returns every message that has been published so far.
func (s subscription) drain(n *Network) (messages []message) {
	s.t.Helper()
	n.relays[0].publish(startFrame("#end", 0, "did:example:end", ""))
	for m := s.next(); m.kind != "#end"; m = s.next() {
		messages = append(messages, m)
	}
	return messages
}

// verifyCommit has indigo check a #commit: its blocks, its ops against prevData, and its signature.
func verifyCommit(ctx context.Context, dir indigoid.Directory, m message) (*comatproto.SyncSubscribeRepos_Commit, error) {
	var commit comatproto.SyncSubscribeRepos_Commit
	if err := commit.UnmarshalCBOR(bytes.NewReader(m.body)); err != nil {
		return nil, err
	}
	if commit.PrevData == nil && commit.Since != nil {
		return &commit, errors.New("no prevData")
	}
	for _, op := range commit.Ops {
		if op.Action != "create" && op.Prev == nil {
			return &commit, errors.New("no prev")
		}
	}
	if _, err := indigo.VerifyCommitMessage(ctx, &commit); err != nil {
		return &commit, err
	}
	return &commit, indigo.VerifyCommitSignature(ctx, dir, &commit)
}

// listAll pages through a server's listRepos.
func listAll(t *testing.T, origin string, limit int) map[string]listedRepo {
	t.Helper()
	all := map[string]listedRepo{}
	for cursor := ""; ; {
		page := decode[repoPage](t, get(t, origin+syncPrefix+"listRepos?limit="+strconv.Itoa(limit)+"&cursor="+url.QueryEscape(cursor)))
		for _, entry := range page.Repos {
			require.NotContains(t, all, entry.DID)
			all[entry.DID] = entry
		}
		if cursor = page.Cursor; cursor == "" {
			return all
		}
	}
}

func readFile(t *testing.T, name string) string {
	t.Helper()
	data, err := os.ReadFile(name)
	require.NoError(t, err)
	return string(data)
}
