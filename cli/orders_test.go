package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestAnExportedListIsReadBackWhole(t *testing.T) {
	t.Parallel()
	all := orders.SetOf([]orders.Order{
		{Status: orders.Untracked, Name: alice[:20], Place: orders.Earliest}, {Status: orders.Unerased, Name: alice, Place: 1_800_000_000_000_001},
		{Status: orders.Added, Name: "did:web:b.example", Place: 7}, {Status: orders.Unblocked, Name: "https://a.example", Place: 8}, {Status: orders.Blocked, Name: "https://b.example", Place: 9},
	})
	text := exportedText(all)
	quoted := `"` + strings.NewReplacer(",", `";"`, "\n", "\"\r\n\"").Replace(strings.TrimSpace(text)) + `"`
	for _, text := range []string{text, quoted, text + text} {
		got, err := readExclusions(listFile(t, text))
		require.NoError(t, err)
		require.Equal(t, all.Sorted(), got.All())
	}
	got, err := readExclusions(listFile(t, text+"blocked,"+alice+"\n#erased,"+alice+",2027-01-01T00:00:00Z\n"))
	require.NoError(t, err)
	require.Equal(t, append(all.Sorted(), orders.Order{Status: orders.Blocked, Name: alice}), got.All())
	_, err = readExclusions(listFile(t, text+"erased,"+alice+",yesterday\n"))
	require.ErrorContains(t, err, "line 7")
}

func TestAStandingListIsNoAnswerToARestore(t *testing.T) {
	t.Parallel()
	dir := filepath.Dir(listFile(t, "erased,"+alice))
	config := filepath.Join(dir, "atmirror.toml")
	require.NoError(t, os.WriteFile(config, []byte(`exclusions = "exclusions.csv"`), 0o600))
	fails(t, "with the latest list", "restore", "none.backup", "--config", config, "--data", t.TempDir())
}

func TestAMisspeltWebDIDIsRefused(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, sim.Config{Seed: 5, Repos: sim.ReposConfig{Count: 1, MaxRecords: 10}}, atmirror.Config{Shards: 1})
	for _, name := range []string{"B.example", "b.example.", "b.example:alice", "b", "b%2Eexample", "localhost%3a80"} {
		fails(t, "is mistyped", "erase", "--no-wait", "did:web:"+name, "--node", m.Addr())
	}
	must(t, "erase", "--no-wait", "did:web:b.example", "did:web:localhost%3A80", "--node", m.Addr())
}
