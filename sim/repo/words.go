package repo

import (
	"strings"
	"sync"
)

// words appends a sentence. Most words are real and Zipf-distributed; one in eight is from a long tail of
// made-up ones, which stand for names and rare words. One sentence in seven ends with a hashtag.
func (g *generator) words(b []byte, n int) []byte {
	v := vocabulary()
	for i := range n {
		if i > 0 {
			b = append(b, ' ')
		}
		switch g.rand.Intn(8) {
		case 0:
			b = append(b, v.rare[g.rand.Zipf(len(v.rare), 100)]...)
		case 1:
			b = append(b, v.topics[g.rand.Zipf(len(v.topics), 10)]...)
		default:
			b = append(b, v.common[g.rand.Zipf(len(v.common), 6)]...)
		}
	}
	if 'a' <= b[0] && b[0] <= 'z' {
		b[0] -= 'a' - 'A'
	}
	b = append(b, ".!?."[g.rand.Intn(4)])
	if g.rand.Intn(7) == 0 {
		b = append(append(b, " #"...), v.topics[g.rand.Zipf(len(v.topics), 2)]...)
	}
	return b
}

const commonWords = `the to a I and of is in it that you for this my on with but was so just have be not like are
we at they all me if what about do one out as can up get an people when from more now or time will good how
no your know there think love new day really some see still going today make back been need much want here
because would very only into even after over never always little great first last right well way thing year
work home night week look feel made could should their them then than other every again before too why who
best old long small big happy quiet early late finally almost maybe already together outside around through
found saw started finished tried remember reading watching making walking waiting learning thinking sharing
friend family neighbour street city village window table kitchen light colour sound story picture question idea
beautiful strange lovely perfect favourite bright cold warm slow simple whole next another few many most
thanks please sorry yes hello tonight tomorrow yesterday minute hour month summer spring autumn season moment
keep help show tell take give come went left open close begin change grow build write play run sleep eat`

const topicWords = `art music birds photography books coffee science cats football gardening film history space
weather games baking travel poetry cycling dogs sunset ocean jazz chess lark moon rain winter café über mañana
東京 кофе 2026 🐦 painting knitting hiking trains maps tea river forest piano bread garden morning weekend
mountains library museum theatre comics drawing pottery running swimming camping astronomy physics chemistry
language design architecture bridges islands flowers mushrooms owls foxes whales bees cooking soup cheese
guitar vinyl radio podcast puzzles programming robots climate election market snow fog harbour lighthouse`

var vocabulary = sync.OnceValue(func() (v struct{ common, topics, rare []string }) {
	v.common, v.topics = strings.Fields(commonWords), strings.Fields(topicWords)
	for r := Rand(1); len(v.rare) < 50000; {
		var word []byte
		for range 2 + r.Intn(2) {
			word = append(word, "bcdfghklmnprstvw"[r.Intn(16)], "aeiou"[r.Intn(5)])
			if r.Intn(3) == 0 {
				word = append(word, "lnrst"[r.Intn(5)])
			}
		}
		v.rare = append(v.rare, string(word))
	}
	return v
})
