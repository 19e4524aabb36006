package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// reportEvery spaces the questions about an erasure.
const reportEvery = 500 * time.Millisecond

type eraseCmd struct {
	didList
	Hurry  bool `help:"Give consumers only half a minute to read the deletes, and not a day. One that misses them and only counts must start again."`
	NoWait bool `help:"Return once nothing is served, before the bytes have left the disks."`
}

func (c *eraseCmd) Run(ctx context.Context, out io.Writer) error {
	dids, err := c.post(ctx, "erase")
	if err != nil {
		return err
	}
	if c.Hurry {
		for chunk := range slices.Chunk(dids, trackChunk) {
			if err := c.call(ctx, http.MethodPost, "/v1/repos/hurry-erasure", map[string][]string{"dids": chunk}, nil); err != nil {
				return err
			}
		}
	}
	fmt.Fprintf(out, "Accounts that are no longer served: %d. The erasure goes on by itself; run this again to see how far it is.\n", len(dids))
	if c.NoWait {
		return nil
	}
	var report server.ErasureReport
	var remains []backup.Remains
	for _, did := range dids {
		if report, err = c.follow(ctx, out, did); err != nil {
			return err
		} else if report.Backups != nil {
			remains = append(remains, *report.Backups)
		}
	}
	var consumers []server.Consumer
	if err := c.call(ctx, http.MethodGet, "/v1/consumers", nil, &consumers); err != nil {
		return err
	}
	fmt.Fprintln(out, "Erased: the last byte has left every node that is up.")
	fmt.Fprint(out, describeCopies(consumers))
	if remains != nil {
		fmt.Fprintln(out, describeRemains(remains))
	}
	for _, node := range report.Nodes {
		if node.State == erasure.Down {
			fmt.Fprintf(out, "Node %s is down. It will erase its disk when it returns; if it never does, destroy that disk.\n", node.Name)
		}
	}
	return nil
}

// describeCopies names the consumers, since the mirror cannot see what they have stored.
func describeCopies(consumers []server.Consumer) string {
	var names []string
	for _, c := range consumers {
		names = append(names, fmt.Sprintf("%s (%s)", printable(c.Name), c.State))
	}
	if names == nil {
		return ""
	}
	return fmt.Sprintf("These consumers may still have copies: %s. Each must run to get the purge. "+
		"A folder of export --follow then keeps the rows for up to twice its --keep, and the time to rewrite them.\n", strings.Join(names, ", "))
}

// follow says what the erasure waits for, whenever that changes, until it is done.
func (c *eraseCmd) follow(ctx context.Context, out io.Writer, did string) (server.ErasureReport, error) {
	for said := map[string]bool{}; ; {
		var report server.ErasureReport
		if err := c.call(ctx, http.MethodGet, repoPath(did)+"/erasure", nil, &report); err != nil || report.Done {
			return report, err
		}
		if len(report.Consumers) > 0 && !c.Hurry {
			report.WaitingFor += ". Start or drop them, or add --hurry to go on without them"
		}
		lines := map[string]string{did: report.WaitingFor}
		for _, node := range report.Nodes {
			lines["Node "+node.Name] = node.WaitingFor
		}
		for who, what := range lines {
			if line := fmt.Sprintf("%s waits for %s.", who, printable(what)); what != "" && !said[line] {
				said[line] = true
				fmt.Fprintln(out, line)
			}
		}
		if !syncx.Sleep(ctx, reportEvery) {
			return report, errors.New("stopped waiting; the erasure goes on")
		}
	}
}

type uneraseCmd struct{ didList }

func (c *uneraseCmd) Run(ctx context.Context, out io.Writer) error {
	dids, err := c.post(ctx, "unerase")
	if err == nil {
		_, err = fmt.Fprintf(out, "Accounts that are now only untracked: %d. Track them to mirror them again.\n", len(dids))
	}
	return err
}

// target holds the argument of a command about an account or a host.
type target struct {
	client
	Target string `arg:"" help:"A DID, or a host's URL."`
}

type (
	hideCmd   struct{ target }
	unhideCmd struct{ target }
)

func (c *hideCmd) Run(ctx context.Context, out io.Writer) error {
	return c.send(ctx, out, "hide", "hidden")
}

func (c *unhideCmd) Run(ctx context.Context, out io.Writer) error {
	return c.send(ctx, out, "unhide", "no longer hidden by you")
}

func (c *target) send(ctx context.Context, out io.Writer, verb, outcome string) error {
	if did := repoName(c.Target); did != c.Target || strings.HasPrefix(did, "did:") {
		_, err := (&didList{client: c.client, DIDs: []string{did}}).post(ctx, verb)
		if err == nil {
			_, err = fmt.Fprintf(out, "The account is %s.\n", outcome)
		}
		return err
	}
	var reply server.HiddenHost
	if err := c.await(ctx, http.MethodPost, "/v1/hosts/"+verb+"?host="+url.QueryEscape(c.Target), nil, &reply); err != nil {
		return err
	}
	_, err := fmt.Fprintf(out, "The host %s is %s. Repos that the mirror knows there: %d.\n", reply.Host, outcome, reply.Repos)
	return err
}
