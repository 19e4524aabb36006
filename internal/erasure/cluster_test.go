package erasure_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/cli"
	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

const asNode = "ERASURE_TEST_NODE"

var program = cli.Program{Name: "hoarder", Apps: []atmirror.AppConfig{{Name: "hoarder", App: atmirror.AppFunc(hoard)}}}

func TestMain(m *testing.M) {
	if os.Getenv(asNode) != "" {
		cli.Main(program)
	}
	os.Exit(m.Run())
}

var places = []string{"private key", "private value", "index key", "index value", "counter", "log"}

// word is a person's own text in one of the places where an app can put it.
func word(did, place string) []byte {
	sum := sha256.Sum256([]byte(did + place))
	return base32.StdEncoding.AppendEncode(nil, sum[:20])
}

// hoard cleans up nothing but its counter.
func hoard(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
	b.Put(word(c.DID, "private key"), word(c.DID, "private value"))
	b.Index(word(c.DID, "index key"), word(c.DID, "index value"))
	b.Append(word(c.DID, "log"))
	if c.Kind == atmirror.Purge {
		b.Add(word(c.DID, "counter"), -1)
	} else if c.Since == 0 {
		b.Add(word(c.DID, "counter"), 1)
	}
	return nil
}

type node struct {
	*testenv.Process
	t              *testing.T
	dir, web, name string
	args           []string
}

func (n *node) start(env ...string) {
	cmd := exec.Command(os.Args[0], n.args...)
	cmd.Env = append(append(os.Environ(), asNode+"=1"), env...)
	n.Process = testenv.Start(n.t, cmd)
}

func (n *node) get(t require.TestingT, path string, reply any) {
	resp, err := http.Get("http://" + n.web + path)
	require.NoError(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, resp.StatusCode, "%s", body)
	require.NoError(t, json.Unmarshal(body, reply))
}

func (n *node) command(args ...string) string {
	var out bytes.Buffer
	mirrortest.Eventually(n.t, func(c *assert.CollectT) {
		out.Reset()
		require.NoError(c, program.Run(n.t.Context(), append(args, "--node", n.web), &out, io.Discard))
	})
	return out.String()
}

func (n *node) awaitBalance() {
	mirrortest.Eventually(n.t, func(c *assert.CollectT) {
		var status struct{ Balanced bool }
		n.get(c, "/v1/cluster", &status)
		require.True(c, status.Balanced)
	})
}

func startTrio(t *testing.T, net *sim.Network) (nodes []*node) {
	port := testenv.FreePorts(t, 6)
	address := func(i int) string { return "127.0.0.1:" + strconv.Itoa(port+i) }
	for i := range 3 {
		n := &node{t: t, dir: t.TempDir(), web: address(3 + i), name: address(i)}
		n.args = []string{
			"run", "--data", n.dir, "--listen", n.web, "--peer-listen", n.name, "--join", address(0) + "," + address(1) + "," + address(2),
			"--relay", net.RelayURL(), "--plc", net.DirectoryURL(), "--allow-net", net.AllowNet(),
			"--secret", "a secret for three nodes", "--shards", "2", "--dead-after", "3s", "--cache", "8MiB",
		}
		nodes = append(nodes, n)
	}
	return nodes
}

// textsOf returns what is a person's alone: the beginnings of their posts, their handle and key, and the app's words.
func textsOf(t *testing.T, n *node, net *sim.Network, person int) (texts []string) {
	repo := net.Repo(person)
	var info struct{ Handle, Rev string }
	var document struct {
		VerificationMethod []struct{ PublicKeyMultibase string }
	}
	var posts struct {
		Records []struct{ Value struct{ Text string } }
	}
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		n.get(c, "/v1/repos/"+repo.DID(), &info)
		require.Equal(c, repo.State().Rev.String(), info.Rev)
		require.NotEmpty(c, info.Handle)
		n.get(c, "/resolve/"+repo.DID(), &document)
		n.get(c, "/xrpc/com.atproto.repo.listRecords?limit=100&collection=app.bsky.feed.post&repo="+repo.DID(), &posts)
	})
	for _, post := range posts.Records {
		if text := post.Value.Text; len(text) >= 60 {
			texts = append(texts, text[:60])
		}
	}
	require.Greater(t, len(texts), 5)
	for _, place := range places {
		texts = append(texts, string(word(repo.DID(), place)[8:])) // Keys share their beginnings with their neighbours.
	}
	return append(texts, info.Handle, document.VerificationMethod[0].PublicKeyMultibase)
}

