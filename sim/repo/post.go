package repo

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"

	"github.com/larkfeed/atmirror/sim/wire"
)

// The shares of posts, in percent, are chosen so that a post's size is a real one's, both raw and packed.
const (
	percentReplies  = 52
	percentImages   = 24
	percentLinks    = 22
	percentQuotes   = 10
	percentMentions = 6
)

// post writes a post, and leaves from and to at its text.
func (g *generator) post(odd Oddity) {
	var buf [512]byte
	text := g.words(buf[:0], 2+g.rand.Zipf(50, 60))
	tagFrom, tagTo := bytes.LastIndexByte(text, '#'), len(text)
	switch odd {
	case BadUTF8:
		text = append(text, " \xff\xfe"...)
	case NUL:
		text = append(text, " \x00"...)
	}
	for len(text) < g.world.PostBytes {
		text = append(text, " padding"...)
	}

	g.b = append(g.b, wire.Map|4)
	field := func(name string) { g.b[0]++; g.b = wire.AppendText(g.b, name) }
	switch odd {
	case NaN:
		field("odd")
		g.raw("\xfb\x7f\xf8\x00\x00\x00\x00\x00\x00")
	case Floats:
		field("odd")
		g.floats()
	case Big:
		field("odd")
		g.text(bytes.Repeat([]byte{'a'}, 1_100_000))
	case Huge:
		field("odd")
		g.text(bytes.Repeat([]byte{'a'}, 6_000_000))
	case DeepNesting:
		field("odd")
		g.raw(strings.Repeat("\x81", 20000) + "\x00")
	}
	g.raw("\x64text")
	g.text(text)
	from, to := g.from, g.to
	g.b = wire.AppendField(g.b, "$type", Post.String())

	var link []byte
	switch percent := g.rand.Intn(100); {
	case percent < percentImages:
		field("embed")
		g.images()
	case percent < percentImages+percentLinks:
		field("embed")
		link = g.linkCard()
	case percent < percentImages+percentLinks+percentQuotes:
		field("embed")
		g.typed(2, "app.bsky.embed.record", "record")
		g.reference()
	}
	g.langs()
	if g.chance(percentReplies) {
		field("reply")
		g.reply()
	}

	mentions := g.chance(percentMentions)
	if link != nil || mentions || tagFrom >= 0 {
		field("facets")
		list := len(g.b)
		g.b = append(g.b, wire.Array)
		if firstWord := bytes.IndexByte(text, ' '); link != nil {
			g.facet(list, 0, firstWord, "app.bsky.richtext.facet#link", "uri", link)
		} else if mentions {
			var did [32]byte
			g.facet(list, 0, firstWord, "app.bsky.richtext.facet#mention", "did", g.world.AppendDID(did[:0], g.acquaintance()))
		}
		if tagFrom >= 0 {
			g.facet(list, tagFrom, tagTo, "app.bsky.richtext.facet#tag", "tag", text[tagFrom+1:tagTo])
		}
	}
	if odd == FalseDate {
		g.dated = 0
	}
	g.createdAt()
	g.from, g.to = from, to
}

// floats writes a list of those that printers get wrong, and one of any magnitude.
func (g *generator) floats() {
	list := []float64{4.5, 4, 0, -0.1, 1e21, 1e-7, 1 << 53, math.MaxFloat64, math.SmallestNonzeroFloat64, math.Ldexp(g.rand.Float(), g.rand.Intn(200)-100)}
	g.b = append(g.b, wire.Array|byte(len(list)))
	for _, f := range list {
		g.b = binary.BigEndian.AppendUint64(append(g.b, 0xfb), math.Float64bits(f))
	}
}

// typed begins a map with its $type, and the name of the next field.
func (g *generator) typed(fields byte, name, next string) {
	g.b = wire.AppendText(wire.AppendField(append(g.b, wire.Map|fields), "$type", name), next)
}

func (g *generator) number(field string, n int) {
	g.b = wire.AppendHead(wire.AppendText(g.b, field), wire.Uint, uint64(n))
}

// reply answers a thread's first post half of the time.
func (g *generator) reply() {
	g.raw("\xa2\x64root")
	from := len(g.b)
	g.reference()
	root := g.b[from:]
	if g.raw("\x66parent"); g.chance(50) {
		g.b = append(g.b, root...)
	} else {
		g.reference()
	}
}

func (g *generator) blob() {
	hash := g.rand.CID()
	g.raw("\xa4\x63ref\xd8\x2a\x58\x25\x00\x01\x55\x12\x20") // a link to raw bytes
	g.b = append(g.b, hash[:]...)
	g.number("size", 30_000+g.rand.Intn(950_000))
	g.raw("\x65$type\x64blob\x68mimeType\x6aimage/jpeg")
}

func (g *generator) images() {
	count := 1 + g.rand.Zipf(4, 0.02)
	g.typed(2, "app.bsky.embed.images", "images")
	g.b = append(g.b, wire.Array|byte(count))
	for range count {
		if g.raw("\xa3\x63alt"); g.chance(30) {
			g.sentence(4 + g.rand.Intn(24))
		} else {
			g.text(nil)
		}
		g.raw("\x65image")
		g.blob()
		g.raw("\x6baspectRatio\xa2")
		g.number("width", 500+g.rand.Intn(1500))
		g.number("height", 500+g.rand.Intn(1500))
	}
}

// linkCard writes the preview of a web page, and returns its URL.
func (g *generator) linkCard() []byte {
	var buf [160]byte
	link := append(appendMadeUp(append(buf[:0], "https://"...), uint64(g.rand.Zipf(coreWords, 5))), ".example/news"...)
	for range 2 + g.rand.Intn(8) {
		link = appendMadeUp(append(link, '-'), uint64(coreRanks.draw(&g.rand)))
	}
	g.typed(2, "app.bsky.embed.external", "external")
	g.raw("\xa4\x63uri")
	g.text(link)
	written := g.b[g.from:g.to]
	g.raw("\x65thumb")
	g.blob()
	g.raw("\x65title")
	g.sentence(4 + g.rand.Intn(12))
	g.raw("\x6bdescription")
	g.sentence(8 + g.rand.Intn(28))
	return written
}

// facet adds to the list that begins at g.b[list].
func (g *generator) facet(list, from, to int, feature, field string, value []byte) {
	g.b[list]++
	g.raw("\xa2\x65index\xa2")
	g.number("byteEnd", to)
	g.number("byteStart", from)
	g.raw("\x68features\x81\xa2")
	g.b = wire.AppendField(wire.AppendText(wire.AppendText(g.b, field), value), "$type", feature)
}
