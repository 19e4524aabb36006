package record

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/wire"
)

// hostAsNode returns a recorder whose one node is the network's own host, which is right by definition.
func hostAsNode(t *testing.T) *recorder {
	network, err := sim.Start(t.Context(), sim.Config{Seed: 1, Repos: sim.ReposConfig{Count: 5, MaxRecords: 200}, Hosts: []sim.HostGroup{{}}})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	node := strings.TrimPrefix(network.Hosts()[0].URL, "http://")
	return &recorder{cfg: Config{Nodes: []string{node}}, net: network, client: &http.Client{}}
}

func TestExportsAgreeWithTheTruth(t *testing.T) {
	r := hostAsNode(t)
	r.read(t.Context(), 0, Read{Kind: Export, Repo: 2})
	for range 20 {
		require.NoError(t, r.net.Inject(sim.Fault{Kind: "big-commit", Repo: "2"}))
		r.read(t.Context(), 0, Read{Kind: Export, Repo: 2})
	}
	r.writeTruth()
	require.Empty(t, r.rec.Failures)
	require.Len(t, r.rec.Repos[2].Revs, 21)
	for i, want := range r.rec.Repos[2].Revs {
		require.Equal(t, want.Rev, r.rec.Reads[i].Rev)
		require.Equal(t, want.Digest, r.rec.Reads[i].Digest)
	}
}

func TestTheTruthHasStatusesAndPurges(t *testing.T) {
	r := hostAsNode(t)
	for _, f := range []sim.Fault{{Kind: "takedown", Repo: "0"}, {Kind: "delete", Repo: "1"}, {Kind: "replay-delete", Repo: "2"}} {
		require.NoError(t, r.net.Inject(f))
	}
	r.read(t.Context(), 0, Read{Kind: LatestCommit})
	require.NoError(t, r.net.Inject(sim.Fault{Kind: "activate", Repo: "0"}))
	r.writeTruth()
	read, span := r.rec.Reads[0], r.rec.Repos[0].Hidden
	require.Equal(t, sim.StatusTakendown, read.Hidden)
	require.Equal(t, sim.StatusTakendown, span.Status)
	require.Less(t, span.To, Never)
	for i := range r.rec.Repos {
		repo := &r.rec.Repos[i]
		require.Equal(t, i == 1, repo.Deleted())
		require.Equal(t, r.finalPart(r.net.Repo(i)), repo.Revs[len(repo.Revs)-1].Part)
	}
}

func TestPages(t *testing.T) {
	r := hostAsNode(t)
	var reply string
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, reply) }))
	defer node.Close()
	r.cfg.Nodes[0] = node.Listener.Addr().String()
	row := func(key, text string) string {
		return fmt.Sprintf(`{"uri":"at://%s/%s%s","text":%q}`, r.net.Repo(0).DID(), postPrefix, key, text)
	}
	for _, c := range [][2]string{
		{`{"cursor":"c","posts":[` + row("5", "b a") + `]}`, "found"},
		{`{"cursor":"c","posts":[` + row("4", "a b") + `]}`, "missed"},
		{`{"posts":[]}`, "missed"},
		{`{"cursor":"c","posts":[` + row("6", "a b") + `]}`, "nothing"},
		{`{"cursor":"c","posts":[]}`, "nothing"},
		{`{"posts":[` + row("5", "a") + `]}`, "malformed"},
		{`{"records":[` + row("6", "") + "," + row("4", "") + `]}`, "missed"},
		{`{"records":[` + row("4", "") + "," + row("6", "") + `]}`, "malformed"},
	} {
		reply, r.rec = c[0], Record{}
		if strings.Contains(reply, "posts") {
			r.search(t.Context(), 0, &post{Path{Path: postPrefix + "5"}, 1, []byte(`{"text":"A, b"}`)})
		} else {
			r.read(t.Context(), 0, Read{Kind: ListRecords, Path: postPrefix + "5"})
		}
		got := "nothing"
		switch {
		case len(r.rec.Failures) > 0 && r.rec.Failures[0].Malformed:
			got = "malformed"
		case len(r.rec.Reads) > 0 && (r.rec.Reads[0].Missed || r.rec.Reads[0].Digest == 0):
			got = "missed"
		case len(r.rec.Reads) > 0:
			got = "found"
		}
		require.Equal(t, c[1], got, reply)
	}
}

func TestDamagedExportsAreRefused(t *testing.T) {
	r := hostAsNode(t)
	did := r.net.Repo(0).DID()
	car, err := r.send(t.Context(), 0, http.MethodGet, "/xrpc/com.atproto.sync.getRepo?did="+did, nil)
	require.NoError(t, err)
	_, _, err = readExport(t.Context(), car, r.net.Repo(1).DID())
	require.Error(t, err, "another repo's")
	for n := range len(car) {
		if n > 2000 && n < len(car)-2000 {
			continue // the ends have every kind of block, and the cuts between them
		}
		_, _, err = readExport(t.Context(), car[:n], did)
		require.Error(t, err, "cut at %d", n)
	}
	car[len(car)-1]++
	_, _, err = readExport(t.Context(), car, did)
	require.Error(t, err, "a changed byte")
}

