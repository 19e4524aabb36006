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

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/larkfeed/atmirror/internal/cluster"
)

type clusterCmd struct {
	Status    clusterStatusCmd `cmd:"" default:"withargs" help:"List the nodes."`
	Drain     drainCmd         `cmd:"" help:"Move leads and replicas off a node, and wait until that is done."`
	Resume    resumeCmd        `cmd:"" help:"Let a drained node take its share again, or an empty node join at a removed one's address."`
	Remove    removeCmd        `cmd:"" help:"Drain a node, alive or not, and take it out of the cluster for good."`
	Recover   recoverCmd       `cmd:"" help:"Give up nodes that are lost for good, and have the shards that cannot do without them go on."`
	TrustDisk trustDiskCmd     `cmd:"" help:"Let every restarted node vote without hearing from its silent peers. If a disk is an old copy, writes are lost."`

	RaiseVersion raiseVersionCmd `cmd:"" help:"End an upgrade: have the cluster write the newest version of its nodes' programs. This is final."`
}

type clusterStatusCmd struct{ showFlags }

func (c *clusterStatusCmd) Run(ctx context.Context, out io.Writer) error {
	return show(ctx, c.showFlags, "/v1/cluster", out, func(t *table, s cluster.Status) {
		printNodes(t, s)
		printVersion(t, s)
		for _, problem := range s.Problems {
			t.row("Problem: " + problem)
		}
		for _, addr := range s.Barred {
			t.row("Removed: " + addr + ", where no node joins until you resume it")
		}
	})
}

func printNodes(t *table, s cluster.Status) {
	balance := "not balanced yet"
	if s.Balanced {
		balance = "balanced"
	}
	t.row(fmt.Sprintf("Cluster %s: %d shards, %s", s.Cluster, len(s.Shards), balance))
	t.row("NODE", "ID", "STATE", "LEADS", "REPLICAS", "FREE DISK", "ZONE")
	for _, n := range s.Nodes {
		free, note := "-", n.Error
		if n.Health != nil {
			free, note = humanize.Bytes(n.Health.FreeBytes), cmp.Or(n.Unfit, n.Health.Strain)
			if len(n.Lacks) > 0 {
				note = cmp.Or(note, "lacks "+english.WordSeries(n.Lacks, "and"))
			}
			if n.Distant {
				note = cmp.Or(note, "distant")
			}
		}
		t.row(n.Name, n.ID, n.State, n.Leads, n.Replicas, free, cmp.Or(n.Zone, "-"), note)
	}
	stopped := slices.ContainsFunc(s.Shards, func(shard cluster.ShardStatus) bool { return shard.Leader == "" })
	for _, z := range s.Zones {
		t.row(fmt.Sprintf("Zone %s: %d of %d nodes up. %s", z.Name, z.Up, z.Nodes, zoneRisk(z, stopped)))
	}
}

func zoneRisk(z cluster.ZoneStatus, someStopped bool) string {
	var harms []string
	if z.Stops > 0 {
		harms = append(harms, "stop "+english.Plural(z.Stops, "shard", ""))
	}
	if z.Destroys > 0 {
		harms = append(harms, fmt.Sprintf("take every live copy of %d", z.Destroys))
	}
	if z.StopsMembership {
		harms = append(harms, "stop all joins and moves")
	}
	if z.Up == 0 {
		return "It is out."
	} else if harms == nil && someStopped {
		return "Its loss would stop no shard that still has a leader."
	}
	return "Its loss would " + cmp.Or(english.WordSeries(harms, "and"), "stop nothing") + "."
}

type trustDiskCmd struct{ client }

func (c *trustDiskCmd) Run(ctx context.Context, out io.Writer) error {
	var t cluster.Trust
	if err := c.call(ctx, http.MethodPost, "/v1/cluster/trust-disk", nil, &t); err != nil {
		return err
	}
	text := "No node that is up waits to be trusted. If shards have no leader, `cluster status` says why.\n"
	if len(t.Trusted) > 0 {
		text = "These nodes now trust their disks, and vote: " + strings.Join(t.Trusted, ", ") + ".\nConsumers without a cursor, such as Tap's, stop until you drop or resume them.\n"
	}
	if len(t.Unreached) > 0 {
		text += "Not reached: " + strings.Join(t.Unreached, ", ") + ".\n"
	}
	_, err := io.WriteString(out, text)
	return err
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

var errNoMember = errors.New("it is no longer a member")

func (m member) status(ctx context.Context) (cluster.NodeStatus, error) {
	var s cluster.Status
	if err := m.call(ctx, http.MethodGet, "/v1/cluster", nil, &s); err != nil {
		return cluster.NodeStatus{}, err
	}
	for _, n := range s.Nodes {
		if m.Member == n.Name || m.Member == n.ID.String() {
			return n, nil
		}
	}
	return cluster.NodeStatus{}, errNoMember
}

func (c *resumeCmd) Run(ctx context.Context, out io.Writer) error {
	if err := c.move(ctx, io.Discard, "resume", ""); err != nil {
		return err
	}
	outcome := "will take its share again"
	if _, err := c.status(ctx); errors.Is(err, errNoMember) {
		outcome = "has been removed, and its data directory cannot return. A node with an empty one may now join at that address"
	} else if err != nil {
		return fmt.Errorf("%s is resumed, but it is not known whether it had been removed by then: %w", c.Member, err)
	}
	_, err := fmt.Fprintf(out, "%s %s.\n", c.Member, outcome)
	return err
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
