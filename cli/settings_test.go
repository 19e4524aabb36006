package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// valuesFor returns what can be given to a flag: one value, or two for a list. None is its default.
func valuesFor(f *kong.Flag) []string {
	switch {
	case f.Enum != "":
		return slices.DeleteFunc(f.EnumSlice(), func(s string) bool { return s == f.Default })[:1]
	case f.IsSlice() || f.Name == "node":
		return []string{"a.test:1", "b.test:2"}
	}
	return []string{cmp.Or(map[reflect.Type]string{
		reflect.TypeFor[bool](): "true", reflect.TypeFor[int](): "7", reflect.TypeFor[time.Duration](): "7s", reflect.TypeFor[byteSize](): "7MB",
	}[f.Target.Type()], "/some/text")}
}

// The manual says that a setting comes from its flag, else its variable, else the file, and that a list's flag can be repeated.
func TestEveryCommandTakesEachSettingFromItsFlagVariableOrFile(t *testing.T) {
	// The manual names these. A node's own directory and list would be the wrong ones there.
	onlyFlags := []string{"backup data", "cluster recover exclusions", "cluster recover no-exclusions"}
	var out bytes.Buffer
	p := Program{Name: "atmirror"}
	model, err := p.parser(t.Context(), &out, &out, func(int) {})
	require.NoError(t, err)
	known := map[string]bool{}
	eachFlag(model.Model, func(f *kong.Flag) { known[f.Name] = known[f.Name] || isSetting(f) })
	for _, c := range model.Model.Leaves(true) {
		args := strings.Fields(c.Path())
		for _, arg := range c.Positional {
			args = append(args, cmp.Or(strings.Split(arg.Enum, ",")[0], "1"))
		}
		for _, f := range c.Flags {
			if !known[f.Name] || slices.Contains(onlyFlags, c.Path()+" "+f.Name) {
				continue
			}
			parsed := func(more ...string) any {
				parser, err := p.parser(t.Context(), &out, &out, func(int) {})
				require.NoError(t, err)
				ctx, err := parser.Parse(slices.Concat(args, more))
				require.NoError(t, err, "%s --%s", c.Path(), f.Name)
				flags := ctx.Flags()
				return flags[slices.IndexFunc(flags, func(g *kong.Flag) bool { return g.Name == f.Name })].Target.Interface()
			}
			values := valuesFor(f)
			var repeated []string
			for _, v := range values {
				repeated = append(repeated, "--"+f.Name+"="+v)
			}
			want, text := parsed(repeated...), fmt.Sprintf("%s = '%s'", f.Name, values[0])
			if len(values) > 1 {
				text = fmt.Sprintf("%s = ['%s']", f.Name, strings.Join(values, "', '"))
			}
			assert.Equal(t, want, parsed("--config", write(t, text)), "%s: %s in the file", c.Path(), f.Name)
			t.Setenv(variableName(variablePrefix, f.Name), strings.Join(values, ","))
			assert.Equal(t, want, parsed(), "%s: the variable of %s", c.Path(), f.Name)
			t.Setenv(variableName(variablePrefix, f.Name), "")
		}
	}
}

// runBriefly returns a command's error, and all that it has said.
func runBriefly(t *testing.T, args ...string) (said string, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // One that is not refused runs until then.
	defer cancel()
	out, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer out.Close()
	err = Program{Name: "atmirror"}.Run(ctx, args, out, out)
	text, _ := os.ReadFile(out.Name())
	return fmt.Sprint(string(text), err), err
}

func TestAMistakeThatShowsOnlyAtTheStartIsOneOfUsage(t *testing.T) {
	const secret = " --secret=0123456789abcdef"
	for _, flags := range []string{
		"--listen=2480", "--listen=0.0.0.0:0", "--peer-listen=127.0.0.1:0 --join=127.0.0.1:1 --secret=short", "--peer-listen=2481 --join=127.0.0.1:1" + secret,
		"--peer-listen=127.0.0.1:0" + secret, "--relay=http://127.0.0.1:1/xrpc", "--relay-is-host=http://127.0.0.1:9", "--chosen --whole-network",
	} {
		_, err := runBriefly(t, slices.Concat([]string{"run", "--config", write(t, required), "--listen=127.0.0.1:0", "--shards=1"}, strings.Fields(flags))...)
		require.ErrorAs(t, err, &usageError{}, flags)
	}
	for _, kind := range []string{"postgres", "clickhouse"} {
		_, err := runBriefly(t, "sink", kind, "--database=mirror", "--node=127.0.0.1:1")
		require.ErrorAs(t, err, &usageError{}, kind)
	}
}

// Whatever is misread as a host here is no valid name, or is loopback.
func TestNoPartOfAPasswordIsShown(t *testing.T) {
	const node = "--node=127.0.0.1:1"
	file := "--config=" + write(t, required+"listen = '127.0.0.1:0'")
	for _, args := range [][]string{
		{"sink", "postgres", node, "--database=postgres://sink:P@hunter2@127.0.0.1:1/mirror"},
		{"sink", "postgres", node, "--database=postgres://127.0.0.1:1/hunter2@127.0.0.1:1/mirror"},
		{"sink", "postgres", node, "--database=postgres://sink:P@127.0.0.1:1/hunter2@127.0.0.1:1/mirror"},
		{"sink", "postgres", node, "--database=host=127.0.0.1 port=1 password=my hunter2 dbname=mirror"},
		{"sink", "clickhouse", node, "--database=http://127.0.0.1:1/hunter2@127.0.0.1:1/mirror"},
		{"sink", "clickhouse", node, "--database=http://127.0.0.1:1#hunter2@127.0.0.1:1/mirror"},
		{"status", "--node=http://127.0.0.1:1/hunter2@127.0.0.1:1"},
		{"status", node, "--password", "-hunter2"},
		{"status", node, "--password", "my", "hunter2"},
		{"run", file, "--relay=http://127.0.0.1:1?key=hunter2"},
		{"run", file, "--plc=http://127.0.0.1:1/hunter2@127.0.0.1:1"},
		{"run", file, "--seed-from=http://127.0.0.1:1/hunter2@127.0.0.1:1"},
		{"run", file, "--tap-webhook=http://me:P@127.0.0.1:1/hunter2@127.0.0.1:1/hook"},
	} {
		said, err := runBriefly(t, args...)
		require.ErrorAs(t, err, &usageError{}, args)
		require.NotContains(t, said, "hunter2")
	}
}
