package cli

import (
	"context"
	"io"
	"net/url"
	"strconv"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/server"
)

type listCmd struct {
	showFlags
	State  string `arg:"" enum:"behind,parked,failing,unreachable" help:"The repos that are behind, parked or failing, or the hosts that are unreachable."`
	Limit  int    `default:"100" placeholder:"N" help:"Most to show, up to 1000 (default ${default})."`
	Cursor string `placeholder:"TEXT" help:"Go on after this repo or host."`
}

func (c *listCmd) Run(ctx context.Context, out io.Writer) error {
	params := url.Values{"state": {c.State}, "limit": {strconv.Itoa(c.Limit)}, "cursor": {c.Cursor}}.Encode()
	if c.State == "unreachable" {
		return show(ctx, c.showFlags, "/v1/hosts?"+params, out, func(t *table, page server.Hosts) {
			t.row("HOST", "REPOS", "LAST SWEEP", "WHY")
			for _, h := range page.Hosts {
				t.row(h.Host, h.Mirrored.Known, ago(h.LastSweep), h.Error)
			}
			printEnd(t, len(page.Hosts), page.Cursor)
		})
	}
	return show(ctx, c.showFlags, "/v1/repos?"+params, out, func(t *table, page query.RepoPage) {
		t.row("REPO", "HOST", "RETRIES", "WHY")
		for _, r := range page.Repos {
			t.row(r.DID, r.Host, r.Retries, r.Why)
		}
		printEnd(t, len(page.Repos), page.Cursor)
		if page.Incomplete {
			t.row("Some may be missing: the list is still being built after an upgrade.")
		}
	})
}

func printEnd(t *table, shown int, cursor string) {
	if cursor != "" {
		t.row("For more, add --cursor " + cursor)
	} else if shown == 0 {
		t.row("None.")
	}
}
