package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/server"
)

type statusCmd struct {
	showFlags
	Host string `placeholder:"URL" help:"Show only this host."`
}

func (c *statusCmd) Run(ctx context.Context, out io.Writer) error {
	if c.Host != "" {
		return show(ctx, c.showFlags, "/v1/hosts?host="+url.QueryEscape(c.Host), out, func(t *table, found server.Hosts) {
			if len(found.Hosts) == 0 {
				t.row("The mirror knows no host " + c.Host + ".")
				return
			}
			printHosts(t, found)
		})
	}
	return show(ctx, c.showFlags, "/v1/status", out, printStatus)
}

func printStatus(t *table, s server.Status) {
	for _, a := range s.Alerts {
		t.row(fmt.Sprintf("%s (%s): %s", a.Name, a.Severity, a.Message))
	}
	if len(s.Alerts) == 0 {
		t.row("No alerts.")
	}
	t.row()
	lag := fmt.Sprintf("p50 %s, p99 %s", seconds(s.Now.LagP50), seconds(s.Now.LagP99))
	if s.LagUnknown != "" {
		lag = "unknown: " + s.LagUnknown
	}
	t.row("Stream", fmt.Sprintf("%s commits/s, lag %s", humanize.Comma(int64(s.Now.CommitsPerS)), lag))
	printStaleness(t, s.Staleness)
	t.row("Signatures", signatureLibraries(s.Nodes))
	t.row("Backfill", humanize.Comma(int64(s.Now.RecordsPerS))+" records/s")
	if l := s.Load; l != nil && l.FinishSeconds > 0 {
		t.row("First load", fmt.Sprintf("ends in %s: %s", seconds(l.FinishSeconds), l.Why))
	} else if l != nil {
		t.row("First load", "no finish time: "+l.Why)
	}
	if s.Repos != nil && (s.Repos.Kept.Changing || len(s.Repos.Kept.Collections) > 0) {
		printKept(t, s.Repos.Kept)
	}
	if s.Directory != nil {
		t.row("Directory", s.Directory.Summary)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Nodes)) {
		n := s.Nodes[name]
		if n.Paused != "" {
			t.row("", fmt.Sprintf("waiting on node %s: %s", name, n.Paused))
		}
		if left := n.Layers.Format1; left > 0 {
			t.row("Upgrade", fmt.Sprintf("node %s has the apps' rows of %d shards left to rewrite", name, left))
		}
		for _, stream := range n.Streams {
			if !stream.Connected {
				t.row("Relay", fmt.Sprintf("node %s is not connected to %s: %s", name, stream.URL, stream.Error))
			}
		}
	}
	if r := s.Repos; r != nil {
		t.row()
		t.row("REPOS", "IN STEP", "PENDING", "FAILING", "BEHIND", "PARKED", "INACTIVE", "RECORDS")
		t.row(r.Known, r.Synchronized, r.Pending, r.Failing, r.Behind, r.Parked, r.Inactive, r.Records)
	}
	t.row()
	printNodes(t, s.Cluster)
	if s.Hosts != nil {
		t.row()
		printHosts(t, *s.Hosts)
	}
	if len(s.Consumers) > 0 {
		t.row()
		printConsumers(t, s.Consumers)
	}
}

func printStaleness(t *table, s server.Staleness) {
	if s.Behind > 0 {
		t.row("Behind", fmt.Sprintf("%s repos, with %s commits waiting", humanize.Comma(s.Behind), humanize.Comma(s.WaitingCommits)))
	}
	if s.Dropped.Total > 0 {
		t.row("Not relayed", s.Dropped.Summary)
	}
	if s.Overdue > 0 {
		t.row("Overdue", fmt.Sprintf("%s of %s active repos, by up to %s: %s", humanize.Comma(s.Overdue), humanize.Comma(s.Active), seconds(s.OldestSeconds), s.Why))
	}
}

// signatureLibraries names each library that some node uses.
func signatureLibraries(nodes map[string]server.NodeStats) string {
	libraries := map[string]bool{}
	for _, n := range nodes {
		libraries[n.Signatures] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(libraries)), ", ")
}

func printHosts(t *table, all server.Hosts) {
	t.row(fmt.Sprintf("Hosts: %d shown of %d; %d being listed, %d unreachable", len(all.Hosts), all.Total, all.Listing, all.Unreachable))
	t.row("HOST", "STATE", "REPOS", "TO LOAD", "ALLOWANCE", "FINISH", "LAST SWEEP", "VERIFIED")
	for _, h := range all.Hosts {
		allowance, finish := "none known", "-"
		if h.FetchRate > 0 {
			allowance = humanize.FtoaWithDigits(h.FetchRate, 1) + "/s"
		}
		if h.FinishSeconds > 0 {
			finish = "in " + seconds(h.FinishSeconds)
		}
		t.row(h.Host, h.State, h.Mirrored.Known, h.Mirrored.Pending+h.Mirrored.Failing, allowance, finish, ago(h.LastSweep), ago(h.Mirrored.VerifiedAt), h.Error, h.Warning)
	}
}