// awaitErased searches each node's files as soon as it is reported to be rid of a person.
func awaitErased(t *testing.T, asked *node, nodes []*node, did string, texts []string) {
	for left := slices.Clone(nodes); len(left) > 0; {
		var clean int
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			var report erasure.Report
			asked.get(c, "/v1/repos/"+did+"/erasure", &report)
			clean = slices.IndexFunc(left, func(n *node) bool {
				return slices.Contains(report.Nodes, erasure.Node{Name: n.name, State: erasure.Erased})
			})
			require.GreaterOrEqual(c, clean, 0, "%+v", report)
		})
		require.Empty(t, readDisk(t, left[clean].dir).find(texts), left[clean].name)
		left = slices.Delete(left, clean, clean+1)
	}
}

func TestNoFileOfAnyNodeHoldsAnErasedPerson(t *testing.T) {
	t.Parallel()
	network := sim.Config{Seed: 17, Repos: sim.ReposConfig{Count: 4, MedianRecords: 400, MaxRecords: 400, Active: 4, ActiveRecords: 400}}
	network.Directory.Handles = true
	net, err := sim.Start(t.Context(), network)
	require.NoError(t, err)
	t.Cleanup(net.Close)
	nodes := startTrio(t, net)
	first, crashing, absent := nodes[0], nodes[1], nodes[2]
	first.start()
	crashing.start(crashpoint.Env + "=wipe-midway")
	absent.start()
	first.awaitBalance()
	var texts [3][]string
	for person := range texts {
		textsOf(t, first, net, person)
		require.NoError(t, net.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(person), Count: 30}))
		texts[person] = textsOf(t, first, net, person)
	}
	for _, n := range nodes {
		mirrortest.Eventually(t, func(c *assert.CollectT) { require.Empty(c, readDisk(t, n.dir).lacks(texts[0])) })
	}

	did := net.Repo(0).DID()
	first.command("erase", "--no-wait", did)
	require.NoError(t, net.Inject(sim.Fault{Kind: "commits", Repo: "0", Count: 5}))
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		first.get(c, "/v1/repos/"+did+"/erasure", new(erasure.Report)) // Being asked makes a node look.
		select {
		case <-crashing.Done():
		default:
			c.Errorf("it has not come to its crash point")
		}
	})
	require.NotEmpty(t, readDisk(t, crashing.dir).find(texts[0]), "it was killed too late to tell anything")
	crashing.start()
	awaitErased(t, first, nodes, did, texts[0])

	// That has put everyone else into the store's files, so the search is shown to see into those.
	first.awaitBalance()
	did = net.Repo(1).DID()
	require.Error(t, absent.Stop(syscall.SIGKILL))
	require.Empty(t, readDisk(t, absent.dir).only(".sst", ".blob", ".packs").lacks(texts[1]))
	out := first.command("erase", did)
	require.Contains(t, out, "the last byte has left")
	require.Contains(t, out, fmt.Sprintf("Node %s is down", absent.name))
	for _, n := range nodes[:2] {
		require.Empty(t, readDisk(t, n.dir).find(texts[1]), n.name)
	}
	absent.start()
	awaitErased(t, first, nodes[2:], did, texts[1])

	for _, n := range nodes {
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			files := readDisk(t, n.dir)
			require.Empty(c, files.lacks(texts[2]), "a neighbour has gone too")
			require.Empty(t, files.find(slices.Concat(texts[0], texts[1])))
		})
	}
	require.Contains(t, strings.Join(strings.Fields(absent.command("repo", did)), " "), "Account erased")
}
