package larkfeed

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"

	"github.com/larkfeed/atmirror"
)

var hashtagPattern = regexp.MustCompile(`^#((?:[\p{Nd}_]\pM*)*\pL[\pL\pM\p{Nd}_]*)`)

// unspaced has the scripts in which a space need not end a word. Korean has spaces, but joins its particles to the word.
var unspaced = rangetable.Merge(
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Bopomofo, unicode.Yi,
	unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Javanese, unicode.Balinese, unicode.Buginese,
	unicode.Tai_Le, unicode.New_Tai_Lue, unicode.Tai_Tham, unicode.Tai_Viet,
	rangetable.New('〆', 'ー', 'ｰ', 'ﾞ', 'ﾟ'), // Japanese letters that Unicode gives to no script
)

func isUnspaced(r rune) bool { return r > unicode.MaxLatin1 && unicode.Is(unspaced, r) }

func firstRune(text string) rune {
	r, _ := utf8.DecodeRuneInString(text)
	return r
}

// fold gives all spellings of a text one form. Some letters compose only in upper case, and some only in lower.
func fold(text string) string { return norm.NFC.String(strings.ToLower(norm.NFC.String(text))) }

// words yields the folded runs of letters and digits in text, with their combining marks. A run is either all unspaced, or not at all.
// Most are plain ASCII, and need none of Unicode's tables.
func words(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for start, end := 0, 0; start < len(text); start = end + 1 {
			var all byte
			for end = start; end < len(text) && mayBeInWord(text[end]); end++ {
				all |= text[end]
			}
			if all >= utf8.RuneSelf {
				for word := range unicodeWords(text[start:end]) {
					if !yield(word) {
						return
					}
				}
			} else if end > start && !yield(strings.ToLower(text[start:end])) {
				return
			}
		}
	}
}

func mayBeInWord(b byte) bool { return (b|0x20)-'a' < 26 || b-'0' < 10 || b >= utf8.RuneSelf }

func unicodeWords(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for run := range runs(fold(text)) {
			start, inUnspaced := 0, isUnspaced(firstRune(run))
			for i, r := range run {
				if isUnspaced(r) == inUnspaced || unicode.IsMark(r) {
					continue
				} else if !yield(run[start:i]) {
					return
				}
				start, inUnspaced = i, !inUnspaced
			}
			if !yield(run[start:]) {
				return
			}
		}
	}
}

func isNotAlphanumeric(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

func runs(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for run := range strings.FieldsFuncSeq(text, func(r rune) bool { return isNotAlphanumeric(r) && !unicode.IsMark(r) }) {
			// A mark at the start belongs to what came before, such as an emoji.
			if word := strings.TrimLeftFunc(run, unicode.IsMark); word != "" && !yield(word) {
				return
			}
		}
	}
}

// pieces returns each stretch of n letters in a word, with their marks.
func pieces(word string, n int) (all []string) {
	var starts []int
	for i, r := range word {
		if !unicode.IsMark(r) {
			starts = append(starts, i)
		}
	}
	for starts = append(starts, len(word)); len(starts) > n; starts = starts[1:] {
		all = append(all, word[starts[0]:starts[n]])
	}
	return all
}

// terms yields what a post is indexed under: its words, but of an unspaced one each letter and each pair of letters.
func terms(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for word := range words(text) {
			if !isUnspaced(firstRune(word)) {
				if !yield(word) {
					return
				}
				continue
			}
			for _, part := range append(pieces(word, 1), pieces(word, 2)...) {
				if !yield(part) {
					return
				}
			}
		}
	}
}

// soughtTerms returns some of the terms of every post that has these words. It takes a pair rather than its letters, which are commoner.
func soughtTerms(wanted []string) (sought []string) {
	for _, word := range wanted {
		if pairs := pieces(word, 2); isUnspaced(firstRune(word)) && len(pairs) > 0 {
			sought = append(sought, pairs...)
		} else {
			sought = append(sought, word)
		}
	}
	return first(distinct(slices.Values(sought)), maxQueryWords)
}

func distinct(all iter.Seq[string]) []string { return slices.Compact(slices.Sorted(all)) }

func distinctWords(text string) []string { return distinct(words(text)) }

// wordHash has 47 bits, since counts trust it. Among a billion words, the odds that a given one shares its hash are 1 in 140,000.
func wordHash(word string) uint64 {
	return xxhash.Sum64String(oneSigma(word)) >> (64 - 8*hashBytes + 1)
}

// No word has these, so they set the terms of hashtags and languages apart.
const tagMark, languageMark = "#", ":"

// eachPostTerm passes fn all that a post is indexed under.
func eachPostTerm(text string, post atmirror.Record, fn func(term string)) {
	for term := range terms(text) {
		fn(term)
	}
	for tag := range eachHashtag(text) {
		fn(tagMark + tag)
	}
	for _, lang := range languages(post) {
		fn(languageMark + lang)
	}
}

// languages returns those among a post's first three, which are all that the lexicon allows.
func languages(post atmirror.Record) (langs []string) {
	left := 3
	for item := range post.Items("langs") {
		code, _ := item.Text()
		if lang := language(code); lang != "" {
			langs = append(langs, lang)
		}
		if left--; left == 0 {
			break
		}
	}
	return langs
}

// Greek has a second small sigma for the end of a word, which lowering a capital does not give.
func oneSigma(folded string) string {
	if strings.IndexByte(folded, "ς"[0]) < 0 {
		return folded
	}
	return strings.ReplaceAll(folded, "ς", "σ")
}

// finalSigma gives a word its usual spelling.
func finalSigma(folded string) string {
	folded = oneSigma(folded)
	if stem, ok := strings.CutSuffix(folded, "σ"); ok {
		return stem + "ς"
	}
	return folded
}

// spacedWords is a text's words, with a space before and after each.
type spacedWords string

func inWords(text string) spacedWords {
	var all strings.Builder
	all.Grow(len(text) + 2)
	for word := range words(text) {
		all.WriteByte(' ')
		all.WriteString(word)
	}
	all.WriteByte(' ')
	return spacedWords(oneSigma(all.String()))
}

// has reports whether some words stand side by side. An unspaced one at either end may be any part that cuts no letter from its marks.
func (text spacedWords) has(phrase []string) bool {
	wanted := oneSigma(strings.Join(phrase, " "))
	if !isUnspaced(firstRune(phrase[0])) {
		wanted = " " + wanted
	}
	if !isUnspaced(firstRune(phrase[len(phrase)-1])) {
		wanted += " "
	}
	for rest := string(text); ; {
		at := strings.Index(rest, wanted)
		if at < 0 || !unicode.IsMark(firstRune(rest[at+len(wanted):])) {
			return at >= 0
		}
		rest = rest[at+1:]
	}
}

func isGap(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Z, r) }

// eachHashtag yields text's hashtags, folded and without the sign.
func eachHashtag(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if !strings.Contains(text, "#") {
			return
		}
		for field := range strings.FieldsFuncSeq(text, isGap) {
			if field[0] != '#' {
				continue
			}
			if tag := hashtagPattern.FindString(fold(field)); tag != "" && !yield(finalSigma(tag[1:])) {
				return
			}
		}
	}
}

func hasHashtag(text, wanted string) bool {
	for tag := range eachHashtag(text) {
		if tag == wanted {
			return true
		}
	}
	return false
}

// hashtags returns the distinct ones. Its caller bounds the text.
func hashtags(text string) []string { return distinct(eachHashtag(text)) }
