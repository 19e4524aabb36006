package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/sim"
)

// docs/internals/field-faults.md lists these with the tests in other packages.

func TestAHostThatTheRelayDoesNotHearIsPolled(t *testing.T) {
	network := small(30, 30)
	network.Relay.ListedShare = 0.3
	network.Hosts = []sim.HostGroup{{Count: 2, NoStream: true}}
	network.Traffic = traffic(50, time.Second)
	network.Faults = []sim.Fault{{Kind: "host-mute", Host: "0", Early: true}, {Kind: "host-no-latest-commit", Host: "all", Early: true}}
	w := newWorld(t, network)
	w.converge()
	require.NoError(t, w.net.Play(t.Context()))
	w.converge()
	w.audit()
	require.Positive(t, w.node.Stats().Repairs)
}

func TestADeletionPassesAnyCollectionFilter(t *testing.T) {
	w := newWorld(t, small(31, 3), func(c *Config) {
		c.Collections = []string{"app.test.none"}
		c.Apps = []app.Config{{Name: "ledger", App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
			b.Add([]byte(c.Kind.String()+" "+c.Status), 1)
			return nil
		})}}
	})
	w.converge()
	require.NoError(t, errors.Join(w.net.Inject(sim.Fault{Kind: "delete", Repo: "0"}), w.net.Inject(sim.Fault{Kind: "takedown", Repo: "1"})))
	w.converge()
	require.Equal(t, []int64{1, 1}, w.sums("purge deleted", "status takendown"))
}

func TestEveryTestNamedForAFieldFaultExists(t *testing.T) {
	page, err := os.ReadFile("../../docs/internals/field-faults.md")
	require.NoError(t, err)
	named := regexp.MustCompile("`([a-z/]+)\\.((?:Test|Benchmark)\\w+)`").FindAllSubmatch(page, -1)
	require.NotEmpty(t, named)
	for _, match := range named {
		files, err := filepath.Glob(filepath.Join("..", string(match[1]), "*_test.go"))
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(files, func(file string) bool {
			source, err := os.ReadFile(file)
			return err == nil && bytes.Contains(source, fmt.Appendf(nil, "func %s(", match[2]))
		}), "%s", match[0])
	}
}
