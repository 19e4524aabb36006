package larkfeed

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

var hashtagPattern = regexp.MustCompile(`(?:^|[\s\p{Z}])#([\pL\p{Nd}_]*\pL[\pL\p{Nd}_]*)`)

// words yields the runs of letters and digits in text, in lower case.
func words(text string) iter.Seq[string] {
	return strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

func distinctWords(text string) []string { return slices.Compact(slices.Sorted(words(text))) }

// wordHash is short because a collision only gives search a post to discard.
func wordHash(word string) uint32 { return uint32(xxhash.Sum64String(word)) }

// wordHashes appends the distinct hashes of text's words to an empty slice.
func wordHashes(dst []uint32, text string) []uint32 {
	for word := range words(text) {
		dst = append(dst, wordHash(word))
	}
	slices.Sort(dst)
	return slices.Compact(dst)
}

func hasAll(text string, wanted []string) bool {
	missing := slices.Clone(wanted)
	for word := range words(text) {
		if missing = slices.DeleteFunc(missing, func(w string) bool { return w == word }); len(missing) == 0 {
			break
		}
	}
	return len(missing) == 0
}

// hashtags returns text's distinct hashtags, in lower case and without the sign.
func hashtags(text string) (tags []string) {
	for _, match := range hashtagPattern.FindAllStringSubmatch(strings.ToLower(text), -1) {
		tags = append(tags, match[1])
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}
