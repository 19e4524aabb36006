// Package postgres delivers a mirror's changes into PostgreSQL exactly once.
//
// The app's writes and the feed's cursor commit in one transaction, so after any
// failure the database itself says where to go on. That also settles a commit
// whose reply was lost: the sink reconnects and reads the cursor.
//
// Several workers each do that for their own repos, with a cursor of their own.
//
// Two things keep a second sink out. A session lock makes it stand by until the
// first has gone. And a transaction commits only if the stored cursor is still
// the one that it began from, which holds even where the lock does not, as
// behind a pooler.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/usage"
)

const connectTimeout = 10 * time.Second

var limits = sink.Limits{BatchBytes: 4 << 20, RunBytes: 8 << 20, ReadAhead: 32}

// Sink follows a feed into one database.
type Sink struct {
	// Database is a connection string. What it leaves out comes from the PG variables.
	Database string
	// Nodes are tried in turn, each as HOST:PORT or as a URL.
	Nodes []string
	// Feed is the consumer, which must be this database's alone.
	// It has no Part: see Workers.
	Feed client.Feed
	// Workers is how many connections write side by side, each with its own share of the repos
	// and its own cursor. They call Apply concurrently. It defaults to 1, can be at most the
	// mirror's number of shards, and can be changed from one run to the next.
	Workers int

	// Setup, if set, runs each time the sink has connected and taken the lock.
	Setup func(context.Context, pgx.Tx) error
	// Apply writes changes, which are in order and a few megabytes at most. It is
	// called as often in one transaction as a large change needs, and only whole
	// changes commit. It may see changes again after a rollback, so it should have
	// no effect outside tx. Its error stops the sink, unless it wraps a passing
	// fault of the database, such as a lost connection or a deadlock.
	Apply func(ctx context.Context, tx pgx.Tx, changes []client.Change) error
	// Reset, if set, deletes all that Apply has written. After a restore of the mirror, a sink with
	// Feed.Replace calls it if the database may hold accounts that the mirror does not know, and
	// then starts again. Without it the sink stops there.
	Reset func(context.Context, pgx.Tx) error
	// Forget, if set, deletes what Apply has written of some accounts. It takes the place of Reset
	// when the mirror has recovered some shards, so that only their accounts are sent again.
	Forget func(ctx context.Context, tx pgx.Tx, isLost func(did string) bool) error

	// Logger defaults to [slog.Default].
	Logger *slog.Logger
}

// Run rides out failures of nodes and of the database. It returns nil once ctx
// ends, or else an error that needs a person.
func (s Sink) Run(ctx context.Context) error {
	if s.Apply == nil {
		return errors.New("a sink needs Apply")
	}
	cfg, err := parseDatabase(s.Database)
	if err != nil {
		return err
	}
	cfg.ConnectTimeout = cmp.Or(cfg.ConnectTimeout, connectTimeout)
	cfg.DialFunc = sink.WatchfulDialer(cfg.ConnectTimeout).DialContext
	follower := &sink.Follower{
		Nodes: s.Nodes, Feed: s.Feed, Workers: s.Workers, Logger: s.Logger, Limits: limits,
		HowToEmpty: "empty the tables, and delete its rows in atmirror_cursors",
	}
	conflicted := false
	return follower.Run(ctx, func(node string) (bool, error) {
		committed, err := (&session{Sink: &s, follower: follower, cfg: cfg, node: node}).run(ctx, conflicted)
		conflicted = isConflict(err)
		return committed, err
	})
}

var settingName = regexp.MustCompile(`^[\w.$]+$`)

// parseDatabase refuses a string in which a part of the password may have been read as something else, since errors name all else.
// It never quotes the string, as the library does.
func parseDatabase(text string) (*pgx.ConnConfig, error) {
	misnamed := usage.Mistake(errors.New("the database must be named like postgres://user:password@host:5432/name"))
	cfg, err := pgx.ParseConfig(text)
	if err != nil {
		return nil, misnamed
	} else if strings.HasPrefix(text, "postgres") && usage.CheckLogin(text, usage.Postgres) != nil {
		return nil, usage.ErrUnescaped
	}
	for _, to := range append(slices.Clone(cfg.Fallbacks), &pgconn.FallbackConfig{Host: cfg.Host}) {
		if !strings.HasPrefix(to.Host, "/") && strings.Contains(to.Host, "@") {
			return nil, usage.ErrUnescaped
		}
	}
	for name := range cfg.RuntimeParams {
		if !settingName.MatchString(name) { // as after password=two words
			return nil, misnamed
		}
	}
	return cfg, nil
}

// The SQLSTATEs of mistakes that get an explanation.
const (
	uniqueViolation   = "23505"
	invalidSchemaName = "3F000"
	undefinedColumn   = "42703"
	limitExceeded     = "54000"
	dataException     = "22" // a class of codes
)

// sqlState returns the code of an error that the server sent, and is empty for any other.
func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

// passingCodes begin the SQLSTATEs of a lost connection, a conflict, a lack of
// resources, a shutdown, a lock timeout, and a server that has become a standby.
var passingCodes = []string{"08", "40", "53", "57", "55P03", "25006", "25P03"}

// databaseError classifies an error that is not yet classified. db is nil if
// there is no connection.
func databaseError(db *pgx.Conn, err error) error {
	if state := sqlState(err); state != "" {
		if slices.ContainsFunc(passingCodes, func(code string) bool { return strings.HasPrefix(state, code) }) && !refusedByPooler(err) {
			return sink.Passing(err)
		}
	} else if _, refused := errors.AsType[*client.Refusal](err); err != nil && !refused && (db == nil || db.IsClosed()) {
		return sink.Passing(err)
	}
	return err
}
