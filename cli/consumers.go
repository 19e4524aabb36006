package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/server"
)

type consumersCmd struct {
	List   listConsumersCmd  `cmd:"" default:"withargs" help:"List the consumers."`
	Drop   dropConsumerCmd   `cmd:"" help:"Remove a consumer."`
	Resume resumeConsumerCmd `cmd:"" help:"Let a consumer go on from its last ack after a restore or trust-disk. Tap's can only after trust-disk, or a damaged repo's resync."`
}

type listConsumersCmd struct{ showFlags }

func (c *listConsumersCmd) Run(ctx context.Context, out io.Writer) error {
	return show(ctx, c.showFlags, "/v1/consumers", out, printConsumers)
}

func printConsumers(t *table, all []server.Consumer) {
	t.row("CONSUMER", "STATE", "CONNECTED TO", "BEHIND", "BACKLOG", "LAST ACK", "DETAIL", "COLLECTIONS", "REPOS")
	for _, c := range all {
		repos := "all"
		if c.DIDs > 0 {
			repos = fmt.Sprint(c.DIDs, " chosen")
		}
		t.row(c.Name, progressOf(c), connectionsOf(c.Consumer), seconds(c.Behind), humanize.Bytes(c.Backlog), ago(c.AckedAt),
			c.Detail, cmp.Or(strings.Join(c.Collections, ","), "all"), repos)
	}
}

func connectionsOf(c engine.Consumer) string {
	var nodes []string
	for _, node := range slices.Sorted(maps.Keys(c.Connections)) {
		if n := c.Connections[node]; n > 1 {
			node = fmt.Sprintf("%s (%d)", node, n)
		}
		nodes = append(nodes, node)
	}
	return cmp.Or(strings.Join(nodes, ", "), "nothing")
}

func progressOf(c server.Consumer) string {
	if c.Loading && !c.Lapsed && !c.Restored {
		return fmt.Sprintf("%s, %s repos left", c.State, humanize.Comma(int64(c.ReposLeft)))
	}
	return c.State
}

type dropConsumerCmd struct {
	client
	Name string `arg:"" help:"The consumer."`
}

func (c *dropConsumerCmd) Run(ctx context.Context, out io.Writer) error {
	return c.order(ctx, out, http.MethodDelete, "/v1/consumers/"+url.PathEscape(c.Name), "The consumer is gone.")
}

type resumeConsumerCmd struct {
	client
	Name        string `arg:"" help:"The consumer."`
	NothingLost bool   `help:"Say that it was sent nothing after the backup or copy was made. A restore or a recovery needs that."`
}

func (c *resumeConsumerCmd) Run(ctx context.Context, out io.Writer) error {
	return c.order(ctx, out, http.MethodPost, fmt.Sprintf("/v1/consumers/%s/resume?nothing_lost=%t", url.PathEscape(c.Name), c.NothingLost),
		"Connect without a cursor to go on from the consumer's last ack. If writes were lost after all, it may keep what came and went in that time: only `drop` is exact.")
}
