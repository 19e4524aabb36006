package larkfeed

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (q query) String() string {
	var parts []string
	for i, c := range append(q.all[:len(q.all):len(q.all)], q.none...) {
		part := "[" + strings.Join(c.words, " ") + "]"
		for mark, value := range map[string]string{"#": c.tag, "lang=": c.lang, "from=": c.author} {
			if value != "" {
				part = mark + value
			}
		}
		if i >= len(q.all) {
			part = "not " + part
		}
		parts = append(parts, part)
	}
	for i, t := range []time.Time{q.since, q.until} {
		if !t.IsZero() {
			parts = append(parts, []string{">=", "<"}[i]+t.Format(time.RFC3339))
		}
	}
	return strings.Join(parts, " ")
}

func TestQueriesAreReadAsTheyWereMeant(t *testing.T) {
	for text, want := range map[string]string{
		`Lark "at Dawn" -owl`:                               "[lark] [at dawn] not [owl]",
		`“at dawn” „im Wald“ « à l'aube »`:                  "[at dawn] [im wald] [à l aube]",
		`”mixed quotes"`:                                    "[mixed quotes]",
		`"stray quote`:                                      "[stray] [quote]",
		`stray" quote"`:                                     "[stray] [quote]",
		`"one two" three" ""`:                               "[one two] [three]",
		`5" disk 3" tape`:                                   "[5] [disk] [3] [tape]",
		`"דובר צה"ל אמר"`:                                   "[דובר צה ל אמר]",
		`("at dawn"),"at dusk"-owl`:                         "[at dawn] [at dusk] not [owl]",
		"彼は「東京 タワー」と\u3000－雨":                               "[彼は] [東京 タワー] [と] not [雨]",
		`a -"b c" -don't --d - e-f -#Tag -🎉`:                "[a] [e] [f] not [b c] not [don t] not [d] not #tag",
		"a \u2013b \u2010c \u2011d \u2013 e\u2013f \u2014g": "[a] [e] [f] [g] not [b] not [c] not [d]",
		"from:\u202a@ann.example.com\u202c \u200e-b \u2066lang:he\u2069 c\u200fd -\u200f#e": "from=ann.example.com lang=he [c] [d] not [b] not #e",
		`#Sky_Blue!day #1`:                                                  "#sky_blue [day] [1]",
		`FROM:@Ann.Example.com Lang：PT-br`:                                  "from=ann.example.com lang=pt",
		`from:“DID:PLC:ABC” -lang:en -from:x.y`:                             "from=did:plc:abc not lang=en not from=x.y",
		`from: home to:you "lang:en"`:                                       "[from] [home] [to] [you] [lang en]",
		`a since:2024-1-5 SINCE:2023-01-01 until:2025-02-01t10:00:00+02:00`: "[a] >=2024-01-05T00:00:00Z <2025-02-01T08:00:00Z",
		`a since:0001-01-01 until:9999-12-31`:                               "[a] >=1970-01-01T00:00:00Z <2255-06-05T23:47:34Z",
	} {
		q, err := parseQuery(text)
		assert.NoError(t, err, text)
		assert.Equal(t, want, q.String(), text)
	}
	for text, want := range map[string]string{
		`-owl`: "needs a word", `""`: "needs a word", `since:2024-01-01`: "needs a word", `a from:@`: "from:",
		`a since:yesterday`: "since: takes a date like", `a until:2024-02-30`: "until: takes a date like", `a -since:2024-01-01`: "no minus", `a lang:english`: "a code like",
		`a -"b c d e f g h i j k l m n o p q"`: "at most 16 words",
	} {
		_, err := parseQuery(text)
		assert.ErrorContains(t, err, want, text)
	}
}

func TestAPhraseHasItsWordsSideBySide(t *testing.T) {
	for _, c := range []struct {
		q, text string
		want    bool
	}{
		{`"at dawn"`, "AT, #dawn!", true}, {`"at dawn"`, "dawn at", false}, {`"at dawn"`, "at the dawn", false}, {`"at dawn"`, "cat dawns", false},
		{`"a a b"`, "a a a b", true}, {`"a a"`, "a b a", false}, {`"καλος καιρος"`, "ΚΑΛΟΣ ΚΑΙΡΟΣ", true},
		{`"しいiphoneと"`, "新しいiPhoneとコーヒー", true}, {`"서울 만나"`, "서울에서 만나요", false}, {`"에서 만나"`, "서울에서 만나요", true},
		{`lark -"at dawn"`, "lark dawn at", true}, {`lark -東京`, "lark 今日は東京で", false},
	} {
		q, err := parseQuery(c.q)
		require.NoError(t, err)
		assert.Equal(t, c.want, q.matches(&post{Text: c.text}), "%+v", c)
	}
}

// The index must propose each post that matches, and where it is trusted, no other.
func FuzzTheIndexAgreesWithTheText(f *testing.F) {
	for _, q := range []string{`"a b" -c`, "東京 -雨", "東京都", "#ΟΣ -#b", "นี้", `"「-"a`, "lang:en -a\xff"} {
		f.Add(q, "a b 東京都 #ος นี้")
	}
	f.Fuzz(func(t *testing.T, typed, text string) {
		q, err := parseQuery(typed)
		if err != nil || q.author() != "" || q.span() != allKeys {
			return
		}
		has := map[string]bool{}
		eachPostTerm(text, nil, func(term string) { has[string(wordPrefix(nil, wordHash(term)))] = true })
		lists, exact := q.lists()
		proposed := has[string(lists.Prefix)]
		for _, prefix := range lists.With {
			proposed = proposed && has[string(prefix)]
		}
		for _, prefix := range lists.Without {
			proposed = proposed && !has[string(prefix)]
		}
		if matches := q.matches(&post{Text: text}); matches || exact {
			require.Equal(t, matches, proposed, q.String())
		}
	})
}
