package cli

import (
	"context"
	"errors"
	"log/slog"

	feedclient "github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/clickhouse"
	"github.com/larkfeed/atmirror/client/postgres"
)

type sinkCmd struct {
	Postgres   sinkPostgresCmd   `cmd:"" help:"Keep the tables records and repos in PostgreSQL, exactly once."`
	Clickhouse sinkClickHouseCmd `cmd:"" help:"Keep the views records and repos in ClickHouse, and your materialized views, exactly once."`
}

// sinkFlags are those of every sink.
type sinkFlags struct {
	Only    []string `group:"Sink" placeholder:"NSID" help:"Write only these collections, like app.bsky.feed.post,app.bsky.graph.*"`
	Workers int      `group:"Sink" default:"1" placeholder:"N" help:"How many connections write side by side (default ${default}). It can be changed at any restart."`

	Node     []string `group:"Connection" default:"${listen}" placeholder:"ADDR" help:"HTTP addresses or URLs of nodes, to try in turn (default ${default})."`
	Password string   `group:"Connection" placeholder:"TEXT" help:"The nodes' password. Prefer the variable."`
}

func missingDatabase(p *Program, example string) error {
	return usageError{errors.New("missing --database. For example:\n  " + p.Name + " sink " + example)}
}

type sinkPostgresCmd struct {
	Database string `group:"Sink" placeholder:"URL" help:"Like postgres://user@host/name. Required. If it holds a password, prefer the variable."`
	Consumer string `group:"Sink" default:"postgres" placeholder:"NAME" help:"The feed's consumer (default ${default}). Each database needs its own."`
	sinkFlags
}

func (c *sinkPostgresCmd) Run(ctx context.Context, p *Program, logs logOutput) error {
	if c.Database == "" {
		return missingDatabase(p, "postgres --database postgres://user@localhost/name")
	}
	return postgres.Sink{
		Database: c.Database, Nodes: trimmed(c.Node), Workers: c.Workers,
		Feed:  feedclient.Feed{Name: c.Consumer, Collections: trimmed(c.Only), AllRepos: true, Replace: true, Password: c.Password},
		Setup: postgres.CreateRecords, Apply: postgres.WriteRecords, Reset: postgres.EmptyRecords, Forget: postgres.ForgetRecords,
		Logger: slog.New(slog.NewTextHandler(logs, nil)),
	}.Run(ctx)
}

type sinkClickHouseCmd struct {
	Database string `group:"Sink" placeholder:"URL" help:"Like http://user@host:8123/name. Required. If it holds a password, prefer the variable."`
	Consumer string `group:"Sink" default:"clickhouse" placeholder:"NAME" help:"The feed's consumer (default ${default}). Each database needs its own."`
	sinkFlags
}

func (c *sinkClickHouseCmd) Run(ctx context.Context, p *Program, logs logOutput) error {
	if c.Database == "" {
		return missingDatabase(p, "clickhouse --database http://localhost:8123/name")
	}
	return clickhouse.Sink{
		Database: c.Database, Nodes: trimmed(c.Node), Password: c.Password, Workers: c.Workers,
		Consumer: c.Consumer, Collections: trimmed(c.Only), Logger: slog.New(slog.NewTextHandler(logs, nil)),
	}.Run(ctx)
}
