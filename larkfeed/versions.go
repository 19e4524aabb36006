package larkfeed

import (
	"iter"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror"
)

// A mirror that has an earlier version answers from it while it builds the present one.
var (
	// version3 took a sentence without spaces for one word, told a composed letter from a decomposed one, and counted follow records as followers.
	version3 = atmirror.AppConfig{Name: "larkfeed", Version: 3, App: app{listsReactions: true, terms: wholeRuns}, ActiveOnly: true, Previous: &version2}
	// version2 also cut words at combining marks.
	version2 = atmirror.AppConfig{Name: "larkfeed", Version: 2, App: app{listsReactions: true, terms: fragments}, ActiveOnly: true, Previous: &version1}
	// version1 also counted hidden accounts, and did not list who reacted to a post.
	version1 = atmirror.AppConfig{Name: "larkfeed", Version: 1, App: app{terms: fragments}}
)

func wholeRuns(text string) iter.Seq[string] { return runs(strings.ToLower(text)) }

func fragments(text string) iter.Seq[string] {
	return strings.FieldsFuncSeq(strings.ToLower(text), isNotAlphanumeric)
}

// earlierTerms is soughtTerms for the index of an earlier version, which would miss nearly every post in an unspaced script.
func earlierTerms(version int, text string) ([]string, error) {
	termsOf := fragments
	if slices.ContainsFunc(distinctWords(text), func(word string) bool { return isUnspaced(firstRune(word)) }) {
		return nil, atmirror.ErrLoading
	} else if version == version3.Version {
		termsOf = wholeRuns
	}
	return first(distinct(termsOf(text)), maxQueryWords), nil
}
