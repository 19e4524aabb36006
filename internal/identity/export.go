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

// linesPerTask lines take about a millisecond, most of it decompressing keys.
const linesPerTask = 100

// exportLine is one line of the export.
type exportLine struct {
	Entry               // Seq is the directory's own, and 0 in the old format
	createdAt time.Time // only in the old format
	nullified bool      // likewise
}

// parseExport reads a page. One bad line fails it: skipping the line could
// leave a retired key in force.
func parseExport(body string) ([]exportLine, error) {
	var texts []string
	for text := range strings.Lines(body) {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		if texts = append(texts, text); len(texts) > maxPageLines {
			return nil, fmt.Errorf("the page has over %d lines", maxPageLines)
		}
	}
	lines := make([]exportLine, len(texts))
	var g errgroup.Group
	g.SetLimit(max(2, runtime.GOMAXPROCS(0)/2)) // The rest are the stream's.
	for start := 0; start < len(texts); start += linesPerTask {
		g.Go(func() (err error) {
			for i := start; i < min(start+linesPerTask, len(texts)); i++ {
				if lines[i], err = parseLine(texts[i]); err != nil {
					return fmt.Errorf("line %d: %w", i+1, err)
				}
			}
			return nil
		})
	}
	return lines, g.Wait()
}

func parseLine(text string) (l exportLine, err error) {
	if !gjson.Valid(text) {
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
			l.Doc = parseOperation(value)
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
