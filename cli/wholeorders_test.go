package cli

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/orders"
)

func TestAnExportedListKeepsItsLiftingsInAnyOrderOrIsRefused(t *testing.T) {
	t.Parallel()
	want := orders.Set{}
	for i, status := range []orders.Status{orders.Erased, orders.Unerased, orders.Untracked, orders.Tracked, orders.Added, orders.Blocked, orders.Unblocked} {
		want.Add([]orders.Order{{Status: status, Name: fmt.Sprintf("did:web:%d.test", i), Place: 1.8e15 + orders.Place(i)}})
	}
	want.Add([]orders.Order{{Status: orders.Unblocked, Name: "https://pds.test", Place: 1.8e15}})
	lines := strings.Fields(exportedText(want))
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		saved := append(slices.Clone(lines[1:]), oneOf(rng, exportedTitle, exclusionsTitle, "", "# kept since 2027"))
		rng.Shuffle(len(saved), func(i, j int) { saved[i], saved[j] = saved[j], saved[i] })
		text := strings.ReplaceAll(strings.Join(saved, oneOf(rng, "\n", "\r\n")), ",", oneOf(rng, ",", ";", "\t", ", ", " , "))
		text = strings.ReplaceAll(text, "Z", oneOf(rng, "Z", "+00:00"))
		got, err := readExclusions(listFile(t, text))
		require.NoError(t, err, text)
		require.Equal(t, want, orders.SetOf(got.All()), text)
	}
	const at = "2027-01-31T12:00:00.000000Z"
	for _, text := range []string{
		"status,name\n#unblocked," + alice, exportedTitle + "\n#unblocked," + alice + ",", "status,name,date\n#unblocked," + alice + "," + at,
		"#unblocked " + alice + " " + at, "#unblocked," + alice + ",1/31/2027 12:00", "#Tracked;" + alice,
	} {
		_, err := readExclusions(listFile(t, text))
		require.Error(t, err, text)
	}
	got, err := readExclusions(listFile(t, "#added by Bob\n# unblocked,"+bob+"\n#added "+bob+" on Monday\n#blocked,"+bob+"\nerased,"+alice+",2027-01-31"))
	require.NoError(t, err)
	require.Equal(t, orders.List{Erased: []string{alice}}, got)
}

func TestAnOrderThatNoNodeHasTakenIsNoSuccess(t *testing.T) {
	t.Parallel()
	var taken atomic.Int32
	mux := http.NewServeMux()
	for _, code := range []int{301, 302, 303, 308} {
		mux.Handle(fmt.Sprintf("/%d/", code), http.RedirectHandler("/node", code))
	}
	mux.HandleFunc("/site/", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<h1>Sign in</h1>") })
	mux.HandleFunc("/node", func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.WriteString(w, `{"status":"ok"}`); r.Method == http.MethodPost {
			taken.Add(1)
		}
	})
	proxy := httptest.NewServer(mux)
	defer proxy.Close()
	for _, order := range [][]string{{"hide", alice}, {"exclusions", "import", listFile(t, "erased,"+alice)}} {
		for _, path := range []string{"/301", "/302", "/303", "/site", "/node?", "/node#"} {
			_, err := command(append(order, "--node", proxy.URL+path)...)
			require.Error(t, err, "%s at %s", order, path)
		}
		must(t, append(order, "--node", proxy.URL+"/308", "--node", proxy.URL+"/308")...)
	}
	node := "--node=" + proxy.URL + "/308"
	fails(t, "takes one node", "hide", alice, "--node=127.0.0.1:1", node)
	fails(t, "--file takes one file", "erase", "--no-wait", "--file", write(t, alice), "--file", write(t, bob), node)
	fails(t, "--config takes one file", "hide", alice, "--config", write(t, "node='127.0.0.1:1'"), "--config", write(t, ""), node)
	fails(t, "--exclusions takes one file", "cluster", "recover", "--exclusions=a", "--exclusions=b", node)
	require.EqualValues(t, 2, taken.Load())
}
