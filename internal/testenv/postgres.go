package testenv

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// nobody runs the server when the test runs as root, which PostgreSQL refuses.
const nobody = 65534

// Postgres is a server with one empty database.
type Postgres struct {
	URL string

	t        testing.TB
	bin, dir string
	port     int
	server   *Process
}

// StartPostgres starts a new server.
func StartPostgres(t testing.TB) *Postgres {
	t.Helper()
	initdb, err := exec.LookPath("initdb")
	if err != nil {
		debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // The pattern is well formed.
		if len(debian) == 0 {
			Missing(t, "PostgreSQL's initdb on PATH")
		}
		initdb = debian[len(debian)-1]
	}
	dir, err := os.MkdirTemp("", "postgres") // t.TempDir's parent is closed to other users.
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(dir, nobody, nobody))
	}
	p := &Postgres{t: t, bin: filepath.Dir(initdb), dir: dir, port: FreePorts(t, 1)}
	p.URL = fmt.Sprintf("postgres://test@127.0.0.1:%d/postgres?sslmode=disable", p.port)
	output(t, p.command("initdb", "--auth=trust", "--username=test", "--encoding=UTF8", "--no-locale", "--no-sync"))
	p.Start()
	return p
}

func (p *Postgres) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(p.bin, name), append(args, "-D", p.dir)...)
	cmd.Dir = p.dir
	if os.Geteuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return cmd
}

// Start starts the server again after Crash, and returns once it answers.
func (p *Postgres) Start() {
	p.t.Helper()
	p.server = Start(p.t, p.command("postgres", "-h", "127.0.0.1", "-p", strconv.Itoa(p.port), "-k", ""))
	p.server.Await(p.t, func() error {
		conn, err := pgx.Connect(context.Background(), p.URL)
		if err != nil {
			return err
		}
		return conn.Close(context.Background())
	})
}

// Crash ends the server without a checkpoint, so that the next Start must recover.
func (p *Postgres) Crash() {
	p.t.Helper()
	require.NoError(p.t, p.server.Stop(syscall.SIGQUIT))
}
