package cli

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func listFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "exclusions.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// withoutPlaces gives an exported list as earlier releases wrote it.
func withoutPlaces(text string) string {
	return regexp.MustCompile(`(?m)^#.*\n|,ordered_at$|,[-0-9T:.]+Z$`).ReplaceAllString(text, "")
}

func TestAListOfExclusionsIsReadAsPeopleSaveIt(t *testing.T) {
	t.Parallel()
	want := query.Exclusions{Erased: []string{alice}, Blocked: []string{"did:web:b.example"}, BlockedHosts: []string{"https://pds.example"}}
	for _, text := range []string{
		"# mine\nerased," + alice + "\nblocked,did:web:b.example # spam\n\nblocked,https://pds.example\n",
		"\ufeff\"Erased\";\"" + alice + "\";;\r\nBLOCKED\tdid:web:b.example\r\n;;\r\n blocked\u00a0 https://pds.example",
		"DID,Status,Why\n" + alice + ",erased,asked by mail\ndid:web:b.example,blocked,\nhttps://pds.example,blocked,\"spam, mostly\"",
		"erased," + alice + ",see https://tickets.example/12\nblocked,did:web:b.example,\"two\r\nlines, \"\"quoted\"\"\"\nblocked,https://pds.example,a 5\" disk",
		"Ticket;Asked by;DID or host;Status\nno. #1;did:web:c.example;" + alice + ";erased\n2;\"Smith, J.;\nlegal\";did:web:b.example;blocked\n3;https://c.example;https://pds.example;Blocked\n",
		"status,name\rerased," + alice + "\r\"# more\",,\rstatus,name\r# \"\rblocked,did:web:b.example\rhttps://pds.example blocked",
		"status,name,who # like erased," + alice + "\nerased," + alice + "\nblocked,did:web:b.example\nblocked,https://pds.example,jane.smith",
		"status,did,host\nerased," + alice + "\nblocked,did:web:b.example\nblocked,https://pds.example,# where did:web:c.example was",
		"why,ticket,name,status\nstatus unclear,case #1," + alice + ",erased\n,,did:web:b.example,blocked\n,,https://pds.example,blocked",
		"status,asked by,reporter,did,note\nerased,\"Smith, J.\",did:web:c.example," + alice + ",says \"urgent\"\nblocked,,,did:web:b.example\nblocked,,,https://pds.example",
		"Name,DID,Status,Note\nalice.example," + alice + ",erased,\"wants to be\nerased soon, see\nhttps://tickets.example/1\"\nB,did:web:b.example,blocked\n,https://pds.example,blocked",
	} {
		got, err := readExclusions(listFile(t, text))
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	for text, why := range map[string]string{
		"":                                       "is empty",
		alice:                                    "line 1: \"" + alice + "\" is not a status and one name",
		"# mine\ndeleted," + alice:               "line 2: \"deleted\" is not erased, untracked or blocked",
		"erased," + alice + ",did:web:b.example": "is not a status and one name",
		"erased," + alice[:20]:                   "is mistyped",
		"erased,alice.example,status unknown":    "line 1: \"alice.example\" is a handle",
		"erase,alice.example,status unknown":     "line 1: \"erase\" is not",
		"erased," + alice + ",\"a\nb\"\nalice,,status":           "line 3: ",
		"erased," + alice + ",\"open\nerased,alice.example\n":    "line 1: a quotation mark is left open",
		"erased," + alice + ",\"a\nerased,did:web:b.example,b\"": "line 1: a quotation mark is left open",
		"ticket,status,did\n#1,erased," + alice:                  "line 2: this may be a comment",
		"status,did\nblocked," + alice + ",https://pds.example":  "is not a status and one name",
		"blocked,https://a.example,https://b.example":            "is not a status and one name",
		"status,did,host\nblocked,,https://pds.example":          "line 2: the name is not in column 2",
		"erased,https://pds.example":                             "is not a did:plc",
		"blocked,pds.example":                                    "with its https://",
		"blocked,https://pds.example/about":                      "only a scheme, a name and a port",
	} {
		_, err := readExclusions(listFile(t, text))
		require.ErrorContains(t, err, why)
	}
}

func TestATimeMayHaveASpace(t *testing.T) {
	list, err := readExclusions(listFile(t, exportedTitle+"\nerased,did:web:a.test,2027-01-31 12:00:00Z\n"))
	require.NoError(t, err)
	require.Equal(t, "2027-01-31T12:00:00.000000Z", list.Orders[0].Place.String())
}

func TestTheTitleOfTheTimesMayBeWrittenAsWords(t *testing.T) {
	const rows = "\nerased,did:web:a.test,2027-01-31T12:00:00Z\n#unblocked,did:web:b.test,2027-01-31T13:00:00Z\n"
	want, err := readExclusions(listFile(t, exportedTitle+rows))
	require.NoError(t, err)
	require.Len(t, want.Orders, 2)
	for _, title := range []string{"Ordered At", "ordered-at", "orderedAt"} {
		got, err := readExclusions(listFile(t, "Status,Name,"+title+rows))
		require.NoError(t, err)
		require.Equal(t, want, got, title)
	}
}

func TestNoRowOfExclusionsIsDroppedOrTakenForAnother(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"status,did,host,note\nerased," + alice + ",pds.example,\"open,GH#1\nblocked,did:web:b.example,,\"5\" disk,GH#2\nblocked,,https://pds.example,see a.example",
		"status,did,host,added by,evidence\nerased," + alice + "\nblocked,did:web:b.example\nblocked,,https://pds.example,jane.smith,report.pdf",
		"status,note,ticket,did\nerased,\"open,GH#1," + alice + "\nblocked,,GH#2,did:web:b.example\nblocked,\"so\" and so,GH#3,https://pds.example\n",
		"Name,DID,Host,Status,Note\nalice.example," + alice + ",,erased,\"wants to be\nerased soon, see\nhttps://tickets.example/1\"\nB,did:web:b.example,,blocked\n,,https://pds.example,blocked",
		"status,did,host\nblocked,alice.example,https://pds.example",
		"status,did,host\nblocked,dud" + alice[3:] + ",https://pds.example",
		"status,did,host\nblocked,# to come,https://pds.example",
		"status,host,did\nblocked,https://pds.example,alice.example",
		"status,host,did\nblocked,https://pds.example," + alice[8:],
		"status,host,handle\nblocked,https://pds.example,@alice.example",
		"status,who,host\nblocked,alice.example,https://pds.example",
		"status,pds,did\nblocked,https://pds.example,alice.example",
		"status,host,note,did\nblocked,https://pds.example,\"open," + alice + "\n",
		"status,host,user_handle\nblocked,https://pds.example,alice.example",
		"status,host,author\nblocked,https://pds.example,alice.example",
		"status,host,about\nblocked,https://pds.example,@alice.example",
		"why,ticket,name,status\nstatus unclear,case #1," + alice + ",erase",
		"status,host,user\nblocked,https://pds.example,alice.example",
		"status,asked by,reporter,did,note\nerased,\"Smith, J.,did:web:b.example," + alice,
		"status,asked by,reporter,did,note\nerased,\"Smith, J.\",did:web:b.example,alice.example,says \"urgent\"",
		"reason;did;note;status\n#;" + alice + ";\"x\nerased,did:web:b.example\";untracked",
		"status,did,reporter did\nerased,alice.example,did:web:b.example",
		"status,note,ticket,did\nerased,\"open,GH#1," + alice + "\nerased,shut\",GH#2,did:web:b.example",
		"note,ticket,status,did\n\"open,GH#1,erased," + alice + "\nshut\",GH#2,erased,did:web:b.example",
		"ticket,status,did,note\nGH#1,erased," + alice + ",\"open\nGH#2,erased,did:web:b.example,shut\"",
		"status,did,note\nerased," + alice + ",\"open\nerased,alice.example,shut\"",
		"status,did,note\nerased," + alice + ",\"open\nerase,did:web:b.example,shut\"",
	} {
		got, err := readExclusions(listFile(t, text))
		assert.ErrorContains(t, err, ".csv line ", "%q gave %v", text, got)
	}
}

