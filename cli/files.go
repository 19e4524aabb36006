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
		if err := atp.CheckDID(line); err != nil {
			return nil, fmt.Errorf("%s line %d: %w; give one DID a line, and start any other line with #", path, number, err)
		}
		dids = append(dids, line)
	}
	return dids, nil
}
