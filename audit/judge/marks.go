package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/audit/record"
)

// Mark opens a window of the run, which lasts until the next.
type Mark struct {
	At      record.Time
	Name    string
	MaxLag  time.Duration // zero where none is promised
	Restore bool          // the cluster is down, and will return from a backup
	Backup  bool          // one is about to be taken; this mark opens no window
	Saved   bool          // that backup has ended; nor does this one
	Note    string        // Away, Back or Whole; nor does this one
}

// The notes say what state the nodes are in.
const (
	Away  = "away"  // the node whose address is the name is down, paused, or cut off from all its peers in one direction or both
	Back  = "back"  // that is about to end
	Whole = "whole" // every node is up and no fault holds, until the next window opens
)

func (m Mark) opensNoWindow() bool { return m.ofBackup() || m.Note != "" }

func (m Mark) ofBackup() bool { return m.Backup || m.Saved }

// ParseMarks reads lines such as "1799153000.25 5s one node is killed": a Unix time, then the lag that is promised,
// "-" for none, "backup", "saved", "restore" or a note, then a name.
func ParseMarks(text string) ([]Mark, error) {
	var marks []Mark
	for n, line := range strings.Split(text, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) < 3 {
			return nil, fmt.Errorf("line %d: want a time, a lag and a name", n+1)
		}
		seconds, err := strconv.ParseFloat(fields[0], 64)
		mark := Mark{At: record.Time(seconds * 1e9), Name: strings.Join(fields[2:], " ")}
		mark.Restore, mark.Backup, mark.Saved = fields[1] == "restore", fields[1] == "backup", fields[1] == "saved"
		if slices.Contains([]string{Away, Back, Whole}, fields[1]) {
			mark.Note = fields[1]
		}
		if err == nil && fields[1] != "-" && !mark.Restore && !mark.opensNoWindow() {
			mark.MaxLag, err = time.ParseDuration(fields[1])
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", n+1, err)
		}
		marks = append(marks, mark)
	}
	slices.SortStableFunc(marks, func(a, b Mark) int { return cmp.Compare(a.At, b.At) })
	return marks, nil
}
