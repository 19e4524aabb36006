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
func words(text string) iter.Seq[string] {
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
			parts := []string{word}
			if isUnspaced(firstRune(word)) {
				parts = append(pieces(word, 1), pieces(word, 2)...)
			}
			for _, part := range parts {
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

// wordHash is short because a collision only gives search a post to discard.
func wordHash(word string) uint32 { return uint32(xxhash.Sum64String(word)) }

// wordHashes appends the distinct hashes of some words to an empty slice.
func wordHashes(dst []uint32, all iter.Seq[string]) []uint32 {
	for word := range all {
		dst = append(dst, wordHash(word))
	}
	slices.Sort(dst)
	return slices.Compact(dst)
}

func hasAll(text string, wanted []string) bool {
	missing := slices.Clone(wanted)
	for word := range words(text) {
		if missing = slices.DeleteFunc(missing, func(w string) bool { return finds(w, word) }); len(missing) == 0 {
			break
		}
	}
	return len(missing) == 0
}

// finds reports whether a query's word matches one of a post. An unspaced one may be any part that cuts no letter from its marks.
func finds(wanted, word string) bool {
	if !isUnspaced(firstRune(wanted)) {
		return wanted == word || oneSigma(wanted) == oneSigma(word)
	}
	for {
		at := strings.Index(word, wanted)
		if at < 0 || !unicode.IsMark(firstRune(word[at+len(wanted):])) {
			return at >= 0
		}
		word = word[at+1:]
	}
}

func isGap(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Z, r) }

// eachHashtag yields text's hashtags, folded and without the sign.
func eachHashtag(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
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

// hashtags returns the distinct ones. Its caller bounds the text.
func hashtags(text string) []string { return distinct(eachHashtag(text)) }
