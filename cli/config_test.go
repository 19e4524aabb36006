package cli

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/larkfeed/atmirror"
)

const (
	alice = "did:plc:ewvi7nxzyoun6zhxrhs64oiz"
	bob   = "did:web:bob.example.com"
)

// settingsCmd is the run command, stopping short of running.
type settingsCmd struct {
	runCmd
	got atmirror.Config
}

func (c *settingsCmd) Run(p *Program) (err error) {
	c.got, err = c.config(p)
	return err
}

func settings(args ...string) (atmirror.Config, error) {
	cmd, out := &settingsCmd{}, &bytes.Buffer{}
	p := Program{Name: "atmirror", Commands: []Command{{Name: "settings", Flags: cmd}}}
	err := p.Run(context.Background(), append([]string{"settings"}, args...), out, out)
	return cmd.got, err
}

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

const required = "data = 'd'\nrelay = 'http://127.0.0.1:1'\nplc = 'http://127.0.0.1:2'\n"

func TestFlagBeatsVariableBeatsFile(t *testing.T) {
	path := write(t, "\ufeff"+required+"shards = 1\r\nreplicas = 1\r\ncache = '2GiB'\r\nchosen = true\r\nallow_net = ['10.0.0.0/8', '127.0.0.0/8']\r\n")
	t.Setenv("ATMIRROR_CONFIG", path)
	t.Setenv("ATMIRROR_SHARDS", "2")
	for _, name := range []string{"CACHE", "CHOSEN", "LISTEN", "DEAD_AFTER", "LOG_LEVEL"} {
		t.Setenv("ATMIRROR_"+name, "") // As good as unset.
	}
	t.Setenv("ATMIRROR_REPLICAS", "2")
	t.Setenv("ATMIRROR_JOIN", "a:1, b:2")
	cfg, err := settings("--replicas", "3", "--peer-listen", "a:1")
	require.NoError(t, err)
	require.Equal(t, 3, cfg.Replicas)
	require.Equal(t, 2, cfg.Shards)
	require.EqualValues(t, 2<<30, cfg.CacheBytes)
	require.True(t, cfg.Chosen)
	require.Len(t, cfg.AllowNet, 2)
	require.Equal(t, []string{"a:1", "b:2"}, cfg.Join)
	require.Equal(t, atmirror.DefaultListen, cfg.Listen)
	require.Equal(t, filepath.Join(filepath.Dir(path), "d"), cfg.Dir, "paths are relative to the file")
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"data = “d”":                                        "curly quote",
		"data =\u00a0'd'":                                   "non-breaking space",
		"data = 'd'":                                        "missing --relay, --plc",
		required + "shard = 4":                              `unknown setting "shard"`,
		required + "[cluster]\nshards = 4":                  "no sections",
		required + "secret = hunter2hunter2":                "line 4",
		required + "password = 1.50":                        "password is text",
		required + "webhook_url = 'x'":                      "use --tap-webhook",
		required + "shards = 'many'":                        "--shards",
		required + "listen = ['a', 'b']":                    "listen takes one value",
		required + "cache = 512":                            "with its unit",
		required + "allow-net = '10.0.0.1'":                 "like 10.0.0.0/8",
		required + "collections = 'post'":                   "app.bsky.feed.post",
		required + "seed-from = 'a.test'":                   "with its scheme",
		required + "seed-from = 'https://a:hunter2@b.test'": "user or password",
		required + "dids = 'absent.txt'":                    "absent.txt",
		required + "dead-after=5\ndead_after=5":             "set twice",
	} {
		_, err := settings("--config", write(t, text))
		require.ErrorContains(t, err, want, text)
		require.NotContains(t, err.Error(), "hunter2")
	}
	_, err := settings("--rellay", "x")
	require.ErrorContains(t, err, `did you mean "--relay"`)
	_, err = settings("-relay=x")
	require.ErrorContains(t, err, "two dashes: --relay")
	_, err = settings("--config", "absent.toml")
	require.ErrorContains(t, err, "absent.toml")
}

