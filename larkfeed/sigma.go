package larkfeed

import (
	"slices"
	"strings"
)

// Greek has a second small sigma for the end of a word, which lowering a capital does not give.
// So the index has such a word in two spellings, and a search reads both.

// inAllSpellings is set in a cursor's number of its word if its place is in those lists merged, and not in one.
const inAllSpellings = 0x80

func oneSigma(folded string) string { return strings.ReplaceAll(folded, "ς", "σ") }

// finalSigma gives a word its usual spelling.
func finalSigma(folded string) string {
	folded = oneSigma(folded)
	if stem, ok := strings.CutSuffix(folded, "σ"); ok {
		return stem + "ς"
	}
	return folded
}

// spellings returns the terms under which a word may be indexed.
func spellings(folded string) []string {
	return distinct(slices.Values([]string{folded, oneSigma(folded), finalSigma(folded)}))
}
