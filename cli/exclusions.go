package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/query"
)

const exclusionsTitle = "status,name"

type exclusionsCmd struct {
	Export exclusionsExportCmd `cmd:"" help:"Print the erased, untracked and blocked accounts and hosts."`
	Import exclusionsImportCmd `cmd:"" help:"Erase, untrack and hide what such a list names."`
}

type exclusionsExportCmd struct{ client }

// Run prints nothing unless it has the whole list, so that a failure leaves no file that looks complete.
// eachExclusion passes every name in the mirror's list to fn.
func (c *client) eachExclusion(ctx context.Context, fn func(status, name string)) error {
	for cursor, more := "", true; more; more = cursor != "" {
		var page query.ExclusionsPage
		if err := c.call(ctx, http.MethodGet, "/v1/exclusions?cursor="+url.QueryEscape(cursor), nil, &page); err != nil {
			return err
		}
		for _, list := range listsOf(&page.Exclusions) {
			for _, name := range *list.names {
				fn(list.status, name)
			}
		}
		cursor = page.Cursor
	}
	return nil
}

func (c *exclusionsExportCmd) Run(ctx context.Context, out io.Writer) error {
	text := bytes.NewBufferString(exclusionsTitle + "\n")
	if err := c.eachExclusion(ctx, func(status, name string) { fmt.Fprintf(text, "%s,%s\n", status, name) }); err != nil {
		return err
	}
	_, err := text.WriteTo(out)
	return err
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
	for i, list := range listsOf(&all) {
		for names := range slices.Chunk(*list.names, trackChunk) {
			var part query.Exclusions
			*listsOf(&part)[i].names = names
			if err := c.await(ctx, http.MethodPost, "/v1/exclusions", part, nil); err != nil {
				return err
			}
		}
	}
	_, err = fmt.Fprintf(out, "Erased: %d. Untracked: %d. Blocked: %d accounts and %d hosts.\n", len(all.Erased), len(all.Untracked), len(all.Blocked), len(all.BlockedHosts))
	return err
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

// readExclusions reads a list as exclusions export writes it. One bad line refuses it all.
func readExclusions(path string) (all query.Exclusions, err error) {
	text, err := readText(path)
	if err != nil {
		return all, fmt.Errorf("list of exclusions: %w", err)
	} else if strings.TrimSpace(text) == "" {
		return all, fmt.Errorf("%s is empty, as after an export that failed; a list of nothing has the line %s", path, exclusionsTitle)
	}
	for number, line := range entryLines(text) {
		cells := strings.FieldsFunc(line, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`",;`, r) })
		if err := addExclusion(&all, cells); err != nil {
			return all, fmt.Errorf("%s line %d: %w; a line is like erased,did:plc:..., and a comment starts with #", path, number, err)
		}
	}
	return all, nil
}

// addExclusion takes a status and a name in either order, and then any notes.
func addExclusion(all *query.Exclusions, cells []string) error {
	isName := func(cell string) bool { return strings.Contains(cell, "did:") || strings.Contains(cell, "://") }
	switch {
	case !slices.ContainsFunc(cells, isName) && slices.ContainsFunc(cells, func(cell string) bool { return strings.EqualFold(cell, "status") }):
		return nil // It names the columns.
	case len(cells) < 2 || slices.ContainsFunc(cells[2:], isName):
		return fmt.Errorf("%.80q is not a status and one name", strings.Join(cells, " "))
	case isName(cells[0]):
		cells[0], cells[1] = cells[1], cells[0]
	}
	status, name := strings.ToLower(cells[0]), cells[1]
	isHost := status == actor.Blocked && strings.Contains(name, "://")
	lists := listsOf(all)
	at := slices.IndexFunc(lists, func(l exclusionList) bool { return l.status == status && l.hosts == isHost })
	if at < 0 {
		return fmt.Errorf("%.40q is not erased, untracked or blocked", cells[0])
	}
	*lists[at].names = append(*lists[at].names, name)
	switch {
	case isHost:
		_, err := hosts.Name(name)
		return err
	case status == actor.Blocked && !isName(name):
		return fmt.Errorf("%.80q is neither a DID nor a host's URL with its https://", name)
	}
	return checkDID(name)
}
