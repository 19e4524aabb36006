//go:build interop

package postgres

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestARecordThatAnIndexRefusesIsKeptAsText(t *testing.T) {
	s := startScripted(t)
	s.exec(createRecords + `; CREATE INDEX ON records ((record->>'uri')); CREATE INDEX ON records (((record->>'n')::int))`)
	records := []string{`{"n": 1}`, fmt.Sprintf(`{"uri": "%v"}`, testenv.Rand(t).Perm(2000)), `{"n": "many"}`}
	for _, action := range []string{"create", "update"} {
		c := client.Change{Kind: "commit", DID: "a", Status: "active"}
		for i, record := range records {
			c.Ops = append(c.Ops, client.Op{Action: action, Path: fmt.Sprint("c/", i), Record: []byte(record)})
		}
		require.NoError(t, pgx.BeginFunc(t.Context(), s.db, func(tx pgx.Tx) error { return WriteRecords(t.Context(), tx, []client.Change{c}) }))
		for i, record := range records {
			require.Equal(t, record, s.value(fmt.Sprintf(`SELECT coalesce(exact_json, record::text) FROM records WHERE rkey = '%d'`, i)))
		}
		require.Equal(t, "1", s.value(`SELECT count(record) FROM records`))
		records = append(records[1:], records[0])
	}
}
