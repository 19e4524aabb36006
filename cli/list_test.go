package cli

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestListsWithTheReadPassword(t *testing.T) {
	network := mirrortest.Small(3, 0)
	network.Hosts = []sim.HostGroup{{Count: 4}}
	moody := atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, _ *atmirror.Batch) error {
		if c.Kind == atmirror.Commit {
			return errors.New("not today")
		}
		return nil
	})
	m := mirrortest.Start(t, network, atmirror.Config{Password: "root", ReadPassword: "look", Apps: []atmirror.AppConfig{{Name: "moody", App: moody}}})
	t.Setenv("ATMIRROR_NODE", m.Addr())
	t.Setenv("ATMIRROR_PASSWORD", "look")
	require.Contains(t, must(t, "list", "parked"), "None.")
	require.Contains(t, must(t, "list", "unreachable"), "None.")
	fails(t, "must be one of", "list", "sad")
	fails(t, "invalid cursor", "list", "behind", "--cursor", "7")
	fails(t, "read password does not allow", "resync", m.Net.Repo(0).DID())

	var parked, down []string
	for i := range 3 {
		require.NoError(t, m.Net.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(i)}))
		parked = append(parked, m.Net.Repo(i).DID())
	}
	pages := func(state, why string, want []string) {
		slices.Sort(want)
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			assert.Regexp(c, want[0]+" .*"+why+".* "+want[1]+" .* --cursor "+want[1]+"$", must(c, "list", state, "--limit", "2"))
			rest := must(c, "list", state, "--limit", "2", "--cursor", want[1])
			assert.Contains(c, rest, "WHY "+want[2])
			assert.NotContains(c, rest, "--cursor")
		})
	}
	pages("parked", "not today", parked)
	require.Contains(t, must(t, "repo", "at://"+parked[0]+"/app.bsky.feed.post/3k"), "State parked")

	for i, host := range m.Net.Hosts()[:3] {
		require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: strconv.Itoa(i)}))
		must(t, "resync", host.URL, "--password", "root")
		down = append(down, host.URL)
	}
	pages("unreachable", "", down)
}
