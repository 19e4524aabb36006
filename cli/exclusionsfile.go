package cli

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
)

// readExclusions reads a list as exclusions export writes it, or as a person or a spreadsheet does. One bad line refuses it all.
func readExclusions(path string) (query.Exclusions, error) {
	text, err := readText(path)
	if err != nil {
		return query.Exclusions{}, fmt.Errorf("list of exclusions: %w", err)
	} else if strings.TrimSpace(text) == "" {
		return query.Exclusions{}, fmt.Errorf("%s is empty, as after an export that failed; a list of nothing has the line %s", path, exclusionsTitle)
	}
	f := exclusionsFile{buffer: bufio.NewReader(nil)}
	for number, rest := 1, lineEnds.Replace(text); rest != ""; {
		size, err := f.readRow(rest)
		if err != nil {
			return query.Exclusions{}, fmt.Errorf("%s line %d: %w; a line is like erased,did:plc:..., and a comment starts with #", path, number, err)
		}
		number, rest = number+strings.Count(rest[:size], "\n"), rest[size:]
	}
	return f.all, nil
}

type exclusionsFile struct {
	all    query.Exclusions
	titles []string // of the columns, in lower case
	comma  rune     // between them
	buffer *bufio.Reader
}

// readRow takes the row that text begins with, and returns its size.
func (f *exclusionsFile) readRow(text string) (size int, err error) {
	line := text
	if end := strings.IndexByte(text, '\n'); end >= 0 {
		line = text[:end+1]
	}
	if start := strings.TrimLeftFunc(line, isSeparator); start == "" {
		return len(line), nil
	} else if start[0] == '#' {
		asRow, _, _ := f.parse(text, false)
		asLine, _ := f.parseLine(line)
		if status := f.admission(asLine); status != "" {
			return len(line), f.addOrder(status, cellAt(asLine, slices.Index(f.titles, "name")), asLine)
		} else if f.hasLaterStatus(asRow) || f.hasLaterStatus(asLine) {
			return 0, errors.New("this may be a comment or an entry; delete the line or its #")
		}
		return len(line), nil
	}
	cells, size, err := f.parse(text, false)
	if err != nil {
		// Its quotation marks are not CSV's, so they join nothing: the row is this line.
		size = len(line)
		if cells, err = f.parseLine(line); err == nil && f.shiftsColumns(line, cells) {
			err = errors.New(`its quotation marks leave open which column is which; delete them, or put the cell in "" and double those inside it`)
		}
	}
	if err != nil {
		return 0, err
	} else if size > len(line) && slices.ContainsFunc(cells, holdsARow) {
		return 0, errors.New("a quotation mark is left open, and would make a note of the lines that follow")
	}
	if comma := f.delimiter(text); f.takeTitles(cells) {
		f.comma = comma
		return size, nil
	}
	if status := f.admission(cells); status != "" {
		return size, f.addOrder(status, cellAt(cells, slices.Index(f.titles, "name")), cells)
	}
	status, name, err := f.entry(cells)
	if err != nil {
		return 0, err
	} else if status := orders.Status(strings.ToLower(status)); status.Excludes() && f.place(cells) != "" {
		return size, f.addOrder(status, name, cells)
	}
	return size, addExclusion(&f.all, status, name)
}

func (f *exclusionsFile) place(cells []string) string {
	return cellAt(cells, slices.Index(f.titles, placeTitle))
}

// admission returns the status of a row with which an export lets somebody in, or "".
func (f *exclusionsFile) admission(cells []string) orders.Status {
	if at := f.statusColumn(); at >= 0 && at < len(cells) && f.place(cells) != "" {
		if word, marked := strings.CutPrefix(cells[at], "#"); marked && orders.Status(word).Admits() {
			return orders.Status(word)
		}
	}
	return ""
}

// addOrder takes a row that has a place. A mirror has written it, so it may name a mistyped DID that an earlier release let in.
func (f *exclusionsFile) addOrder(status orders.Status, name string, cells []string) (err error) {
	o := orders.Order{Status: status, Name: name}
	if o.Key().Topic != orders.HostHiding || !strings.Contains(name, "://") {
		if !atp.ValidDID(name) {
			return atp.CheckDID(name)
		}
	} else if _, err := hosts.Name(name); err != nil {
		return err
	}
	err = o.Place.UnmarshalText([]byte(strings.Replace(f.place(cells), " ", "T", 1)))
	f.all.Orders = append(f.all.Orders, o)
	return err
}

