package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// The replica had older rows, some since deleted, and its new ones arrive partly as tables.
func TestASnapshotOfSmallRowsSurvivesAnInterruption(t *testing.T) {
	t.Parallel()
	const batches, rows = 20, 200
	row := func(batch, i int) (name, value string) {
		return fmt.Sprintf("r%02d %03d", batch, i), strings.Repeat(string(rune('a'+batch)), 500)
	}
	for _, unsynced := range []int{powerLoss, killed} {
		net := newNetwork(t)
		machines := net.add(3)
		found(t, 1, machines...)
		m := machines[2]
		net.set(0, "r05 gone", []byte("old"))
		m.shows(0, "r05 gone", "old")
		m.stop()
		for batch := range batches {
			net.eventually("the rows are written", func() bool {
				var b pebble.Batch
				must(b.Delete(key(0, "r05 gone"), nil))
				for i := range rows {
					name, value := row(batch, i)
					must(b.Set(key(0, name), []byte(value), nil))
				}
				_, l := net.leader(0)
				done := make(chan struct{})
				l.Propose(b.Repr(), func() { close(done) })
				select {
				case <-done:
					return true
				case <-l.Context().Done():
					return false
				}
			})
		}
		net.fill() // Large values, after the small ones.
		held, release := net.holdStream()
		m.start()
		<-held
		net.eventually("a table is in", func() bool { return m.up().db.Metrics().Ingest.Count > 0 })
		crash(unsynced, m)
		m.start()
		release()
		m.showsBulk()
		m.shows(0, "r05 gone", "")
		for batch := range batches {
			for i := range rows {
				name, value := row(batch, i)
				m.shows(0, name, value)
			}
		}
		for table := range tableFiles {
			_, err := m.fs.Stat(m.up().tablePath(0, table))
			require.Error(t, err)
		}
	}
}
