package repo

import (
	"strings"

	"github.com/larkfeed/atmirror/sim/wire"
)

// A language has its own common words. Topics and rarer words are the same in all.
type language struct {
	tag     string
	percent int // of the accounts
	common  []string
	ranks   *zipfLaw
}

func newLanguage(tag string, percent int, words string) language {
	common := strings.Fields(words)
	return language{tag, percent, common, newZipfLaw(len(common), 6)}
}

var languages = []language{
	newLanguage("en", 62, commonWords),
	newLanguage("ja", 14, "の に は を た が で て と し です ます こと 今日 これ いい ない 人 私 好き 見る 思う 時間 明日 猫 仕事 朝 夜 楽しい ありがとう"),
	newLanguage("pt-BR", 9, "de a o que e do da em um para é com não uma os no se na por mais hoje você muito também já só está dia coração amanhã"),
	newLanguage("de", 6, "der die und in den von zu das mit sich auf für ist nicht ein auch heute schön über größer Straße müde wieder immer Grüße früh"),
	newLanguage("es", 6, "de la que el en y a los se del las un por con no una su para es más hoy también día año niño mañana aquí corazón qué después"),
	newLanguage("uk", 3, "і в не на що я з це як а до так але все вже сьогодні дуже день люди життя дякую її є місто ранок вечір"),
}

// language returns the one in which the repo's owner writes.
func (g *generator) language() *language {
	i := 0
	if g.world.Languages {
		r := NewRand(g.seed, saltLanguage)
		for n := r.Intn(100); n >= languages[i].percent; i++ {
			n -= languages[i].percent
		}
	}
	return &languages[i]
}

// langs writes a post's list. Among several languages, one post in twenty names none, and one also English.
func (g *generator) langs() {
	tags := []string{g.language().tag, "en"}[:1]
	if g.world.Languages {
		if n := g.rand.Intn(20); n == 0 {
			tags = nil
		} else if n == 1 && tags[0] != "en" {
			tags = tags[:2]
		}
	}
	g.b = append(append(g.b, "\x65langs"...), wire.Array|byte(len(tags)))
	for _, tag := range tags {
		g.b = wire.AppendText(g.b, tag)
	}
}