// hasLaterStatus reports whether cells are an entry that begins with a note.
func (f *exclusionsFile) hasLaterStatus(cells []string) bool {
	return f.statusColumn() > 0 && !isName(cellAt(cells, 0)) && isStatus(cellAt(cells, f.statusColumn()))
}

// delimiter is that of the titles, if it gives the first row of text all their columns.
// Otherwise it is the first in the row, since people add lines to what a program wrote.
func (f *exclusionsFile) delimiter(text string) (first rune) {
	quoted, columns := false, 1
	for _, c := range text {
		if quoted = quoted != (c == '"'); !quoted && c == '\n' {
			break
		} else if !quoted && isDelimiter(c) {
			if first = cmp.Or(first, c); c == f.comma {
				columns++
			}
		}
	}
	if columns > 1 && columns == len(f.titles) {
		return f.comma
	}
	return cmp.Or(first, ',')
}

// parse reads one CSV record.
func (f *exclusionsFile) parse(text string, lazy bool) (cells []string, size int, err error) {
	f.buffer.Reset(strings.NewReader(text))
	r := csv.NewReader(f.buffer)
	r.Comma = f.delimiter(text)
	r.TrimLeadingSpace, r.LazyQuotes = r.Comma != '\t', lazy
	cells, err = r.Read()
	return cells, int(r.InputOffset()), err
}

// parseLine reads one line as CSV, or else without regard for its quotation marks.
func (f *exclusionsFile) parseLine(line string) ([]string, error) {
	cells, _, err := f.parse(line, false)
	if err != nil {
		cells, _, err = f.parse(strings.ReplaceAll(line, `"`, " "), false)
	}
	return cells, err
}

// shiftsColumns reports whether a line's status or name would be another if its stray quotation marks counted.
// That takes a third column.
func (f *exclusionsFile) shiftsColumns(line string, cells []string) bool {
	if len(f.titles) <= 2 {
		return false
	}
	// A mark that is never closed only empties the later columns, which leaves no doubt about a single name.
	oneName := len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !isName(cell) })) < 2
	quoted, _, err := f.parse(line, true)
	for i := range f.titles {
		if other := cellAt(quoted, i); (f.isForNames(i) || i == f.statusColumn()) && other != cellAt(cells, i) && (other != "" || !oneName) {
			return true
		}
	}
	return err != nil
}

// takeTitles reports whether a row names the columns. After the first entry it may only repeat them, as in two lists that were joined.
func (f *exclusionsFile) takeTitles(cells []string) bool {
	all := words(cells...)
	if !slices.ContainsFunc(all, func(word string) bool { return strings.EqualFold(word, "status") }) || slices.ContainsFunc(all, isName) {
		return false
	}
	titles := make([]string, len(cells))
	for i, cell := range cells {
		titles[i] = strings.ToLower(strings.TrimSpace(cell))
	}
	// A line that names a handle in place of a DID may have the word in its note.
	isEntry := slices.ContainsFunc(all[:min(2, len(all))], func(word string) bool { return isStatus(word) || strings.Contains(strings.Trim(word, "."), ".") })
	// Or its note may hide the rest of it as a comment.
	isEntry = isEntry || !slices.Contains(titles, "status") && slices.ContainsFunc(cells, func(cell string) bool { return isDID(cell) || isHostURL(cell) })
	repeats := slices.Equal(titles, f.titles) || slices.Contains([]string{exclusionsTitle, exportedTitle}, strings.ToLower(strings.Join(all, ",")))
	if isEntry || isStatus(cellAt(cells, f.statusColumn())) || f.all.Len() > 0 && !repeats {
		return false
	}
	f.titles = titles
	return true
}

// statusColumn is -1 if the titles do not say.
func (f *exclusionsFile) statusColumn() int { return slices.Index(f.titles, "status") }

// entry finds a row's status and name: under their titles, or else as its first two words in either order.
func (f *exclusionsFile) entry(cells []string) (status, name string, err error) {
	notOne := fmt.Errorf("%.80q is not a status and one name", strings.Join(words(cells...), " "))
	var named []string
	for i := range f.titles {
		if f.isForNames(i) && isName(cellAt(cells, i)) {
			named = append(named, words(cells[i])...)
		}
	}
	var strays []string // words that may be further names
	if status = cellAt(cells, f.statusColumn()); status != "" && !isName(status) && len(named) > 0 && len(words(status)) == 1 {
		name, strays = named[0], append(named[1:], words(cells[min(len(f.titles), len(cells)):]...)...)
		if !isDID(name) && slices.ContainsFunc(cells, isDID) {
			return "", "", notOne
		}
	} else if all := words(cells...); len(all) < 2 {
		return "", "", notOne
	} else if status, name, strays = all[0], all[1], all[2:]; isName(status) {
		status, name = name, status
	}
	if slices.ContainsFunc(strays, func(word string) bool {
		return isDID(word) || strings.EqualFold(status, actor.Blocked) && isHostURL(word)
	}) {
		return "", "", notOne
	}
	if rival := f.rival(cells, name); rival != "" {
		return "", "", fmt.Errorf("this may be meant for %.80q or for %.80q; give an account as its DID, and empty the other cell", rival, name)
	}
	return status, name, nil
}

