package larkfeed

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror"
)

// A mirror that has an earlier version answers from it while it builds the present one.
var (
	// version3 took a sentence without spaces for one word, told a composed letter from a decomposed one, and counted records where the present one counts accounts.
	version3 = atmirror.AppConfig{Name: "larkfeed", Version: 3, App: app{listsReactions: true, terms: wholeRuns}, ActiveOnly: true, Previous: &version2}
	// version2 also cut words at combining marks.
	version2 = atmirror.AppConfig{Name: "larkfeed", Version: 2, App: app{listsReactions: true, terms: fragments}, ActiveOnly: true, Previous: &version1}
	// version1 also counted hidden accounts, and did not list who reacted to a post.
	version1 = atmirror.AppConfig{Name: "larkfeed", Version: 1, App: app{terms: fragments}}
)

// inOneVersion gives read the version that answers, for its keys. Should another take over meanwhile, it reads again.
func inOneVersion[T any](ctx context.Context, reader *atmirror.Reader, read func(app) (T, error)) (answer T, err error) {
	for used := -1; ; {
		version, err := reader.Version(ctx)
		if err != nil || version == used {
			return answer, err
		}
		config := &Config
		for used = version; config.Version > version && config.Previous != nil; {
			config = config.Previous
		}
		if answer, err = read(config.App.(app)); err != nil {
			return answer, err
		}
	}
}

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
