package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/server"
)

const (
	exclusionsTitle = "status,name"
	placeTitle      = "ordered_at"
	exportedTitle   = exclusionsTitle + "," + placeTitle

	ordersPath = "/v1/exclusions?orders=true&cursor="
)

type exclusionsCmd struct {
	Export exclusionsExportCmd `cmd:"" help:"Print the erased, untracked and blocked accounts and hosts."`
	Import exclusionsImportCmd `cmd:"" help:"Erase, untrack and hide what such a list names."`
}

type exclusionsExportCmd struct{ client }

// exclusions returns the mirror's whole list.
func (c *client) exclusions(ctx context.Context) (query.Exclusions, error) {
	return c.exclusionPages(ctx, "/v1/exclusions?cursor=")
}

func (c *client) exclusionPages(ctx context.Context, path string) (all query.Exclusions, err error) {
	for cursor, more := "", true; more; more = cursor != "" {
		page, err := c.exclusionPage(ctx, path+url.QueryEscape(cursor))
		if err != nil {
			return all, err
		}
		all.Add(append(page.Lines(orders.Unplaced), page.Orders...)...)
		cursor = page.Cursor
	}
	return all, nil
}

// exclusionPage needs every shard within one request's time. So it asks again if one is busy or changes its leader.
func (c *client) exclusionPage(ctx context.Context, path string) (query.ExclusionsPage, error) {
	const tries = 4
	return backoff.Retry(ctx, func() (page query.ExclusionsPage, err error) {
		if err = c.call(ctx, http.MethodGet, path, nil, &page); !errors.As(err, new(unavailable)) && !errors.Is(err, context.DeadlineExceeded) {
			err = backoff.Permanent(err)
		}
		return page, err
	}, backoff.WithMaxTries(tries))
}

// Run prints nothing unless it has the whole list, so that a failure leaves no file that looks complete.
func (c *exclusionsExportCmd) Run(ctx context.Context, out io.Writer) error {
	all, err := c.exclusions(ctx)
	if err != nil {
		return err
	}
	placed, err := c.exclusionPages(ctx, ordersPath)
	if err == nil {
		_, err = io.WriteString(out, exportedText(orders.SetOf(all.Lines(orders.Earliest), placed.Orders)))
	}
	return err
}

// exportedText writes those who are let in as comments, so that no reader which knows only exclusions takes them for such.
func exportedText(all orders.Set) string {
	var excluded, admitted bytes.Buffer
	for _, o := range all.Sorted() {
		if o.Status.Excludes() {
			fmt.Fprintf(&excluded, "%s,%s,%s\n", o.Status, o.Name, o.Place)
		} else {
			fmt.Fprintf(&admitted, "#%s,%s,%s\n", o.Status, o.Name, o.Place)
		}
	}
	if len(all) == 0 {
		return exclusionsTitle + "\n"
	}
	return exportedTitle + "\n" + excluded.String() + admitted.String()
}

type exclusionsImportCmd struct {
	client
	File string `arg:"" type:"path" help:"The list."`
}

func (c *exclusionsImportCmd) Run(ctx context.Context, out io.Writer) error {
	all, err := readExclusions(c.File)
	if err != nil {
		return usageError{err}
	}
	excluded := all.OnlyExclusions()
	if len(excluded.Orders) > 0 || excluded.Len() > trackChunk {
		if err := c.checkUnplaced(ctx, excluded.Lines(orders.Unplaced)); err != nil {
			return err
		}
	}
	var unsaved error
	outdated, atOnce := 0, trackChunk
	if len(excluded.Orders) > 0 { // Dated lines are longer.
		atOnce /= 4
	}
	for lines := range slices.Chunk(excluded.All(), atOnce) {
		var part orders.List
		part.Add(lines...)
		var reply server.Imported
		if err := c.await(ctx, http.MethodPost, "/v1/exclusions", part, &reply); errors.As(err, new(notBackedUp)) {
			unsaved = err
		} else if err != nil {
			return err
		}
		outdated += reply.Outdated
	}
	sum := excluded.WithoutPlaces()
	report := fmt.Sprintf("Erased: %d. Untracked: %d. Blocked: %d accounts and %d hosts.", len(sum.Erased), len(sum.Untracked), len(sum.Blocked), len(sum.BlockedHosts))
	if outdated > 0 {
		report += fmt.Sprintf(" Of those, passed over because they were let in later: %d.", outdated)
	}
	_, err = fmt.Fprintln(out, report)
	return errors.Join(err, unsaved)
}

// checkUnplaced refuses lines that contradict a lifting. The node would too, but only after the list's earlier requests.
func (c *client) checkUnplaced(ctx context.Context, lines []orders.Order) (err error) {
	if len(lines) == 0 {
		return nil
	}
	for i, o := range lines {
		if o.Key().Topic == orders.HostHiding {
			if lines[i].Name, err = hosts.Name(o.Name); err != nil {
				return err
			}
		}
	}
	known, err := c.exclusionPages(ctx, ordersPath)
	if err != nil {
		return err
	}
	return orders.SetOf(known.Orders).Check(lines)
}
