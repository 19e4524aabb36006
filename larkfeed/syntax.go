package larkfeed

import (
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/larkfeed/atmirror/httpjson"
)

const (
	maxQueryWords = 16
	maxQueryBytes = 4 << 10

	// Any of the quotes closes any other, since keyboards and languages pair them differently.
	quotes  = `"“”„‟«»＂〝〞〟「」『』`
	minuses = "-−－‐‑–"
	colons  = ":："
)

// query is what somebody has typed into the search box.
type query struct {
	// A post must meet all of some conditions, and none of the others.
	all, none []condition
	// The time in its record key is at least since and less than until, where those are set.
	since, until time.Time
}

// condition has one of its fields.
type condition struct {
	words     []string // that stand side by side
	tag, lang string
	author    string // a DID, or a handle until that is resolved
}

func parseQuery(text string) (q query, err error) {
	if len(text) > maxQueryBytes {
		return q, httpjson.BadRequest("q can be %d bytes long", maxQueryBytes)
	}
	for rest := strings.TrimLeftFunc(text, isBlank); rest != "" && err == nil; rest = strings.TrimLeftFunc(rest, isBlank) {
		rest, err = q.parseNext(rest)
	}
	var counted []string
	for _, c := range slices.Concat(q.all, q.none) {
		counted = append(append(counted, c.words...), c.tag, c.lang, c.author)
	}
	switch {
	case err != nil:
	case len(q.all) == 0:
		err = httpjson.BadRequest("a search needs a word of letters or digits, from: or lang:; emoji and punctuation are not searched")
	case len(distinct(slices.Values(append(counted, ""))))-1 > maxQueryWords || len(q.all)+len(q.none) > 4*maxQueryWords:
		err = httpjson.BadRequest("a search can have at most %d words", maxQueryWords)
	}
	return q, err
}

// Direction marks cannot be seen. They come with copied handles, and from keyboards that write from right to left.
func isDirectionMark(r rune) bool { return unicode.Is(unicode.Bidi_Control, r) }

func isBlank(r rune) bool { return isGap(r) || isDirectionMark(r) }

// parseNext takes a phrase, an operator or some words from the start of text.
func (q *query) parseNext(text string) (rest string, _ error) {
	body := strings.TrimLeft(text, minuses)
	excluded := len(body) < len(text)
	body = strings.TrimLeftFunc(body, isDirectionMark)
	add := func(c condition) {
		list := &q.all
		if excluded {
			list = &q.none
		}
		if !slices.ContainsFunc(*list, c.equal) && !c.equal(condition{}) {
			*list = append(*list, c)
		}
	}
	if phrase, rest, ok := cutPhrase(body); ok {
		add(condition{words: slices.Collect(words(phrase))})
		return rest, nil
	}
	field := body[:strings.IndexFunc(body+" ", isGap)]
	if name, value := cutOperator(field); name == "since" || name == "until" {
		return body[len(field):], q.bound(name, value, excluded)
	} else if name != "" {
		c, err := operand(name, value)
		add(c)
		return body[len(field):], err
	}
	field = field[:phraseStart(body, len(field))]
	loose := fold(field)
	if tag := hashtagPattern.FindString(loose); tag != "" {
		add(condition{tag: finalSigma(tag[1:])})
		if loose = loose[len(tag):]; excluded {
			loose = ""
		}
	}
	if excluded { // So -don't keeps the posts that have only a "t".
		add(condition{words: slices.Collect(words(loose))})
	} else {
		for word := range words(loose) {
			add(condition{words: []string{word}})
		}
	}
	return body[len(field):], nil
}

func (c condition) equal(other condition) bool {
	return slices.Equal(c.words, other.words) && c.tag == other.tag && c.lang == other.lang && c.author == other.author
}

// inSpacedWord reports whether a letter is of a word that a quote beside it can be part of, as in 5" or צה"ל.
func inSpacedWord(r rune) bool { return (!isNotAlphanumeric(r) || unicode.IsMark(r)) && !isUnspaced(r) }

func lastRune(text string) rune {
	r, _ := utf8.DecodeLastRuneInString(text)
	return r
}

