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
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
)

var updateManual = flag.Bool("update", false, "rewrite the generated part of the manual")

func TestTheManualHasEveryCommandAndFlag(t *testing.T) {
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

func commandReference(all []*kong.Node) string {
	var page strings.Builder
	escape := strings.NewReplacer("*", `\*`, "|", `\|`).Replace
	flagTable := func(title string, flags []*kong.Flag) {
		fmt.Fprintf(&page, "\n### %s\n\n| Flag | Meaning |\n|---|---|\n", title)
		for _, f := range flags {
			fmt.Fprintf(&page, "| `%s` | %s |\n", strings.TrimSpace("--"+f.Name+" "+cmp.Or(f.PlaceHolder, strings.ReplaceAll(f.Enum, ",", `\|`))), escape(f.Help))
		}
	}

	page.WriteString("\n## Commands\n\n| Command | What it does | Its argument |\n|---|---|---|\n")
	for _, command := range all {
		usage, argument := command.Path(), ""
		for _, arg := range command.Positional {
			name := strings.NewReplacer("<", "", ">", "").Replace(strings.ToUpper(arg.Summary()))
			usage += " " + cmp.Or(escape(strings.ReplaceAll(arg.Enum, ",", "|")), name)
			if arg.Enum == "" && len(strings.Fields(arg.Help)) > 2 { // "The app." says no more than its name.
				argument += arg.Help + " "
			}
		}
		fmt.Fprintf(&page, "| `%s` | %s | %s|\n", usage, escape(command.Help), escape(argument))
	}

	page.WriteString("\n## Settings of a node\n")
	settings := all[slices.IndexFunc(all, func(n *kong.Node) bool { return n.Name == "run" })].Flags
	var groups []string
	for _, f := range settings {
		if title := f.Group.Title; !slices.Contains(groups, title) {
			groups = append(groups, title)
			flagTable(title, slices.DeleteFunc(slices.Clone(settings), func(f *kong.Flag) bool { return f.Group.Title != title }))
		}
	}

	page.WriteString("\n## Flags of other commands\n")
	for _, command := range all {
		// The introduction covers the flags that most commands share.
		own := slices.DeleteFunc(slices.Clone(command.Flags), func(f *kong.Flag) bool {
			return slices.Contains([]string{"node", "password", "json"}, f.Name) ||
				slices.ContainsFunc(settings, func(setting *kong.Flag) bool { return setting.Help == f.Help })
		})
		if len(own) > 0 {
			flagTable("`"+command.Path()+"`", own)
		}
	}
	return page.String()
}
