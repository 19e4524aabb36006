package backlinks

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/larkfeed/atmirror"
)

// A record holds whatever its author likes, so these bound the search for its links. What lies beyond them cannot be asked for.
// Only the record's size bounds their number.
const (
	maxSourceMarks  = 64 // dots and opening brackets
	maxSourceBytes  = 1 << 10
	maxSubjectBytes = 8 << 10 // the protocol's limit for a URI
)

// keyPath is the path of a link that is a record's key.
const keyPath = "."

// list names the links to one subject from one source. Among ten billion lists, the odds that two share a name are 1 in 6 million.
type list [11]byte

func (l list) compare(other list) int { return bytes.Compare(l[:], other[:]) }

// listOf uses buf for the text that it hashes.
func listOf(buf *[]byte, subject, source []byte) list {
	*buf = appendNormal((*buf)[:0], subject)
	*buf = append(append(*buf, ' '), source...) // No subject has a space.
	sum := sha256.Sum256(*buf)
	return list(sum[:])
}

func toLower(ascii []byte) {
	for i, c := range ascii {
		if isLetter(c) {
			ascii[i] = c | 0x20
		}
	}
}

func isLetter(c byte) bool { return (c|0x20)-'a' < 26 }

// isLink reports whether text is a scheme, a colon and more, with no space. DIDs and AT-URIs are.
func isLink(text []byte) bool {
	if len(text) == 0 || len(text) > maxSubjectBytes || !isLetter(text[0]) {
		return false
	}
	scheme, rest, _ := bytes.Cut(text, []byte(":"))
	return len(rest) > 0 &&
		!slices.ContainsFunc(scheme, func(c byte) bool { return !isLetter(c) && c-'0' > 9 && c != '+' && c != '-' && c != '.' }) &&
		!slices.ContainsFunc(rest, func(c byte) bool { return c <= ' ' })
}

// isSearched reports whether links at a source are kept. Each level of a record adds a mark, so this bounds the depth too.
func isSearched(source []byte) bool {
	return len(source) <= maxSourceMarks ||
		len(source) <= maxSourceBytes && bytes.Count(source, []byte("."))+bytes.Count(source, []byte("[")) <= maxSourceMarks
}

// finder keeps its buffers from one record to the next.
type finder struct {
	found       []list
	source, buf []byte
}

// listsOf returns the lists that a record is in, each once. They are valid until the next call.
func (f *finder) listsOf(collection, rkey string, record atmirror.Record) []list {
	f.found = f.found[:0]
	f.source = append(append(slices.Grow(f.source[:0], 256), collection...), ':')
	f.note([]byte(rkey), append(f.source, keyPath...))
	f.walk(record, f.source, true)
	slices.SortFunc(f.found, list.compare)
	return slices.Compact(f.found)
}

func (f *finder) note(text, source []byte) {
	if isLink(text) {
		f.found = append(f.found, listOf(&f.buf, text, source))
	}
}

// walk searches the value at a source. isTop says that it is the record itself.
func (f *finder) walk(value atmirror.Record, source []byte, isTop bool) {
	if !isSearched(source) {
		return
	} else if text, ok := value.TextBytes(); ok {
		f.note(text, source)
		return
	}
	for name, field := range value.Fields() {
		path := source
		if !isTop {
			path = append(path, '.')
		}
		f.walk(field, append(path, name...), false)
	}
	for item := range value.Items() {
		kind, _ := item.TextBytes("$type")
		f.walk(item, append(append(append(source, '['), kind...), ']'), false)
	}
}
