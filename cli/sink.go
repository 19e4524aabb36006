package cli

import (
	"context"
	"errors"
	"log/slog"

	feedclient "github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/postgres"
)

type sinkCmd struct {
	Postgres sinkPostgresCmd `cmd:"" help:"Keep the tables records and repos in PostgreSQL, exactly once."`
}

type sinkPostgresCmd struct {
	Database string   `group:"Sink" placeholder:"URL" help:"Like postgres://user@host/name. Required. If it holds a password, prefer the variable."`
	Consumer string   `group:"Sink" default:"postgres" placeholder:"NAME" help:"The feed's consumer (default ${default}). Each database needs its own."`
	Only     []string `group:"Sink" placeholder:"NSID" help:"Write only these collections, like app.bsky.feed.post,app.bsky.graph.*"`
	Workers  int      `group:"Sink" default:"1" placeholder:"N" help:"How many connections write side by side (default ${default}). It can be changed at any restart."`

	Node     []string `group:"Connection" default:"${listen}" placeholder:"ADDR" help:"HTTP addresses or URLs of nodes, to try in turn (default ${default})."`
	Password string   `group:"Connection" placeholder:"TEXT" help:"The nodes' password. Prefer the variable."`
}

func (c *sinkPostgresCmd) Run(ctx context.Context, p *Program, logs logOutput) error {
	if c.Database == "" {
		return usageError{errors.New("missing --database. For example:\n  " + p.Name + " sink postgres --database postgres://user@localhost/name")}
	}
	return postgres.Sink{
		Database: c.Database, Nodes: trimmed(c.Node), Workers: c.Workers,
		Feed:  feedclient.Feed{Name: c.Consumer, Collections: trimmed(c.Only), AllRepos: true, Replace: true, Password: c.Password},
		Setup: postgres.CreateRecords, Apply: postgres.WriteRecords, Reset: postgres.EmptyRecords, Forget: postgres.ForgetRecords,
		Logger: slog.New(slog.NewTextHandler(logs, nil)),
	}.Run(ctx)
}
