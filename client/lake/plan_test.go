package lake

import (
	"flag"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var fullLake = flag.Bool("full", false, "model 27 billion records too, for a week")

// model follows the plans with numbers in the place of rows. Each tombstone cancels one row once it comes to a leaf.
type model struct {
	manifest
	names, written int64
}

func (m *model) files(partition string, rows, tombstones, due int64) (files []file) {
	const rowBytes, tombstoneBytes, fileRows = 175, 40, 3_000_000
	for ; rows > 0; rows -= fileRows {
		m.names, m.written = m.names+1, m.written+min(rows, fileRows)
		files = append(files, file{fileName(recordsDir, 1, m.names), partition, min(rows, fileRows), min(rows, fileRows) * rowBytes, 0, false})
	}
	if m.names++; tombstones > 0 {
		files = append(files, file{fileName(deletesDir, 1, m.names), partition, tombstones, tombstones * tombstoneBytes, due, false})
	}
	return files
}

func (m *model) compact(t *testing.T, now time.Time) {
	for plans := fullSize.plan(m.Files, now); len(plans) > 0; plans = fullSize.plan(m.Files, now) {
		m.Retired, m.RetiredBytes = map[string]time.Time{}, map[string]int64{}
		var added []file
		for _, c := range plans {
			var rows, tombstones, bytes int64
			var due tombstone
			for _, f := range c.inputs {
				if bytes += f.Bytes; f.hasTombstones() {
					tombstones, due = tombstones+f.Rows, due.and(tombstone{due: f.Due})
				} else {
					rows += f.Rows
				}
			}
			require.Less(t, bytes, 2*fullSize.partitionBytes)
			require.Less(t, tombstones, 3*fullSize.tombstones)
			if c.last {
				rows, tombstones = rows-tombstones, 0
			}
			if !c.divides {
				m.retire(c.inputs, m.files(c.partition, rows, tombstones, due.due)...)
				continue
			}
			for digit := range int64(fanOut) {
				added = append(added, m.files(c.partition+strconv.FormatInt(digit, fanOut), rows/fanOut, tombstones/fanOut, due.due)...)
			}
			m.retire(c.inputs)
		}
		m.Files = append(m.Files, added...)
	}
}

func TestWorkAndFilesGrowNoFasterThanTheLake(t *testing.T) {
	t.Parallel()
	// The step is one in which the root collects as many tombstones as it takes. 3,000 commits a second bring about 200.
	const step, creates, deletes = 500 * time.Second, 2800 * 500, 200 * 500
	all := []int64{27e6, 2.7e9}
	if *fullLake {
		all = append(all, 27e9)
	}
	for _, records := range all {
		m, now := new(model), time.Unix(1e9, 0)
		for loaded := int64(0); loaded < records; loaded += 27e6 {
			m.Files = append(m.Files, m.files("", 27e6, 27e6/675, now.Add(fullSize.deletedFor).Unix())...)
			m.compact(t, now)
		}
		load, steps := float64(m.written)/float64(records), int64(20)
		if *fullLake {
			steps = int64(fullSize.deletedFor / step)
		}
		m.written = 0
		var mostFiles int
		var mostTombstones int64
		for range steps {
			now = now.Add(step)
			m.Files = append(m.Files, m.files("", creates, deletes, now.Add(fullSize.deletedFor).Unix())...)
			m.compact(t, now)
			tombstones, due := int64(0), int64(math.MaxInt64)
			for _, f := range m.Files {
				if f.hasTombstones() {
					tombstones, due = tombstones+f.Rows, min(due, f.Due)
				}
			}
			require.Greater(t, due, now.Unix())
			mostFiles, mostTombstones = max(mostFiles, len(m.Files)), max(mostTombstones, tombstones)
		}
		rate := m.written / steps / int64(step.Seconds())
		t.Logf("%d records: each written %.1f times in the load, then %d rows/s; at most %d files and %d tombstones", records, load, rate, mostFiles, mostTombstones)
		require.Less(t, load, 5.0)
		// The tombstones that the load has left may cost one more pass.
		require.Less(t, m.written, records+steps*(deletes*rowsPerTombstone+5*creates))
		require.Less(t, mostFiles, 100_000)
	}
}
