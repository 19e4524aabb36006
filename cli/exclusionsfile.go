package cli

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/orders"
)

// readExclusions reads a list as exclusions export writes it, or as a person or a spreadsheet does. One bad line refuses it all.
// A row's status and name are in one column each, and no other cell is searched for them. See journal/reading-a-list.md.
func readExclusions(path string) (orders.List, error) {
	text, err := readText(path)
	if err != nil {
		return orders.List{}, fmt.Errorf("list of exclusions: %w", err)
	} else if strings.TrimSpace(text) == "" {
		return orders.List{}, fmt.Errorf("%s is empty, as after an export that failed; a list of nothing has the line %s", path, exclusionsTitle)
	}
	f := exclusionsFile{columns: columns{status: 0, name: 1, place: -1, count: 2}, buffer: bufio.NewReader(nil)}
	firstGuess := 0
	for number, rest := 1, lineEnds.Replace(text); rest != ""; {
		size, err := f.readRow(rest)
		if err != nil {
			return orders.List{}, fmt.Errorf("%s line %d: %w; a line is like erased,did:plc:..., and a comment starts with #", path, number, err)
		}
		if f.guessed && firstGuess == 0 {
			firstGuess = number
		}
		number, rest = number+strings.Count(rest[:size], "\n"), rest[size:]
	}
	if f.guessed && !f.exported {
		return orders.List{}, fmt.Errorf("%s line %d: its time may be a note, or date the order; put the titles status,name,note or %s above it", path, firstGuess, exportedTitle)
	}
	return f.all, nil
}

type exclusionsFile struct {
	columns
	all    orders.List
	buffer *bufio.Reader

	guessed  bool // a time with no title above it was taken for an order's
	exported bool // some row is one that only an export has
}

// columns is what the latest row of titles has said.
type columns struct {
	status, name, place, count int
	comma                      rune
}

// readRow takes the row that text begins with, and returns its size.
func (f *exclusionsFile) readRow(text string) (size int, err error) {
	line := text[:cmp.Or(strings.IndexByte(text, '\n')+1, len(text))]
	start := strings.TrimLeftFunc(line, isSeparator)
	if start == "" {
		return len(line), nil
	} else if start[0] == '#' {
		text = line
	}
	f.buffer.Reset(strings.NewReader(text))
	r := csv.NewReader(f.buffer)
	if at := strings.IndexAny(line, delimiters); f.comma != 0 && strings.ContainsAny(line, `"`+string(f.comma)) {
		r.Comma = f.comma
	} else if at >= 0 { // People add lines to what a program wrote.
		r.Comma = rune(line[at])
	}
	r.TrimLeadingSpace, r.LazyQuotes = r.Comma != '\t', true
	cells, err := r.Read()
	switch size = int(r.InputOffset()); {
	case err != nil:
		return 0, err
	case f.admission(cells).Admits():
		f.exported = true
		return size, f.add(f.admission(cells), cellAt(cells, f.name), cellAt(cells, f.placeColumn()))
	case looksLikeAdmission(line):
		return 0, errors.New("this line lets somebody in, and lacks its time or the title " + placeTitle + " above that; mend it, or make it a comment with a space after the #")
	case start[0] == '#' && f.status > 0 && f.name > 0 && strings.ContainsRune(line, f.comma):
		return 0, errors.New("this may be a comment or an entry; delete the line or its #")
	case start[0] == '#':
		return size, nil
	case size > len(line) && slices.ContainsFunc(cells, holdsARow):
		return 0, errors.New("a quotation mark is left open, and would make a note of the lines that follow")
	case !strings.ContainsAny(text[:size], delimiters):
		cells = words(line)
	}
	return size, f.takeRow(cells, r.Comma)
}

// admission returns the status with which an export's row lets somebody in, if it is such a row.
func (f *exclusionsFile) admission(cells []string) orders.Status {
	if cellAt(cells, f.placeColumn()) == "" || f.status >= len(cells) || !strings.HasPrefix(cells[f.status], "#") {
		return ""
	}
	return orders.Status(strings.ToLower(strings.TrimRight(cells[f.status][1:], " ")))
}

// looksLikeAdmission tells such a row from a comment, whatever has become of its time and its titles.
func looksLikeAdmission(line string) bool {
	all := strings.FieldsFunc(line, isSeparator)
	if len(all) < 2 || !strings.HasPrefix(all[0], "#") || !orders.Status(strings.ToLower(all[0][1:])).Admits() || !isName(all[1]) {
		return false
	}
	return strings.ContainsAny(line, delimiters) || len(all) == 2 || isTime(all[2])
}