func TestAClustersWrongSettingIsAMistakeOfUsage(t *testing.T) {
	for _, flag := range []string{"--shards=9999", "--shards=-1", "--replicas=9", "--zone=a/b", "--join=127.0.0.1:3", "--dead-after=-1s"} {
		var out bytes.Buffer
		args := []string{"run", "--config", write(t, required), "--listen", "127.0.0.1:0", flag}
		require.ErrorAs(t, (&Program{Name: "atmirror"}).Run(t.Context(), args, &out, &out), &usageError{}, flag)
	}
}

func TestTheSettingNodeOutranksListenWhereverEachIsSet(t *testing.T) {
	t.Setenv("ATMIRROR_LISTEN", "127.0.0.1:1")
	fails(t, "127.0.0.1:2", "status", "--config", write(t, "node = '127.0.0.1:2'"))
	fails(t, "127.0.0.1:1", "status", "--config", write(t, "listen = '127.0.0.1:2'"))
	t.Setenv("ATMIRROR_NODE", "127.0.0.1:3")
	fails(t, "127.0.0.1:3", "status", "--config", write(t, "node = '127.0.0.1:2'"))
}

func TestDIDList(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(alice + "\r\n" + bob + "\r\n")
	require.NoError(t, err)
	for _, text := range []string{
		alice + "\n" + bob,
		"\ufeff# Ours\r\n\r\n " + alice + " # Alice\r\n\t" + bob + "\r\n\r\n",
		alice + "\r" + bob + "\r",
		`"` + alice + "\",,\n,,\n" + bob + ";\n",
		wide,
	} {
		dids, err := readDIDs(write(t, text))
		require.NoError(t, err, text)
		require.Equal(t, []string{alice, bob}, dids)
	}
	for line, want := range map[string]string{
		"@alice.example.com": "a handle",
		alice[:31]:           "24 characters",
		alice + " " + bob:    "one DID a line",
		"did:key:zQ3s":       "not a did:plc or a did:web",
	} {
		_, err := readDIDs(write(t, bob+"\n"+line))
		require.ErrorContains(t, err, "line 2")
		require.ErrorContains(t, err, want)
	}
	_, err = settings("--config", write(t, required), "--dids", write(t, "# none\n"))
	require.ErrorContains(t, err, "holds no DIDs")
}

func TestTapsSettingsAreExplained(t *testing.T) {
	config := write(t, required)
	for _, s := range tapSettings {
		_, err := settings("--"+s.flag+"=x", "--config", config)
		require.ErrorContains(t, err, s.instead)
	}
	for entry, want := range map[string]string{
		"TAP_DISABLE_ACKS=true":      "needs an ack",
		"TAP_FULL_NETWORK=false":     "--chosen",
		"TAP_ADMIN_PASSWORD=hunter2": "ATMIRROR_PASSWORD",
	} {
		name, value, _ := strings.Cut(entry, "=")
		t.Setenv(name, value)
		_, err := settings("--config", config)
		require.ErrorContains(t, err, name)
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), "hunter2")
		t.Setenv(name, "")
	}
	t.Setenv("TAP_DISABLE_ACKS", "false")
	t.Setenv("TAP_FULL_NETWORK", "false")
	t.Setenv("TAP_ADMIN_PASSWORD", "sesame")
	_, err := settings("--config", config, "--chosen", "--password", "sesame")
	require.NoError(t, err, "the node does what these ask")
}

func TestAMistypedVariableIsReported(t *testing.T) {
	t.Setenv("ATMIRROR_COLLECTION", "app.bsky.feed.post")
	t.Setenv("ATMIRROR_DATABASE", "another command's")
	var log bytes.Buffer
	err := Program{}.Run(t.Context(), []string{"run", "--config", write(t, required), "--listen", "nowhere"}, &log, &log)
	require.ErrorContains(t, err, "listen address")
	require.Contains(t, log.String(), "ATMIRROR_COLLECTION")
	require.NotContains(t, log.String(), "ATMIRROR_DATABASE")
}