// cutPhrase takes what is in quotes from the start of text. A quote that is never closed is only punctuation.
func cutPhrase(text string) (phrase, rest string, ok bool) {
	open, size := utf8.DecodeRuneInString(text)
	if !strings.ContainsRune(quotes, open) {
		return "", "", false
	}
	text = text[size:]
	for i, r := range text {
		if strings.ContainsRune(quotes, r) {
			if rest = text[i+utf8.RuneLen(r):]; !inSpacedWord(lastRune(text[:i])) || !inSpacedWord(firstRune(rest)) {
				return text[:i], rest, true
			}
		}
	}
	return "", "", false
}

// phraseStart returns where a phrase begins within the first n bytes of text, or else n.
func phraseStart(text string, n int) int {
	for i := range text[:n] {
		if inSpacedWord(lastRune(text[:i])) {
			continue
		} else if _, _, ok := cutPhrase(text[i:]); ok {
			return i
		}
	}
	return n
}

// cutOperator gives no name unless the field has a known one, and a value.
func cutOperator(field string) (name, value string) {
	at := strings.IndexAny(field, colons)
	if at < 0 {
		return "", ""
	}
	name = strings.ToLower(field[:at])
	value = strings.Trim(strings.Join(strings.FieldsFunc(field[at:], isDirectionMark), ""), colons+quotes)
	if value == "" || !slices.Contains([]string{"from", "lang", "since", "until"}, name) {
		return "", ""
	}
	return name, value
}

func operand(name, value string) (condition, error) {
	if name == "lang" {
		if lang := language(value); lang != "" {
			return condition{lang: lang}, nil
		}
		return condition{}, httpjson.BadRequest("lang: takes a code like en or ja, not %.40q", value)
	}
	if value = strings.TrimPrefix(value, "@"); value == "" {
		return condition{}, httpjson.BadRequest("from: takes a handle or a DID")
	}
	if lower := strings.ToLower(value); strings.HasPrefix(lower, plcPrefix) || !strings.HasPrefix(value, "did:") {
		value = lower
	}
	return condition{author: value}, nil
}

// language returns the first part of a code like pt-BR, in lower case, or "" if it has none.
func language(code string) string {
	code = code[:strings.IndexAny(code+"-", "-_")]
	if len(code) < 2 || len(code) > 3 || strings.ContainsFunc(code, func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsLetter(r) }) {
		return ""
	}
	return strings.ToLower(code)
}

// bound keeps the narrowest of several.
func (q *query) bound(name, value string, excluded bool) error {
	t, err := parseTime(value)
	switch {
	case excluded:
		return httpjson.BadRequest("%s: takes no minus", name)
	case err != nil:
		return httpjson.BadRequest("%s: takes a date like 2025-01-31 or 2025-01-31T12:00:00Z", name)
	case name == "since" && t.After(q.since):
		q.since = t
	case name == "until" && (q.until.IsZero() || t.Before(q.until)):
		q.until = t
	}
	return nil
}

// parseTime moves a time that no record key has to the nearest end of those. It is in UTC unless it says.
func parseTime(text string) (t time.Time, err error) {
	for _, layout := range []string{"2006-1-2", time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", "2006-01-02T15:04"} {
		if t, err = time.Parse(layout, strings.ToUpper(text)); err == nil {
			return time.UnixMicro(min(max(t.UnixMicro(), 0), 1<<53)).UTC(), nil
		}
	}
	return t, err
}

// span returns the record keys' bounds. A key that is no TID has no date, so it is within them only if the query has none.
func (q query) span() span {
	s := allKeys
	if !q.since.IsZero() || !q.until.IsZero() {
		s.from = max(firstTID(q.since), 1)
	}
	if !q.until.IsZero() {
		s.to = firstTID(q.until)
	}
	return s
}

// author returns the account that every post must be of, if any.
func (q query) author() string {
	for _, c := range q.all {
		if c.author != "" {
			return c.author
		}
	}
	return ""
}

// matches judges a post by itself. The index only proposes posts.
func (q query) matches(p *post) bool {
	did, rkey, _ := splitPostURI(p.URI)
	text := inWords(p.Text)
	meets := func(c condition) bool {
		switch {
		case c.tag != "":
			return hasHashtag(p.Text, c.tag)
		case c.lang != "":
			return slices.Contains(p.langs, c.lang)
		case c.author != "":
			return c.author == did
		}
		return text.has(c.words)
	}
	return q.span().has(parseTID(rkey)) && !slices.ContainsFunc(q.none, meets) && !slices.ContainsFunc(q.all, func(c condition) bool { return !meets(c) })
}
