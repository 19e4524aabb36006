package cli

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
)

var updateManual = flag.Bool("update", false, "rewrite the generated part of the manual")

func TestTheManualHasEveryCommandAndSetting(t *testing.T) {
	const (
		page   = "../docs/reference/configuration.md"
		renew  = "go test ./cli -run TheManual -update"
		marker = "<!-- The rest is generated from the program's help by: " + renew + " -->\n"
	)
	parser, err := kong.New(&commands{}, kong.Vars{"listen": atmirror.DefaultListen})
	require.NoError(t, err)
	text, err := os.ReadFile(page)
	require.NoError(t, err)
	introduction, _, _ := strings.Cut(string(text), marker)
	want := introduction + marker + commandReference(parser.Model.Leaves(true))
	if *updateManual {
		require.NoError(t, os.WriteFile(page, []byte(want), 0o644))
		return
	}
	require.Equal(t, want, string(text), "run: "+renew)
}

// The manual leaves most flags and arguments to --help, so each must be described there.
func TestHelpDescribesEveryFlagAndArgument(t *testing.T) {
	var help strings.Builder
	parser, err := kong.New(&commands{}, kong.Vars{"listen": atmirror.DefaultListen}, kong.Writers(&help, &help))
	require.NoError(t, err)
	squeeze := func(text string) string { return strings.Join(strings.Fields(text), "") }
	for _, command := range parser.Model.Leaves(false) {
		help.Reset()
		ctx, err := kong.Trace(parser, strings.Fields(command.Path()))
		require.NoError(t, err)
		require.NoError(t, ctx.PrintUsage(false))
		assert.False(t, command.Hidden, command.Path())
		values := slices.Clone(command.Positional)
		for _, f := range slices.Concat(command.AllFlags(false)...) {
			assert.Contains(t, help.String(), "--"+f.Name, command.Path())
			values = append(values, f.Value)
		}
		for _, v := range values {
			assert.NotEmpty(t, v.Help, "%s: %s", command.Path(), v.Name)
			assert.Contains(t, squeeze(help.String()), strings.TrimSuffix(squeeze(v.Help), "."), command.Path())
		}
	}
}

// commandReference lists the commands, and the settings of a node. The other commands' flags are left to their --help.
func commandReference(all []*kong.Node) string {
	var page strings.Builder
	escape := strings.NewReplacer("*", `\*`, "|", `\|`).Replace

	page.WriteString("\n## Commands\n\n| Command | What it does |\n|---|---|\n")
	for _, command := range all {
		usage := command.Path()
		for _, arg := range command.Positional {
			name := strings.NewReplacer("<", "", ">", "").Replace(strings.ToUpper(arg.Summary()))
			usage += " " + cmp.Or(escape(strings.ReplaceAll(arg.Enum, ",", "|")), name)
		}
		fmt.Fprintf(&page, "| `%s` | %s |\n", usage, escape(command.Help))
	}

	page.WriteString("\n## Settings of a node\n")
	settings := all[slices.IndexFunc(all, func(n *kong.Node) bool { return n.Name == "run" })].Flags
	var groups []string
	for _, f := range settings {
		if !slices.Contains(groups, f.Group.Title) {
			groups = append(groups, f.Group.Title)
		}
	}
	for _, group := range groups {
		fmt.Fprintf(&page, "\n### %s\n\n| Flag | Meaning |\n|---|---|\n", group)
		for _, f := range settings {
			if f.Group.Title == group {
				fmt.Fprintf(&page, "| `%s` | %s |\n", strings.TrimSpace("--"+f.Name+" "+cmp.Or(f.PlaceHolder, strings.ReplaceAll(f.Enum, ",", `\|`))), escape(f.Help))
			}
		}
	}
	return page.String()
}
