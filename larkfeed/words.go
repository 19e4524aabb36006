package larkfeed

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

var hashtagPattern = regexp.MustCompile(`(?:^|[\s\p{Z}])#((?:[\p{Nd}_]\pM*)*\pL[\pL\pM\p{Nd}_]*)`)

// wholeWordsSince is the first version of the app that indexes words, and not their fragments.
const wholeWordsSince = 3

func isNotAlphanumeric(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

// words yields the runs of letters and digits in text, with their combining marks, in lower case.
func words(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for run := range strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return isNotAlphanumeric(r) && !unicode.IsMark(r) }) {
			// A mark at the start belongs to what came before, such as an emoji.
			if word := strings.TrimLeftFunc(run, unicode.IsMark); word != "" && !yield(word) {
				return
			}
		}
	}
}

// fragments yields the pieces of text's words between their combining marks.
func fragments(text string) iter.Seq[string] {
	return strings.FieldsFuncSeq(strings.ToLower(text), isNotAlphanumeric)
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
