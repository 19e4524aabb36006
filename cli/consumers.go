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

type appsCmd struct {
	List listAppsCmd `cmd:"" default:"withargs" help:"List the Go apps that the cluster holds state for."`
	Drop dropAppCmd  `cmd:"" help:"Remove the state of an app that the program no longer has."`
}

type listAppsCmd struct{ query }

func (c *listAppsCmd) Run(ctx context.Context, out io.Writer) error {
	return show(ctx, c.query, "/v1/apps", out, func(t *table, all []engine.Consumer) {
		t.row("APP", "VERSION", "STATE")
		for _, a := range all {
			t.row(a.Name, a.Version, progressOf(a))
		}
	})
}

type dropAppCmd struct {
	client
	Name string `arg:"" help:"The app."`
}

func (c *dropAppCmd) Run(ctx context.Context, out io.Writer) error {
	return c.order(ctx, out, http.MethodDelete, "/v1/apps/"+url.PathEscape(c.Name), "The app's state is gone.")
}
