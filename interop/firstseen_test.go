//go:build interop

package interop

import (
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

func TestEveryOutletHasTheSameFirstSeen(t *testing.T) {
	t.Parallel()
	s := startSunk(t, sim.Config{Seed: 62, Traffic: steady(300), Repos: sim.ReposConfig{Count: 30, MaxRecords: 100, Active: 20, ActiveRecords: 30}}, 3)
	l := &laked{simulated: s.simulated, duck: testenv.FindDuckDB(t), folder: filepath.Join(t.TempDir(), "lake")}
	l.follow(1)
	testenv.Start(t, s.sinkCommand())
	s.await("the first load", s.compare)
	began, stop := time.Now(), s.play()
	s.upset()
	s.await("live records", s.is("SELECT count(first_seen_at) > 200 FROM records", true))
	s.restart(s.nodes[1], (*nodes.Node).Kill)
	stop()
	s.await("the tables", s.compare)
	s.await("the lake", l.compare)

	type row struct {
		Key string
		At  int64
	}
	byKey := func(rows []row) map[string]int64 {
		times := map[string]int64{}
		for _, r := range rows {
			times[r.Key] = r.At
		}
		return times
	}
	const key, inDuckDB = `SELECT did || '/' || collection || '/' || rkey AS key, `, `coalesce(epoch_us(first_seen_at), 0) AS "at" FROM `
	var rows []row
	require.NoError(t, s.read(func(tx pgx.Tx) (err error) {
		found, _ := tx.Query(t.Context(), key+`coalesce((extract(epoch FROM first_seen_at) * 1000000)::bigint, 0) FROM visible_records`)
		rows, err = pgx.CollectRows(found, pgx.RowToStructByPos[row])
		return err
	}))
	want, loaded := byKey(rows), 0
	for key, at := range want {
		if at == 0 {
			loaded++
		} else {
			require.WithinRange(t, time.UnixMicro(at), began, time.Now(), key)
		}
	}
	require.True(t, 0 < loaded && loaded < len(want))
	require.NoError(t, l.query(key+inDuckDB+"records", &rows))
	require.Equal(t, want, byKey(rows), "the lake")
	l.duck.Query(t, s.export(), key+inDuckDB+"'records/*.parquet'", &rows)
	require.Equal(t, want, byKey(rows), "an export")

	for i, node := range s.nodes {
		conn, err := client.Feed{Name: fmt.Sprint("history", i), Password: simPassword}.Dial(t.Context(), node.URL, "")
		require.NoError(t, err)
		have := map[string]int64{}
		for msg := (client.Message{}); !msg.CaughtUp; {
			msg, err = conn.Next()
			require.NoError(t, err)
			for _, c := range msg.Changes {
				for _, op := range c.Ops {
					have[c.DID+"/"+op.Path] = op.FirstSeenUS
				}
			}
		}
		require.NoError(t, conn.Close())
		require.True(t, maps.Equal(want, have), "the feed of node %d", i)
	}

	// The export command of a release before version 8 could not read an item that has a time.
	code, frames := s.call(s.nodes[0], http.MethodPost, export.Path+"old", fmt.Sprintf(`{"version": %d, "detail": "new"}`, export.Version))
	require.Equal(t, http.StatusOK, code)
	records := 0
	_, err := export.Receive(strings.NewReader(frames), t.TempDir(), func(f *export.Frame) error {
		return f.EachItem(func(item changelog.Item) error {
			part, err := changelog.DecodePart(item.Data)
			require.NoError(t, err)
			return part.EachOp(func(op *atp.Op) { records++; require.Zero(t, op.FirstSeen) })
		})
	})
	require.NoError(t, err)
	require.Equal(t, len(want), records)
}
