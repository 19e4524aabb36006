package cli

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// hoarder keeps a text about each record everywhere that an app can, and never cleans up.
var hoarder = atmirror.AppConfig{Name: "hoarder", App: atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
	for op := range c.Ops {
		text := []byte("hoard " + c.DID)
		b.Append(text)
		b.Put([]byte(op.Path), append(text, op.Path...))
		b.Index([]byte(op.Path), append(text, op.Path...))
		b.Add([]byte("ops"), 1)
	}
	return nil
})}

// answers is what a node says of each repo and of the hoarder's rows.
func answers(t *testing.T, m *mirrortest.Mirror) (all []string) {
	for i := range m.Net.NumRepos() {
		code, car := m.Get("/xrpc/com.atproto.sync.getRepo?did=" + m.Net.Repo(i).DID())
		all = append(all, fmt.Sprint(code), string(car))
	}
	sums, err := m.Reader(hoarder.Name).Sum(t.Context(), [][]byte{[]byte("ops")})
	require.NoError(t, err)
	entries, err := m.Reader(hoarder.Name).Scan(t.Context(), atmirror.Range{Limit: 100_000})
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	for _, e := range entries {
		all = append(all, e.DID+string(e.Value))
	}
	return append(all, fmt.Sprint(sums))
}

func read(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestBackupsOfChanges(t *testing.T) {
	t.Parallel()
	cfg := atmirror.Config{Dir: t.TempDir(), Apps: []atmirror.AppConfig{hoarder}}
	network := mirrortest.Small(3, 0)
	network.Traffic = []sim.Phase{{Rate: 100, For: sim.Duration(300 * time.Millisecond)}}
	m, dir := mirrortest.Start(t, network, cfg), t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	backUp := func(name string, more ...string) []byte {
		must(t, append([]string{"backup", "--node", m.Addr(), at(name)}, more...)...)
		return read(t, at(name))
	}
	whole := backUp("sunday")
	require.Less(t, len(backUp("idle", "--base", at("sunday"))), len(whole)/50)

	require.NoError(t, m.Net.Play(t.Context()))
	m.Converge()
	require.Less(t, len(backUp("monday", "--base", at("idle"))), len(whole)/5)

	gone, kept := m.Net.Repo(0).DID(), m.Net.Repo(1).DID()
	for _, fault := range []sim.Fault{{Kind: "commits", Repo: "0"}, {Kind: "commits", Repo: "1"}} {
		require.NoError(t, m.Net.Inject(fault))
	}
	m.Converge()
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "delete", Repo: "0"}))
	m.Converge()
	for _, saved := range [][]byte{backUp("tuesday", "--base", at("monday")), backUp("another whole")} {
		require.True(t, bytes.Contains(saved, []byte("hoard "+kept)))
		require.False(t, bytes.Contains(saved, []byte("hoard "+gone)))
	}
	want := answers(t, m)
	fails(t, "needed to restore", "backup", "--node", m.Addr(), "--force", "--base", at("tuesday"), at("sunday"))

	data := filepath.Join(t.TempDir(), "data")
	restore := []string{"restore", at("tuesday"), "--data", data, "--no-exclusions"}
	idle := read(t, at("idle"))
	for _, damage := range []struct {
		at   int
		want string
	}{{len(idle) / 2, "idle: the backup is"}, {len(idle) - 1, `which was named "idle"`}} {
		damaged := bytes.Clone(idle)
		damaged[damage.at] ^= 1
		require.NoError(t, os.WriteFile(at("idle"), damaged, 0o600))
		fails(t, damage.want, restore...)
		fails(t, damage.want, "restore", "--check", at("tuesday"))
		fails(t, damage.want, "backup", "--node", m.Addr(), "--base", at("tuesday"), at("wednesday"))
		require.NoFileExists(t, at("wednesday"))
	}
	// Wherever the damage is, and in the newest base too.
	require.NoError(t, os.WriteFile(at("idle"), idle, 0o600))
	for _, name := range []string{"sunday", "tuesday"} {
		sound := read(t, at(name))
		for i := len(sound) / 16; i < len(sound); i += len(sound) / 8 {
			damaged := bytes.Clone(sound)
			damaged[i] ^= 1
			require.NoError(t, os.WriteFile(at(name), damaged, 0o600))
			fails(t, name+": the backup is", "backup", "--node", m.Addr(), "--base", at("tuesday"), at("wednesday"))
		}
		require.NoError(t, os.WriteFile(at(name), sound, 0o600))
	}
	backUp("idle", "--force", "--base", at("sunday"))
	fails(t, `which was named "idle"`, restore...)
	require.NoDirExists(t, data)
	require.ErrorContains(t, atmirror.Restore(t.Context(), atmirror.Config{Dir: t.TempDir(), NoExclusions: true}, bytes.NewReader(idle)), "only the changes")
	require.ErrorContains(t, atmirror.Restore(t.Context(), atmirror.Config{Dir: data}, bytes.NewReader(whole)), "or NoExclusions")
	require.NoError(t, os.WriteFile(at("renamed"), idle, 0o600))
	require.Contains(t, must(t, "restore", "--check", at("tuesday")), "is whole")
	must(t, restore...)

	require.NoError(t, m.Close())
	m.Net.Close()
	cfg.Dir, cfg.Listen, cfg.Logger = data, "127.0.0.1:0", slog.New(slog.DiscardHandler)
	cfg.Relays, cfg.PLC = []string{m.Net.RelayURL()}, m.Net.DirectoryURL()
	var err error
	m.Engine, err = atmirror.Start(t.Context(), cfg)
	require.NoError(t, err)
	defer m.Close()
	m.URL = "http://" + m.Addr()
	mirrortest.Eventually(t, func(c *assert.CollectT) { require.NoError(c, m.Ready()) })
	require.True(t, strings.Join(want, "") == strings.Join(answers(t, m), ""), "the restored node answers differently")
	fails(t, "from before a restore", "backup", "--node", m.Addr(), "--base", at("tuesday"), at("wednesday"))
	backUp("new whole")
	backUp("salvaged", "--salvage")
	fails(t, "take a whole backup", "backup", "--node", m.Addr(), "--base", at("salvaged"), at("wednesday"))
	require.NoError(t, m.Close())
	backUp("from the disk", "--salvage", "--data", data)
	require.Contains(t, must(t, "restore", "--check", at("new whole"), "--with", at("from the disk")), "new whole gives shards [].")
	fails(t, "of different clusters", "restore", "--check", at("tuesday"), "--with", at("from the disk"))
}

func TestABackupSparesAFileThatWasMadeWhileItRan(t *testing.T) {
	t.Parallel()
	m, dir := mirrortest.Start(t, mirrortest.Small(3, 0), atmirror.Config{}), t.TempDir()
	path := filepath.Join(dir, "mirror.backup")
	_, whole := m.Get("/v1/backup")
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, os.WriteFile(path, []byte("another"), 0o600))
		_, _ = w.Write(whole)
	}))
	defer node.Close()
	fails(t, "is not replaced without --force; the backup is whole, and is in "+path+".partial-", "backup", "--node", node.URL, path)
	require.Equal(t, "another", string(read(t, path)))
	kept, err := filepath.Glob(path + ".partial-*")
	require.NoError(t, err)
	require.Equal(t, whole, read(t, kept[0]))
}
