package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/cluster"
)

type clusterCmd struct {
	Status    clusterStatusCmd `cmd:"" default:"withargs" help:"List the nodes."`
	Drain     drainCmd         `cmd:"" help:"Move leads and replicas off a node, and wait until that is done."`
	Resume    resumeCmd        `cmd:"" help:"Let a drained node take its share again."`
	Remove    removeCmd        `cmd:"" help:"Drain a node, alive or not, and take it out of the cluster for good."`
	TrustDisk trustDiskCmd     `cmd:"" help:"Let the node at --node vote without hearing from its peers. If its disk is an old copy, writes are lost."`
}

type clusterStatusCmd struct{ showFlags }

func (c *clusterStatusCmd) Run(ctx context.Context, out io.Writer) error {
	return show(ctx, c.showFlags, "/v1/cluster", out, func(t *table, s cluster.Status) {
		printNodes(t, s)
		for _, problem := range s.Problems {
			t.row("Problem: " + problem)
		}
	})
}

func printNodes(t *table, s cluster.Status) {
	balance := "not balanced yet"
	if s.Balanced {
		balance = "balanced"
	}
	t.row(fmt.Sprintf("Cluster %s: %d shards, %s", s.Cluster, len(s.Shards), balance))
	t.row("NODE", "ID", "STATE", "LEADS", "REPLICAS", "FREE DISK")
	for _, n := range s.Nodes {
		free, note := "-", n.Error
		if n.Health != nil {
			free, note = humanize.Bytes(n.Health.FreeBytes), n.Health.Strain
		}
		t.row(n.Name, n.ID, n.State, n.Leads, n.Replicas, free, note)
	}
}

type trustDiskCmd struct{ client }

func (c *trustDiskCmd) Run(ctx context.Context, out io.Writer) error {
	return c.order(ctx, out, http.MethodPost, "/v1/cluster/trust-disk", "The node now trusts its disk, and votes.")
}

// member holds the arguments of a command about one node.
type member struct {
	client
	Member string `arg:"" help:"The node's peer address or id."`
}

type (
	drainCmd  struct{ member }
	resumeCmd struct{ member }
	removeCmd struct{ member }
)

func (c *drainCmd) Run(ctx context.Context, out io.Writer) error {
	return c.move(ctx, out, "drain", "is drained, and can be stopped")
}

func (c *resumeCmd) Run(ctx context.Context, out io.Writer) error {
	return c.move(ctx, out, "resume", "will take its share again")
}

func (c *removeCmd) Run(ctx context.Context, out io.Writer) error {
	return c.move(ctx, out, "remove", "has left the cluster")
}

func (m member) move(ctx context.Context, out io.Writer, verb, outcome string) error {
	body, err := m.open(ctx, http.MethodPost, "/v1/cluster/"+verb+"?node="+url.QueryEscape(m.Member), nil)
	if ctx.Err() != nil {
		return fmt.Errorf("stopped waiting; the %s goes on, as `cluster status` will show", verb)
	} else if err != nil {
		return err
	}
	defer body.Close()
	_, err = fmt.Fprintf(out, "%s %s.\n", m.Member, outcome)
	return err
}
