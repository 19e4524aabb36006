package repo

import (
	"math"
	"math/bits"
	"strings"
)

// The vocabulary has the two slopes of written English. Up to coreWords a word's share falls with its
// rank, and beyond that with the rank to the power of 1.6, without end: the number of distinct words
// keeps growing with the text. Only the commonest words and the topics are real.
const (
	coreWords = 20_000
	tailSlope = 1.6
)

// words appends a sentence. One in seven ends with a hashtag.
func (g *generator) words(b []byte, n int) []byte {
	spoken := g.language()
	for i := range n {
		if i > 0 {
			b = append(b, ' ')
		}
		switch percent := g.rand.Intn(100); {
		case percent < 55:
			b = append(b, spoken.common[spoken.ranks.draw(&g.rand)]...)
		case percent < 60:
			b = append(b, topics[topicRanks.draw(&g.rand)]...)
		case percent < 92:
			word := &core[coreRanks.draw(&g.rand)]
			b = append(b, word[1:1+word[0]]...)
		default:
			b = appendMadeUp(b, uint64(min(coreWords*math.Pow(g.rand.Float(), -1/(tailSlope-1)), 1<<40)))
		}
	}
	if 'a' <= b[0] && b[0] <= 'z' {
		b[0] -= 'a' - 'A'
	}
	b = append(b, ".!?."[g.rand.Intn(4)])
	if g.rand.Intn(7) == 0 {
		b = append(append(b, " #"...), topics[tagRanks.draw(&g.rand)]...)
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

var (
	topics = strings.Fields(topicWords)

	topicRanks = newZipfLaw(len(topics), 10)
	tagRanks   = newZipfLaw(len(topics), 2)
	coreRanks  = newZipfLaw(coreWords, 350)
)

// core has the made-up words of the first slope, each after its length.
var core = func() (words [coreWords][10]byte) {
	for rank := range words {
		words[rank][0] = byte(copy(words[rank][1:], appendMadeUp(nil, uint64(rank))))
	}
	return words
}()

// appendMadeUp appends the word with a rank. Rarer words are longer.
func appendMadeUp(b []byte, rank uint64) []byte {
	r := NewRand(rank)
	for range max(2, (bits.Len64(rank)+5)/6) {
		n := r.Uint64()
		b = append(b, "bcdfghklmnprstvw"[n%16], "aeiou"[n>>8%5])
		if n>>24%3 == 0 {
			b = append(b, "lnrst"[n>>40%5])
		}
	}
	return b
}