func TestMessages(t *testing.T) {
	r := hostAsNode(t)
	id := wire.Sum([]byte("\xa1\x61a\x01")).String() // {"a": 1}
	create := func(path string, n int) string {
		return fmt.Sprintf(`{"action":"create","path":%q,"cid":%q,"record":{"a":%d}}`, path, id, n)
	}
	part := func(repo int, more bool, ops string) string {
		return fmt.Sprintf(`{"kind":"snapshot","status":"active","rev":"3jzfcijpj2z2a","did":%q,"more":%t,"ops":[%s]}`, r.net.Repo(repo).DID(), more, ops)
	}
	take := func(parts ...string) (*consumer, error) {
		var m message
		require.NoError(t, json.Unmarshal([]byte(`{"cursor":"c","changes":[`+strings.Join(parts, ",")+`]}`), &m))
		c := r.newConsumer(Feed{Detail: "full"}, 0, 0)
		c.ops = hashOneIn - 1
		return c, c.take(&m, 1)
	}

	c, err := take(part(0, true, create("x/1", 1)), part(0, false, create("x/2", 1)))
	require.NoError(t, err)
	require.Len(t, c.feed.Changes, 1)
	require.Equal(t, DigestOf("x/1", id)+DigestOf("x/2", id), c.feed.Changes[0].Delta)

	for want, parts := range map[string][]string{
		"a cursor inside":   {part(0, true, "")},
		"between the parts": {part(0, true, ""), part(1, false, "")},
		"out of order":      {part(0, true, create("x/1", 1)), part(0, false, create("x/1", 1))},
		"hashes to":         {part(0, false, create("x/1", 2))},
		"record and old":    {part(0, false, `{"action":"delete","path":"x/1","prev":"b"}`)},
		"cid and prev":      {part(0, false, `{"action":"delete","path":"x/1"}`)},
		`kind "other"`:      {strings.Replace(part(0, false, ""), "snapshot", "other", 1)},
		`kind "status"`:     {strings.Replace(part(0, false, create("x/1", 1)), "snapshot", "status", 1)},
	} {
		_, err := take(parts...)
		require.ErrorContains(t, err, want)
	}
}

func TestANodeThatIsNotReadyForTheFinalReadsIsNoted(t *testing.T) {
	unready := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer unready.Close()
	r := hostAsNode(t)
	r.cfg.Nodes = []string{"127.0.0.1:0", unready.Listener.Addr().String()}
	r.readFinalState(t.Context())
	require.Empty(t, r.rec.Finishers)
	require.Equal(t, []int{1}, r.rec.Unready)
}

func TestTheTruthFollowsTheOperator(t *testing.T) {
	r := hostAsNode(t)
	require.NoError(t, r.net.Inject(sim.Fault{Kind: "big-commit", Repo: "0"}))
	given := Call{Start: now(), End: now()}
	require.NoError(t, r.net.Inject(sim.Fault{Kind: "big-commit", Repo: "0"}))
	r.orders = map[int]*Order{0: {Erase: true, Given: given}, 1: {Given: given}, 2: {Given: given, Undone: given}}
	r.writeTruth()
	require.Len(t, r.rec.Repos[0].Revs, 3, "the start, the commit before the erasure, and the purge")
	var likes int64
	for i, repo := range r.rec.Repos {
		require.Equal(t, i < 2, repo.Absent())
		if i >= 2 {
			likes += int64(repo.Revs[0].Counts[0])
		}
	}
	require.NotZero(t, r.rec.Repos[1].Revs[0].Counts[0])
	require.Equal(t, likes, r.rec.Totals["records "+Collections[0]], "the final counts leave out the erased and the hidden")
}

func TestListsAndClaimsAreRecorded(t *testing.T) {
	r := hostAsNode(t)
	did := func(repo int) string { return r.net.Repo(repo).DID() }
	replies := map[string]string{
		"/v1/exclusions?cursor=":  fmt.Sprintf(`{"erased":[%q],"blocked":[%q],"cursor":"c"}`, did(0), did(1)),
		"/v1/exclusions?cursor=c": fmt.Sprintf(`{"blocked":[%q]}`, did(2)),
		"/v1/identities":          fmt.Sprintf(`{"identities":[{"did":%q},{"did":%q,"key":"k"}]}`, did(0), did(1)),
		"/v1/status":              `{"staleness":{"live":false}}`,
		"/readyz":                 `{}`,
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		reply, ok := replies[req.RequestURI]
		if !ok {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, reply)
	}))
	defer node.Close()
	r.cfg.Nodes[0], r.ordered = node.Listener.Addr().String(), []post{{}}
	r.readExclusions(t.Context(), 0)
	r.readOrderedIdentities(t.Context(), 0)
	lists := map[string][]int32{}
	for _, list := range r.rec.Lists {
		lists[list.Kind] = list.Repos
	}
	require.Equal(t, map[string][]int32{Erased: {0}, Blocked: {1, 2}, Identified: {1}}, lists)

	for _, claim := range []Claim{Ready, Spare, Live} {
		r.probe(t.Context(), 0, claim)
	}
	require.Len(t, r.rec.Probes, 1)
	require.Equal(t, Ready, r.rec.Probes[0].Claim)
}