// hears reads a WebSocket, and acks as Tap's clients do if asked to, until a message has all of some texts.
func hears(t *testing.T, conn *websocket.Conn, acks bool, texts ...string) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testenv.Patience)))
	for missing := true; missing; {
		_, message, err := conn.ReadMessage()
		require.NoError(t, err, texts)
		if id, _, _ := bytes.Cut(message, []byte(",")); acks {
			require.NoError(t, conn.WriteMessage(websocket.TextMessage, []byte(string(id)+`,"type":"ack"}`)))
		}
		missing = false
		for _, text := range texts {
			missing = missing || !bytes.Contains(message, []byte(text))
		}
	}
}

func TestEveryKindOfConsumerHearsOfHidingAndErasure(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, sim.Config{Seed: 5, Repos: sim.ReposConfig{Count: 1, MaxRecords: 10}}, atmirror.Config{Shards: 1})
	did := m.Net.Repo(0).DID()
	dial := func(path string) *websocket.Conn {
		conn, resp, err := websocket.DefaultDialer.Dial("ws://"+m.Addr()+path, nil)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, resp.Body.Close())
		return conn
	}
	feed, tap, jetstream := dial("/v1/feed/mine"), dial("/channel"), dial("/subscribe?cursor=1")
	hears(t, feed, false, did)
	hears(t, tap, true, did)

	must(t, "hide", "at://"+did+"/app.bsky.feed.post/1", "--node", m.Addr())
	hears(t, feed, false, did, `"status":"blocked"`)
	hears(t, tap, true, did, `"status":"takendown"`)
	hears(t, jetstream, false, did, `"status":"takendown"`)
	require.Equal(t, "RepoTakendown", m.Refusal("/xrpc/com.atproto.sync.getRepo?did="+did))
	require.Contains(t, must(t, "repo", did, "--node", m.Addr()), "Why the operator has hidden the account Account blocked")

	// Tap has no word for an untracked repo, so its client still has the records.
	must(t, "untrack", did, "--node", m.Addr())
	hears(t, feed, false, did, `"status":"untracked"`)
	fails(t, "has not been erased", "unerase", did, "--node", m.Addr())
	must(t, "erase", "--no-wait", did, "--node", m.Addr())
	hears(t, feed, false, did, `"kind":"purge"`, `"status":"erased"`)
	hears(t, tap, true, did, `"status":"deleted"`)
	hears(t, jetstream, false, did, `"status":"deleted"`)
	require.Equal(t, "RepoNotFound", m.Refusal("/xrpc/com.atproto.sync.getRepo?did="+did))
	require.Equal(t, "RepoNotFound", m.Refusal("/info/"+did))

	// No order that is without effect is answered with success.
	fails(t, "the account is erased", "resync", did, "--node", m.Addr())
	require.Contains(t, must(t, "track", did, "--node", m.Addr()), "Repos tracked: 0. Erased, and left out until you unerase them: 1.")
}

