//go:build interop

package testenv

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestPostgresKeepsCommitsThroughACrash(t *testing.T) {
	pg := StartPostgres(t)
	before, err := pgx.Connect(t.Context(), pg.URL)
	require.NoError(t, err)
	_, err = before.Exec(t.Context(), "create table kept as select 7 as n")
	require.NoError(t, err)

	pg.Crash()
	require.Error(t, before.Ping(t.Context()))
	pg.Start()

	after, err := pgx.Connect(t.Context(), pg.URL)
	require.NoError(t, err)
	defer after.Close(t.Context())
	var n int
	require.NoError(t, after.QueryRow(t.Context(), "select n from kept").Scan(&n))
	require.Equal(t, 7, n)
	require.Contains(t, pg.server.Log(), "automatic recovery")
}

func TestRefnetActs(t *testing.T) {
	ref := StartRefnet(t, "--accounts=1", "--records=2")
	require.Len(t, ref.PDS, 2)
	ref.Do("create?account=0&n=3")
	require.Equal(t, 5, ref.Accounts()[0].Records)
}
