package cli

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/server"
)

type consumersCmd struct {
	List   listConsumersCmd  `cmd:"" default:"withargs" help:"List the consumers."`
	Drop   dropConsumerCmd   `cmd:"" help:"Remove a consumer and its backlog."`
	Resume resumeConsumerCmd `cmd:"" help:"After a restore, let a consumer go on from its last ack in the backup."`
}

type listConsumersCmd struct{ query }

func (c *listConsumersCmd) Run(ctx context.Context, out io.Writer) error {
	return show(ctx, c.query, "/v1/consumers", out, printConsumers)
}

func printConsumers(t *table, all []server.Consumer) {
	t.row("CONSUMER", "STATE", "BACKLOG", "DETAIL", "COLLECTIONS")
	for _, c := range all {
		t.row(c.Name, progressOf(c.Consumer), humanize.Bytes(c.Backlog), c.Detail, cmp.Or(strings.Join(c.Collections, ","), "all"))
	}
}

func progressOf(c engine.Consumer) string {
	switch {
	case c.Lapsed:
		return "lapsed"
	case c.Restored:
		return "restored"
	case c.Loading:
		return "loading"
	}
	return "following"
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
	Name string `arg:"" help:"The consumer."`
}

func (c *resumeConsumerCmd) Run(ctx context.Context, out io.Writer) error {
	return c.order(ctx, out, http.MethodPost, "/v1/consumers/"+url.PathEscape(c.Name)+"/resume", "Connect without a cursor to go on from the consumer's last ack.")
}
