package larkfeed

import (
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/apptest"
)

func TestAWordKeepsItsCombiningMarks(t *testing.T) {
	const text = "#हिन्दी, #தமிழ் สวัสดี cafe\u0301 ❤\ufe0flove #\ufe0f\u20e3one"
	require.Equal(t, []string{"हिन्दी", "தமிழ்", "สวัสดี", "caf\u00e9", "love", "one"}, slices.Collect(words(text)))
	require.Equal(t, []string{"हिन्दी", "தமிழ்"}, hashtags(text))
}

func TestSearchTellsWordsApartByTheirMarks(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	bob := m.Account("bob")
	hindi, holi := bob.Create(posts, `{"text": "#हिन्दी"}`), bob.Create(posts, `{"text": "#होली"}`)
	for q, want := range map[string][]string{"#हिन्दी": {hindi}, "होली": {holi}, "#ह": nil} {
		var got []string
		for _, p := range get[results](t, m, "/larkfeed/search", url.Values{"q": {q}}).Posts {
			got = append(got, p.URI)
		}
		require.Equal(t, want, got, q)
	}
}

func FuzzThePathForASCIIFindsTheSameWords(f *testing.F) {
	for _, text := range []string{"", "Don't @[`{ AZaz09/:", "e\u0301=\u0338x <\u0338\u0301y", "İ K 東京Tokyo🎉a\xffb"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, slices.Collect(unicodeWords(text)), slices.Collect(words(text)))
	})
}