func TestNeitherARestoreNorASeedBringsBackWhatIsExcluded(t *testing.T) {
	t.Parallel()
	network := sim.Config{Seed: 6, Repos: sim.ReposConfig{Count: 8, MaxRecords: 10}, Hosts: []sim.HostGroup{{Count: 2}}}
	m := mirrortest.Start(t, network, atmirror.Config{})
	var onHost [2][]string
	for i := range m.Net.NumRepos() {
		repo := m.Net.Repo(i)
		onHost[repo.State().Host] = append(onHost[repo.State().Host], repo.DID())
	}
	host, dids := m.Net.Hosts()[1].URL, onHost[0]
	_, backup := m.Get("/v1/backup")
	start := func(cfg atmirror.Config, backup []byte) *atmirror.Engine {
		cfg.Dir, cfg.Listen, cfg.Shards, cfg.Logger = t.TempDir(), "127.0.0.1:0", 4, slog.New(slog.DiscardHandler)
		cfg.Relays, cfg.PLC, cfg.AllowNet = []string{m.Net.RelayURL()}, m.Net.DirectoryURL(), []netip.Prefix{netip.MustParsePrefix(m.Net.AllowNet())}
		if backup != nil {
			require.NoError(t, atmirror.Restore(t.Context(), cfg, bytes.NewReader(backup)))
		}
		engine, err := atmirror.Start(t.Context(), cfg)
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, engine.Close()) })
		return engine
	}
	export := func(node string) string {
		var out bytes.Buffer
		require.NoError(t, Program{}.Run(t.Context(), []string{"exclusions", "export", "--node", node}, &out, io.Discard))
		return out.String()
	}
	unaware := start(atmirror.Config{NoExclusions: true}, backup)

	must(t, "erase", "--no-wait", dids[0], "--node", m.Addr())
	must(t, "untrack", dids[1], "--node", m.Addr())
	must(t, "hide", dids[2], "--node", m.Addr())
	fails(t, "If that is a handle", "hide", "alice.example", "--node", m.Addr())
	require.Contains(t, must(t, "hide", host, "--node", m.Addr()), "there: 4.")
	require.Contains(t, must(t, "status", "--host", host, "--node", m.Addr()), "blocked")
	text := export(m.Addr())
	require.Equal(t, exclusionsTitle+"\nerased,"+dids[0]+"\nuntracked,"+dids[1]+"\nblocked,"+dids[2]+"\nblocked,"+host+"\n", withoutPlaces(text))
	list, err := readExclusions(listFile(t, text))
	require.NoError(t, err)

	servesNone := func(e *atmirror.Engine) {
		for _, did := range append(dids[:3:3], onHost[1]...) {
			info, _ := e.Reader("").Repo(t.Context(), did) // It may not know of it.
			require.False(t, info.Loaded && info.Active, did)
		}
		require.Equal(t, text, export(e.Addr()))
	}
	servesNone(start(atmirror.Config{Exclusions: atmirror.Exclusions(list)}, backup))
	seeded := start(atmirror.Config{Exclusions: atmirror.Exclusions(list), SeedFrom: "http://" + unaware.Addr()}, nil)
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		info, err := seeded.Reader("").Repo(t.Context(), dids[3])
		require.True(c, err == nil && info.Loaded)
		for _, did := range onHost[1] {
			info, err = seeded.Reader("").Repo(t.Context(), did)
			require.True(c, err == nil && info.Status == "blocked")
		}
	})
	servesNone(seeded)
	require.Contains(t, must(t, "exclusions", "import", listFile(t, text), "--node", unaware.Addr()), "Erased: 1. Untracked: 1. Blocked: 1 accounts and 1 hosts.")
	servesNone(unaware)
}

