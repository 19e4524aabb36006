package identity

import (
	"bufio"
	"errors"
	"fmt"
	"io"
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
	createdAt string
	// other marks a line of an unknown type that holds no operation. It has no DID, and only keeps its place.
	other bool
}

// rawPage is a Page whose entries have no Doc yet. Finding where a page ends
// is cheap, so the next can be fetched while this one's keys are decompressed.
type rawPage struct {
	Page
	operations []gjson.Result // one for each entry, unless they have been decoded
}

func (p rawPage) decode() Page {
	var g errgroup.Group
	g.SetLimit(max(2, runtime.GOMAXPROCS(0)/2)) // The rest are the stream's.
	for start := 0; start < len(p.operations); start += linesPerTask {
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

// readExport reads a page. One bad line fails it: skipping the line could leave
// a retired key in force. A page that is long, or that breaks off, is cut after a
// whole line, and the next request goes on from there.
func readExport(body io.Reader) (lines []exportLine, cut bool, err error) {
	in := bufio.NewScanner(body)
	in.Buffer(make([]byte, 0, 64<<10), maxLineBytes)
	// The first line is the one that was asked for again, so it takes two to get on.
	const enough = 2
	for size := 0; in.Scan(); {
		text := strings.TrimSpace(in.Text())
		if text == "" {
			continue
		}
		l, err := parseLine(text)
		if err != nil && in.Err() != nil {
			break
		} else if err != nil {
			return nil, false, fmt.Errorf("line %d: %w", len(lines)+1, err)
		}
		if size += len(text); !l.other || l.Seq > 0 {
			lines = append(lines, l)
		} else if size >= 2*pageBytes {
			return nil, false, errors.New("the page has only lines of unknown types")
		}
		if len(lines) >= enough && size >= pageBytes {
			return lines, true, nil
		}
	}
	if in.Err() != nil && len(lines) < enough {
		return nil, false, fmt.Errorf("reading line %d: %w", len(lines)+1, in.Err())
	}
	return lines, in.Err() != nil, nil
}

func parseLine(text string) (l exportLine, err error) {
	if !validJSON(text) {
		return l, errors.New("not JSON")
	}
	gjson.Parse(text).ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "did":
			l.DID = strings.Clone(value.Str)
		case "seq":
			l.Seq = value.Int()
		case "operation":
			l.operation = value
		case "createdAt":
			l.createdAt = value.Str
		case "type":
			l.other = value.Str != "sequenced_op"
		}
		return true
	})
	switch l.other = l.other && !l.operation.Exists(); {
	case l.Seq < 0 || l.Seq >= 1<<53:
		return l, errors.New("seq is out of range")
	case l.other:
		l.DID = ""
	case !strings.HasPrefix(l.DID, "did:plc:") || !atp.ValidDID(l.DID):
		return l, errors.New("no valid did:plc")
	case l.Seq == 0 && l.made().IsZero():
		return l, errors.New("neither seq nor createdAt")
	}
	return l, nil
}

// made returns the zero time for a line without a usable date.
func (l exportLine) made() time.Time {
	at, _ := time.Parse(time.RFC3339, l.createdAt)
	return at
}
