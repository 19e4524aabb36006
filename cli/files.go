package cli

import (
	"fmt"
	"iter"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/larkfeed/atmirror/internal/atp"
)

// readText reads a file that a person wrote: UTF-8, or whatever its byte order mark says.
func readText(path string) (string, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	return string(text), err
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// entryLines yields a list's lines with their numbers, without blank ones and # comments.
func entryLines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i, line := range strings.Split(lineEnds.Replace(text), "\n") {
			line, _, _ = strings.Cut(line, "#")
			// A spreadsheet may quote the cell, and pad the row with empty ones.
			if line = strings.TrimSpace(strings.Trim(strings.TrimSpace(line), `",;`)); line != "" && !yield(i+1, line) {
				return
			}
		}
	}
}

// readDIDs reads a list of one DID a line.
func readDIDs(path string) ([]string, error) {
	text, err := readText(path)
	if err != nil {
		return nil, fmt.Errorf("DID list: %w", err)
	}
	var dids []string
	for number, line := range entryLines(text) {
		if err := checkDID(line); err != nil {
			return nil, fmt.Errorf("%s line %d: %w; give one DID a line, and start any other line with #", path, number, err)
		}
		dids = append(dids, line)
	}
	return dids, nil
}

// checkDID accepts the DIDs that can be resolved. One that is merely well formed
// would be waited for in vain.
func checkDID(did string) error {
	id, plc := strings.CutPrefix(did, "did:plc:")
	switch {
	case atp.ValidHandle(strings.TrimPrefix(did, "@")):
		return fmt.Errorf("%.80q is a handle, not a DID", did)
	case !atp.ValidDID(did) || !plc && !strings.HasPrefix(did, "did:web:"):
		return fmt.Errorf("%.80q is not a did:plc or a did:web", did)
	case plc && (len(id) != 24 || strings.Trim(id, "abcdefghijklmnopqrstuvwxyz234567") != ""):
		return fmt.Errorf("%.80q is mistyped: a did:plc ends in 24 characters of a-z and 2-7", did)
	}
	return nil
}
