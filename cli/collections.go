package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/query"
)

const collectionsPath = "/v1/collections"

type collectionsCmd struct {
	Show showCollectionsCmd `cmd:"" default:"withargs" help:"Show the collections that the mirror keeps, and how far a change is."`
	Set  setCollectionsCmd  `cmd:"" help:"Keep these collections from now on: fetch the new ones, and drop all others."`
}

type showCollectionsCmd struct{ showFlags }

func (c *showCollectionsCmd) Run(ctx context.Context, out io.Writer) error {
	return show(ctx, c.showFlags, collectionsPath, out, printKept)
}

func printKept(t *table, k query.Kept) {
	t.row("Collections", cmp.Or(strings.Join(k.Collections, ", "), "all"))
	if k.Changing {
		t.row("Changing", fmt.Sprintf("%d%% of the repos checked, %s to fetch again", int(100*k.Checked), humanize.Comma(k.ToFetch)), k.WaitingFor)
	}
}

type setCollectionsCmd struct {
	client
	Collections string `arg:"" help:"The whole new list, like app.bsky.feed.post,app.bsky.graph.*, or * for all."`
	Drop        bool   `help:"Agree to delete the records of the collections that the list leaves out."`
}

func (c *setCollectionsCmd) Run(ctx context.Context, out io.Writer) error {
	var now query.Kept
	if err := c.call(ctx, http.MethodGet, collectionsPath, nil, &now); err != nil {
		return err
	}
	patterns := strings.Split(c.Collections, ",")
	if next, err := collections.Parse(patterns); err == nil && !c.Drop && !next.Covers(now.Collections) {
		return fmt.Errorf("the mirror keeps %s, so this would delete records, for apps and consumers too: add --drop if you mean that",
			cmp.Or(strings.Join(now.Collections, ","), "all collections"))
	}
	if err := c.call(ctx, http.MethodPost, collectionsPath, map[string]any{"collections": patterns}, nil); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, `The change has begun, and "collections" shows its progress.`)
	return err
}
