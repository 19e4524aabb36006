package larkfeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/apptest"
)

func TestSearchIgnoresTheCaseOfAFinalSigma(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann, texts := m.Account("ann"), []string{"ΚΑΛΟΣ #ΚΑΙΡΟΣ ΕΔΩ", "καλος #καιρος εδω", "Καλος #ΚΑΙΡΟΣ εδω"}
	for _, text := range texts {
		ann.Create(posts, map[string]string{"text": text})
	}
	for _, q := range []string{"καιρος", "ΚΑΙΡΟΣ", "#καιρος", "#ΚΑΙΡΟΣ", "ΚΑΛΟΣ καιρος", "εδω καιρος", "καιρος ΚΑΙΡΟΣ"} {
		require.ElementsMatch(t, texts, searchAll(t, m, q, "1"), q)
	}
	require.Empty(t, searchAll(t, m, "εδω κακος", "1"))
}
