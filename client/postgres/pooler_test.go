//go:build interop

package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// pool puts PgBouncer, in session mode, between the sinks and the database.
func (s *scripted) pool() {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		testenv.Missing(s.T, "pgbouncer")
	}
	dir, port := s.TempDir(), testenv.FreePorts(s.T, 1)
	settings := fmt.Sprintf(`[databases]
postgres = host=127.0.0.1 port=%d
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
pool_mode = session
auth_type = scram-sha-256
auth_file = users
`, s.db.Config().Port, port)
	if os.Geteuid() == 0 {
		settings += "user = nobody\n"
	}
	require.NoError(s, os.WriteFile(filepath.Join(dir, "settings"), []byte(settings), 0o600))
	require.NoError(s, os.WriteFile(filepath.Join(dir, "users"), []byte(`"test" "right"`), 0o600))
	cmd := exec.Command(program, "settings")
	cmd.Dir, s.database = dir, fmt.Sprintf("postgres://test:right@127.0.0.1:%d/postgres?sslmode=disable", port)
	testenv.Start(s.T, cmd).Await(s.T, func() error {
		conn, err := pgx.Connect(s.Context(), s.database)
		if err != nil {
			return err
		}
		return conn.Close(s.Context())
	})
}

func TestThroughASessionPooler(t *testing.T) {
	s := startScripted(t)
	s.pool()
	s.exec(`CREATE SCHEMA "Own"`)
	run := func(ctx context.Context, params string) error {
		return Sink{
			Database: s.database + params, Nodes: []string{s.node}, Feed: client.Feed{Name: "a"}, Apply: WriteRecords, Logger: slog.New(slog.DiscardHandler),
			Setup: func(ctx context.Context, tx pgx.Tx) error {
				_, err := tx.Exec(ctx, `CREATE TABLE IF NOT EXISTS starts (); INSERT INTO starts DEFAULT VALUES`)
				return err
			},
		}.Run(ctx)
	}
	for params, want := range map[string]string{"&options=-cwork_mem%3D8MB": "startup parameter", "&password=wrong": "authentication failed", "&dbname=absent": "no such database"} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		require.ErrorContains(t, run(ctx, params), want)
		cancel()
	}

	first, stopFirst := context.WithCancel(t.Context())
	firstEnded, secondEnded := make(chan error, 1), make(chan error, 1)
	go func() { firstEnded <- run(first, `&search_path="Own",public`) }()
	s.await(firstEnded, `SELECT count(*) FROM "Own".starts`, "1")
	go func() { secondEnded <- run(t.Context(), `&search_path="Own"`) }()
	stopFirst()
	s.await(secondEnded, `SELECT count(*) FROM "Own".starts`, "2") // The pooler has freed the lock.
}