// placeColumn is an export's third while no titles say otherwise, since sorting a list moves its titles.
func (c columns) placeColumn() int {
	if c.place < 0 && c.status == 0 && c.name == 1 && c.count == 2 {
		return 2
	}
	return c.place
}

func parsePlace(cell string) (at orders.Place, err error) {
	err = at.UnmarshalText([]byte(strings.Replace(cell, " ", "T", 1)))
	return at, err
}

func isTime(cell string) bool {
	_, err := parsePlace(cell)
	return err == nil
}

func (f *exclusionsFile) takeRow(cells []string, comma rune) error {
	if titles := columnsOf(cells, comma); titles.status >= 0 && titles.name >= 0 {
		f.columns, f.exported = titles, f.exported || titles.place >= 0
		return nil
	}
	status, name := cellAt(cells, f.status), cellAt(cells, f.name)
	if isStatus(name) {
		status, name = name, status
	}
	if name == "" && isStatus(status) && slices.ContainsFunc(words(cells...), isName) {
		return fmt.Errorf("the name is not in column %d: put all accounts and hosts in that one column", f.name+1)
	} else if name == "" || slices.ContainsFunc(words(cells[min(f.count, len(cells)):]...), isName) {
		return fmt.Errorf("%.80q is not a status and one name", strings.Join(words(cells...), " "))
	} else if !isStatus(status) {
		return fmt.Errorf("%.40q is not erased, untracked or blocked, and this is no row of titles with status and name", status)
	}
	place := cellAt(cells, f.placeColumn())
	// Without titles, only a time with a fraction, as an export writes it, can date an order. A note must not have it passed over.
	if f.place < 0 && (!isTime(place) || !strings.Contains(place, ".")) {
		place = "" // It is a note.
	}
	f.guessed = f.guessed || f.place < 0 && place != ""
	return f.add(orders.Status(strings.ToLower(status)), name, place)
}

// wordJoiners lets "Ordered at" pass for ordered_at. As a column of notes it would drop every time, and every lifting.
var wordJoiners = strings.NewReplacer("_", "", "-", "", " ", "")

// columnsOf reads a row as titles. An entry has none.
func columnsOf(cells []string, comma rune) columns {
	find := func(titles ...string) int {
		for _, title := range titles {
			for i := range cells {
				if strings.EqualFold(wordJoiners.Replace(cellAt(cells, i)), wordJoiners.Replace(title)) && !slices.ContainsFunc(cells, isStatus) && !slices.ContainsFunc(words(cells...), isName) {
					return i
				}
			}
		}
		return -1
	}
	return columns{find("status"), find("did", "name", "account", "repo", "did or host"), find(placeTitle), len(cells), comma}
}

// add lets a row with a place name a mistyped DID, since a mirror has written it, and an earlier release may have let that one in.
func (f *exclusionsFile) add(status orders.Status, name, place string) (err error) {
	o := orders.Order{Status: status, Name: name}
	if isHost := o.Key().Topic == orders.HostHiding; isHost && !strings.Contains(name, "://") {
		return fmt.Errorf("%.80q is neither a DID nor a host's URL with its https://", name)
	} else if isHost {
		_, err = hosts.Name(name)
	} else if place == "" || !atp.ValidDID(name) {
		err = atp.CheckDID(name)
	}
	if err == nil && place != "" {
		o.Place, err = parsePlace(place)
	}
	f.all.Add(o)
	return err
}

// holdsARow reports whether a cell of several lines may be a row, or a part of one, between two stray quotation marks.
func holdsARow(cell string) bool {
	endsCell := func(r rune) bool { return strings.ContainsRune(delimiters+"\n", r) }
	return strings.Contains(cell, "\n") && (slices.ContainsFunc(strings.FieldsFunc(cell, isSeparator), isName) || slices.ContainsFunc(strings.FieldsFunc(cell, endsCell), isStatus))
}

// words splits cells, up to the first comment.
func words(cells ...string) []string {
	text, _, _ := strings.Cut(strings.Join(cells, " "), "#")
	return strings.FieldsFunc(text, isSeparator)
}

// cellAt returns a cell without its comment, or "".
func cellAt(cells []string, i int) string {
	if i < 0 || i >= len(cells) {
		return ""
	}
	return strings.Join(words(cells[i]), " ")
}

const delimiters = ",;\t"

func isSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`",;`, r) }

func isStatus(word string) bool {
	return orders.Status(strings.ToLower(strings.TrimSpace(word))).Excludes()
}

// isName reports whether a word is a DID or a host's URL.
func isName(word string) bool {
	_, err := hosts.Name(word)
	return strings.HasPrefix(word, "did:") || err == nil && strings.Contains(word, "://")
}
