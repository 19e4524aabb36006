package repo

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// An index of a closed vocabulary is far smaller than one of real text.
func TestVocabularyKeepsGrowing(t *testing.T) {
	g := generator{Base: new(World).Base(0), rand: NewRand(1)}
	seen := map[string]bool{}
	distinctAfter := func(sentences int) int {
		for range sentences {
			for word := range bytes.FieldsSeq(bytes.ToLower(g.words(nil, 20))) {
				seen[string(bytes.Trim(word, ".!?#"))] = true
			}
		}
		return len(seen)
	}
	early := distinctAfter(5000)
	require.InEpsilon(t, 20_000, early, 0.3, "distinct words in 100,000")
	require.Greater(t, distinctAfter(45_000), 3*early, "in ten times the text")
}
