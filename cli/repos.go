package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
)

// trackChunk keeps each request well inside the node's deadline.
const trackChunk = 10_000

type repoCmd struct {
	showFlags
	DID string `arg:"" name:"did" help:"The repo, as its DID, its handle or an at:// URI."`
}

// repoPath returns the route of the repo that a DID, a handle or an at:// URI names.
func repoPath(name string) string { return "/v1/repos/" + url.PathEscape(repoName(name)) }

func repoName(name string) string {
	if rest, ok := strings.CutPrefix(name, "at://"); ok {
		name, _, _ = strings.Cut(rest, "/")
	}
	return name
}

func (c *repoCmd) Run(ctx context.Context, out io.Writer) error {
	return show(ctx, c.showFlags, repoPath(c.DID), out, func(t *table, r query.RepoInfo) {
		if !r.NextAt.IsZero() {
			r.Next += ", " + ago(r.NextAt)
		}
		for _, line := range [][2]string{
			{"Repo", r.DID}, {"State", r.State}, {"Why", r.Why}, {"Next", r.Next},
			{"Account", cmp.Or(r.Status, "active")}, {"Claimed handle", r.Handle}, {"Host", r.Host},
			{"Revision", r.Rev.String()}, {"Newest known", r.Newest.String()}, {"Commit", r.Head.String()},
		} {
			if line[1] != "" {
				t.row(line[0], line[1])
			}
		}
		if t.row("Records", r.Records); r.Refused > 0 {
			t.row("Refused records", r.Refused)
		}
		if r.State != query.StateSynchronized {
			t.row("Commits waiting", r.Buffered)
			t.row("Retries", r.Retries)
		}
		t.row("Last verified", ago(r.VerifiedAt))
	})
}

type resyncCmd struct {
	client
	Target string `arg:"" help:"A DID, or a host's URL."`
}

func (c *resyncCmd) Run(ctx context.Context, out io.Writer) error {
	if strings.HasPrefix(c.Target, "did:") || strings.HasPrefix(c.Target, "at://") {
		return c.order(ctx, out, http.MethodPost, repoPath(c.Target)+"/resync", "The repo will be fetched again.")
	}
	return c.order(ctx, out, http.MethodPost, "/v1/hosts/resync?host="+url.QueryEscape(c.Target), "The host's repos will be fetched again, within its rate limit.")
}

// didList holds the arguments of a command about some repos.
type didList struct {
	client
	DIDs []string `arg:"" name:"did" optional:"" help:"The repos."`
	File string   `type:"path" placeholder:"FILE" help:"A file of DIDs, one a line."`
}

type (
	trackCmd   struct{ didList }
	untrackCmd struct{ didList }
)

func (c *trackCmd) Run(ctx context.Context, out io.Writer) error {
	dids, err := c.post(ctx, "track")
	if err != nil {
		return err
	}
	slices.Sort(dids)
	dids = slices.Compact(dids)
	excluded, err := c.exclusions(ctx)
	if err != nil {
		return err
	}
	erased := 0
	for _, did := range excluded.Erased {
		if _, named := slices.BinarySearch(dids, did); named {
			erased++
		}
	}
	report := fmt.Sprintf("Repos tracked: %d.", len(dids)-erased)
	if erased > 0 {
		report += fmt.Sprintf(" Erased, and left out until you unerase them: %d.", erased)
	}
	_, err = fmt.Fprintln(out, report)
	return err
}

func (c *untrackCmd) Run(ctx context.Context, out io.Writer) error {
	dids, err := c.post(ctx, "untrack")
	if err == nil {
		_, err = fmt.Fprintf(out, "Repos untracked: %d.\n", len(dids))
	}
	return err
}

// checkDID lets a DID pass that looks mistyped only if the mirror has loaded it, or to lift an order that the mirror holds about it.
func (c *didList) checkDID(ctx context.Context, verb, did string) error {
	err := atp.CheckDID(did)
	if err == nil || !atp.ValidDID(did) {
		return err
	}
	var repo query.RepoInfo
	if c.call(ctx, http.MethodGet, repoPath(did), nil, &repo) == nil && repo.Rev != 0 {
		return nil
	} else if slices.Contains([]string{"track", "unerase", "unhide"}, verb) {
		if all, _ := c.exclusions(ctx); slices.Contains(slices.Concat(all.Erased, all.Untracked, all.Blocked), did) {
			return nil
		}
	}
	return err
}

// post gives an order about all the repos, and returns them.
func (c *didList) post(ctx context.Context, verb string) (dids []string, err error) {
	if c.File != "" {
		dids, err = readDIDs(c.File)
	}
	for _, did := range c.DIDs {
		dids, err = append(dids, did), errors.Join(err, c.checkDID(ctx, verb, did))
	}
	if err == nil && len(dids) == 0 {
		err = errors.New("name some DIDs, or a --file that holds some")
	}
	if err != nil {
		return nil, usageError{err}
	}
	var unsaved error
	for chunk := range slices.Chunk(dids, trackChunk) {
		if err := c.call(ctx, http.MethodPost, "/v1/repos/"+verb, map[string][]string{"dids": chunk}, nil); errors.As(err, new(notBackedUp)) {
			unsaved = err
		} else if err != nil {
			return nil, err
		}
	}
	return dids, unsaved
}
