package identity

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/atp"
)

// linesPerTask lines take under 2 ms, most of it decompressing keys.
const linesPerTask = 100

// exportLine is one line of the export.
type exportLine struct {
	DID       string
	Seq       int64 // 0 in the old format
	operation gjson.Result
	createdAt time.Time // only in the old format
	nullified bool      // likewise
}

// rawPage is a Page whose entries have no Doc yet. Finding where a page ends
// is cheap, so the next can be fetched while this one's keys are decompressed.
type rawPage struct {
	Page
	operations []gjson.Result // one for each entry
}

func (p rawPage) decode() Page {
	var g errgroup.Group
	g.SetLimit(max(2, runtime.GOMAXPROCS(0)/2)) // The rest are the stream's.
	for start := 0; start < len(p.Entries); start += linesPerTask {
		g.Go(func() error {
			for i := start; i < min(start+linesPerTask, len(p.Entries)); i++ {
				p.Entries[i].Doc = parseOperation(p.operations[i])
			}
			return nil
		})
	}
	_ = g.Wait() // No task fails.
	return p.Page
}

// parseExport reads a page. One bad line fails it: skipping the line could
// leave a retired key in force.
func parseExport(body string) ([]exportLine, error) {
	var lines []exportLine
	for text := range strings.Lines(body) {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		if len(lines) == maxPageLines {
			return nil, fmt.Errorf("the page has over %d lines", maxPageLines)
		}
		l, err := parseLine(text)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(lines)+1, err)
		}
		lines = append(lines, l)
	}
	return lines, nil
}

func parseLine(text string) (l exportLine, err error) {
	if !validJSON(text) {
		return l, errors.New("not JSON")
	}
	var createdAt string
	gjson.Parse(text).ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "did":
			l.DID = strings.Clone(value.Str)
		case "seq":
			l.Seq = value.Int()
		case "operation":
			l.operation = value
		case "createdAt":
			createdAt = value.Str
		case "nullified":
			l.nullified = value.Bool()
		}
		return true
	})
	switch {
	case !strings.HasPrefix(l.DID, "did:plc:") || !atp.ValidDID(l.DID):
		return l, errors.New("no valid did:plc")
	case l.Seq < 0 || l.Seq >= 1<<53:
		return l, errors.New("seq is out of range")
	case l.Seq == 0:
		if l.createdAt, err = time.Parse(time.RFC3339, createdAt); err != nil {
			return l, errors.New("neither seq nor createdAt")
		}
	}
	return l, nil
}
