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

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/query"
)

const exclusionsTitle = "status,name"

type exclusionsCmd struct {
	Export exclusionsExportCmd `cmd:"" help:"Print the erased, untracked and blocked accounts and hosts."`
	Import exclusionsImportCmd `cmd:"" help:"Erase, untrack and hide what such a list names."`
}

type exclusionsExportCmd struct{ client }

// exclusions returns the mirror's whole list.
func (c *client) exclusions(ctx context.Context) (all query.Exclusions, err error) {
	for cursor, more := "", true; more; more = cursor != "" {
		var page query.ExclusionsPage
		if err := c.call(ctx, http.MethodGet, "/v1/exclusions?cursor="+url.QueryEscape(cursor), nil, &page); err != nil {
			return all, err
		}
		for i, list := range listsOf(&all) {
			*list.names = append(*list.names, *listsOf(&page.Exclusions)[i].names...)
		}
		cursor = page.Cursor
	}
	return all, nil
}

// Run prints nothing unless it has the whole list, so that a failure leaves no file that looks complete.
func (c *exclusionsExportCmd) Run(ctx context.Context, out io.Writer) error {
	all, err := c.exclusions(ctx)
	if err == nil {
		_, err = io.WriteString(out, exportedText(all))
	}
	return err
}

func exportedText(all query.Exclusions) string {
	text := bytes.NewBufferString(exclusionsTitle + "\n")
	for _, list := range listsOf(&all) {
		for _, name := range slices.Sorted(slices.Values(*list.names)) {
			fmt.Fprintf(text, "%s,%s\n", list.status, name)
		}
	}
	return text.String()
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
	var unsaved error
	for i, list := range listsOf(&all) {
		for names := range slices.Chunk(*list.names, trackChunk) {
			var part query.Exclusions
			*listsOf(&part)[i].names = names
			if err := c.await(ctx, http.MethodPost, "/v1/exclusions", part, nil); errors.As(err, new(notBackedUp)) {
				unsaved = err
			} else if err != nil {
				return err
			}
		}
	}
	_, err = fmt.Fprintf(out, "Erased: %d. Untracked: %d. Blocked: %d accounts and %d hosts.\n", len(all.Erased), len(all.Untracked), len(all.Blocked), len(all.BlockedHosts))
	return errors.Join(err, unsaved)
}

// exclusionList is one of the lists, and the word that starts its lines.
type exclusionList struct {
	status string
	hosts  bool
	names  *[]string
}

func listsOf(e *query.Exclusions) []exclusionList {
	return []exclusionList{{actor.Erased, false, &e.Erased}, {actor.Untracked, false, &e.Untracked}, {actor.Blocked, false, &e.Blocked}, {actor.Blocked, true, &e.BlockedHosts}}
}