// rival returns a cell that the row may be about in place of name, as when a handle stands beside its host.
func (f *exclusionsFile) rival(cells []string, name string) string {
	at := slices.IndexFunc(cells, func(cell string) bool { return slices.Contains(words(cell), name) })
	if at < 0 || !isName(name) || isDID(name) && cellAt(f.titles, at) == "did" {
		return ""
	}
	for i, cell := range cells {
		cell = strings.TrimSpace(cell)
		var ambiguous bool
		switch {
		case i == at || i == f.statusColumn() || isStatus(cell):
		case i < at && isDID(name):
			ambiguous = f.isForNames(i) && (likeAnAccount(cell) || cellAt(f.titles, i) == "did")
		case i < at:
			ambiguous = f.isForNames(i) || likeAnAccount(cell)
		case !isDID(name):
			ambiguous = likeAnAccount(cellAt(cells, i)) && (f.isForNames(i) || strings.Contains(cellAt(f.titles, i), "handle") ||
				cellAt(f.titles, at) == "host" && (cell[0] == '@' || f.hasTitle(i, "user", "username", "who", "person", "author", "profile", "subject")))
		}
		if ambiguous && cell != "" {
			return cell
		}
	}
	return ""
}

// isForNames reports whether a column's title says that it holds names.
func (f *exclusionsFile) isForNames(column int) bool {
	return f.hasTitle(column, "name", "did", "account", "repo", "host")
}

func (f *exclusionsFile) hasTitle(column int, anyOf ...string) bool {
	return slices.ContainsFunc(words(cellAt(f.titles, column)), func(word string) bool { return slices.Contains(anyOf, word) })
}

func addExclusion(all *query.Exclusions, word, name string) error {
	status := strings.ToLower(word)
	isHost := status == actor.Blocked && strings.Contains(name, "://")
	lists := listsOf(all)
	at := slices.IndexFunc(lists, func(l exclusionList) bool { return l.status == status && l.hosts == isHost })
	if at < 0 {
		return fmt.Errorf("%.40q is not erased, untracked or blocked", word)
	}
	*lists[at].names = append(*lists[at].names, name)
	switch {
	case isHost:
		_, err := hosts.Name(name)
		return err
	case status == actor.Blocked && !isName(name):
		return fmt.Errorf("%.80q is neither a DID nor a host's URL with its https://", name)
	}
	return atp.CheckDID(name)
}

// holdsARow reports whether a cell of several lines may be a row, or a part of one, between two stray quotation marks.
func holdsARow(cell string) bool {
	return strings.Contains(cell, "\n") && slices.ContainsFunc(strings.Split(cell, "\n"), func(line string) bool {
		all := strings.FieldsFunc(line, isSeparator)
		if slices.ContainsFunc(all, isStatus) && slices.ContainsFunc(all, func(word string) bool { return isName(word) || likeAnAccount(word) }) {
			return true
		}
		return strings.ContainsAny(line, delimiters) && slices.ContainsFunc(strings.FieldsFunc(line, isDelimiter), func(field string) bool {
			field = strings.TrimSpace(field)
			return isStatus(field) || isDID(field) || isHostURL(field)
		})
	})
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

func isDelimiter(r rune) bool { return strings.ContainsRune(delimiters, r) }
func isSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`",;`, r) }
func isName(word string) bool { return strings.Contains(word, "did:") || strings.Contains(word, "://") }
func isDID(word string) bool  { return strings.HasPrefix(strings.TrimSpace(word), "did:") }

func isHostURL(word string) bool {
	_, err := hosts.Name(word)
	return err == nil && strings.Contains(word, "://")
}

func isStatus(word string) bool {
	return slices.Contains([]string{actor.Erased, actor.Untracked, actor.Blocked}, strings.ToLower(word))
}

// likeAnAccount reports whether a cell is a handle or a DID, though perhaps mistyped.
var likeAnAccount = regexp.MustCompile(`(?i)^(@|at://)?[a-z0-9.-]+\.[a-z][a-z0-9-]+$|\b(did|plc|web):|^[^/]*[a-z0-9]{20}|/profile/`).MatchString