func TestAMistypedDIDIsRefusedAndOneThatGotInCanBeRemoved(t *testing.T) {
	t.Parallel()
	network := sim.Config{Seed: 5, Repos: sim.ReposConfig{Count: 1, MaxRecords: 10}}
	m := mirrortest.Start(t, network, atmirror.Config{Shards: 1})
	node, short, key, capitals := client{Node: nodeNames(m.Addr())}, alice[:20], "did:key:z6Mk", "did:plc:"+strings.ToUpper(alice[8:])
	export := func() string {
		var out bytes.Buffer
		require.NoError(t, Program{}.Run(t.Context(), []string{"exclusions", "export", "--node", m.Addr()}, &out, io.Discard))
		return withoutPlaces(out.String())
	}
	for _, did := range []string{short, key, capitals} {
		for _, path := range []string{"/v1/repos/erase", "/v1/repos/hide", "/v1/repos/untrack", "/repos/remove"} {
			assert.ErrorContains(t, node.call(t.Context(), http.MethodPost, path, map[string][]string{"dids": {alice, did}}, nil), did, path)
		}
		for _, status := range []string{"erased", "blocked", "untracked"} {
			assert.ErrorContains(t, node.call(t.Context(), http.MethodPost, "/v1/exclusions", map[string][]string{status: {alice, did}}, nil), did, status)
		}
	}
	require.Equal(t, exclusionsTitle+"\n", export())

	// The last release took such orders, and wrote them into its lists.
	old := exclusionsTitle + "\nerased," + alice + "\nuntracked," + key + "\nblocked," + capitals + "\nblocked," + short + "\n"
	orders := atmirror.Exclusions{Erased: []string{alice}, Untracked: []string{key}, Blocked: []string{capitals, short}}
	m = mirrortest.Start(t, network, atmirror.Config{Shards: 1, Exclusions: orders})
	require.Equal(t, old, export())
	fails(t, "line 3", "exclusions", "import", listFile(t, old), "--node", m.Addr()) // A person writes just such a file.

	// The mirror has repos of these names, so orders about them are taken.
	more := map[string][]string{"erased": {alice}, "untracked": {short}, "blocked": {capitals, short}}
	require.NoError(t, client{Node: nodeNames(m.Addr())}.call(t.Context(), http.MethodPost, "/v1/exclusions", more, nil))
	require.ElementsMatch(t, strings.Split(old+"untracked,"+short+"\n", "\n"), strings.Split(export(), "\n"))

	fails(t, "is mistyped", "unhide", short+"a", "--node", m.Addr())
	must(t, "unhide", short, "--node", m.Addr())
	must(t, "unhide", capitals, "--node", m.Addr())
	must(t, "track", key, "--node", m.Addr())
	must(t, "track", short, "--node", m.Addr())
	require.Equal(t, exclusionsTitle+"\nerased,"+alice+"\n", export())
}

func TestATimeAmongTheNotesOfAListWithoutTitlesDatesNoOrder(t *testing.T) {
	want, err := readExclusions(listFile(t, "erased,did:web:a.test\n"))
	require.NoError(t, err)
	got, err := readExclusions(listFile(t, "erased,did:web:a.test,2026-12-01T09:30:00Z\n"))
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestATimeThatMayBeANoteOrAnOrdersIsRefusedUnlessTheListIsAnExport(t *testing.T) {
	for _, at := range []string{"2026-12-01T09:30:00.000Z", "2026-12-01 09:30:00.123456+00:00", "2026-12-01T09:30:00.123456Z"} {
		row := "erased,did:web:a.test," + at + "\n"
		_, err := readExclusions(listFile(t, "blocked,did:web:b.test\n"+row))
		require.ErrorContains(t, err, "line 2: its time may be a note")
		noted, err := readExclusions(listFile(t, "status,name,note\n"+row))
		require.NoError(t, err)
		require.Equal(t, []string{"did:web:a.test"}, noted.Erased)
		sorted, err := readExclusions(listFile(t, row+exportedTitle))
		require.NoError(t, err)
		require.Len(t, sorted.Orders, 1)
	}
}
