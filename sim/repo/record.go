package repo

import (
	"math"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim/wire"
)

// Record is a made-up record. Subject and Text point into Bytes.
type Record struct {
	Bytes, Subject, Text []byte
}

// Oddity is a way in which a stored record breaks the data model or upsets databases.
type Oddity uint64

// The oddities.
const (
	Plain Oddity = iota
	Float
	BadUTF8
	NUL
	DeepNesting
	FalseDate
	NumOddities = FalseDate
)

const oddClock = 512

// Mark returns the revision, at the same moment as rev, whose posts have the oddity.
func (o Oddity) Mark(rev wire.TID) wire.TID { return wire.NewTID(rev.Micros(), oddClock+uint64(o)) }

// OddityOf returns the oddity of the posts that a revision writes.
func OddityOf(rev wire.TID) Oddity { return Oddity(max(rev.Clock(), oddClock) - oddClock) }

// Record makes the record that a revision wrote at a key, in buf's memory.
func (b Base) Record(buf []byte, key Key, rev wire.TID) Record {
	g := generator{world: b.world, rand: NewRand(b.seed^uint64(key), uint64(rev)), b: buf[:0]}
	c := key.Collection()
	switch c {
	case Profile:
		g.profile()
		return Record{Bytes: g.b}
	case Post:
		g.post(OddityOf(rev), key)
		return Record{Bytes: g.b, Text: g.b[g.from:g.to]}
	}
	g.b = wire.AppendText(wire.AppendField(append(g.b, wire.Map|3), "$type", c.String()), "subject")
	if c == Follow {
		var did [32]byte
		g.text(g.world.AppendDID(did[:0], g.world.someone(g.rand.Zipf(accountsFollowed, 20))))
	} else {
		g.reference()
	}
	g.createdAt(key)
	return Record{Bytes: g.b, Subject: g.b[g.from:g.to]}
}

// Zipf returns a rank in [0, n) with a chance in proportion to 1/(rank+flat).
func (r *Rand) Zipf(n int, flat float64) int {
	return min(n-1, int(flat*math.Exp(r.Float()*math.Log(1+float64(n)/flat))-flat))
}

// Subjects are drawn from as many posts and accounts as a real network has, however small this one is.
// Otherwise they would repeat, and records would compress better than real ones.
const (
	postsLiked       = 100_000_000
	viralPosts       = 200
	accountsFollowed = 10_000_000
	strangers        = 1 << 30 // DIDs from this number up belong to no repo
)

// someone returns the account with a rank: the most popular are in the network, and the rest are not.
func (w *World) someone(rank int) int {
	if rank < len(w.Sizes) {
		return rank
	}
	return strangers + rank
}

type generator struct {
	world    *World
	rand     Rand
	b        []byte
	from, to int // the last text written
}

func (g *generator) text(s []byte) {
	g.b = wire.AppendText(g.b, s)
	g.from, g.to = len(g.b)-len(s), len(g.b)
}

// reference writes a strong reference to a post, with a CID that is random but the same each time.
func (g *generator) reference() {
	rank := g.rand.Zipf(postsLiked, 100)
	if g.rand.Intn(40) == 0 {
		rank = g.rand.Zipf(viralPosts, 1)
	}
	r := NewRand(g.world.Seed, saltSubject, uint64(rank))
	author := g.world.someone(rank / 4)
	key := NewKey(Post, wire.NewTID(Epoch+int64(r.Intn(int(Span))), r.Uint64()&31))
	if base := g.world.Base(author); base.first(Repost) > base.first(Post) {
		key, _ = base.At(base.first(Post) + r.Intn(base.first(Repost)-base.first(Post)))
	}
	var text [96]byte
	g.b = append(g.b, "\xa2\x63cid"...)
	g.text(r.CID().Append(text[:0]))
	g.b = append(g.b, "\x63uri"...)
	g.text(key.Append(append(g.world.AppendDID(append(text[:0], "at://"...), author), '/')))
}

func (g *generator) createdAt(key Key) {
	g.b = AppendTime(append(g.b, "\x69createdAt"...), time.UnixMicro(key.tid().Micros()-int64(g.rand.Intn(900_000))))
}

// AppendTime appends a CBOR text in the form 2026-01-02T15:04:05.000Z.
func AppendTime(b []byte, t time.Time) []byte {
	b = t.UTC().AppendFormat(append(b, wire.Text|24, 24), time.RFC3339) // the one layout with a fast path
	ms := t.Nanosecond() / 1e6
	return append(b[:len(b)-1], '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10), 'Z')
}

func (g *generator) profile() {
	var text [512]byte
	g.b = wire.AppendField(append(g.b, wire.Map|3), "$type", Profile.String())
	g.b = wire.AppendText(wire.AppendText(g.b, "description"), g.words(text[:0], 4+g.rand.Intn(16)))
	g.b = wire.AppendText(wire.AppendText(g.b, "displayName"), g.words(text[:0], 2))
}

func (g *generator) post(odd Oddity, key Key) {
	fields := uint64(4)
	reply, extra := g.rand.Intn(100) < 28, odd == Float || odd == DeepNesting
	if reply {
		fields++
	}
	if extra {
		fields++
	}
	g.b = wire.AppendHead(g.b, wire.Map, fields)
	switch odd {
	case Float:
		g.b = append(g.b, "\x63odd\xfb\x3f\xf8\x00\x00\x00\x00\x00\x00"...)
	case DeepNesting:
		g.b = append(append(append(g.b, "\x63odd"...), strings.Repeat("\x81", 20000)...), 0)
	}

	var buf [512]byte
	text := g.words(buf[:0], 2+g.rand.Zipf(40, 8))
	switch odd {
	case BadUTF8:
		text = append(text, " \xff\xfe"...)
	case NUL:
		text = append(text, " \x00"...)
	}
	for len(text) < g.world.PostBytes {
		text = append(text, " padding"...)
	}
	g.b = append(g.b, "\x64text"...)
	g.text(text)
	from, to := g.from, g.to

	g.b = append(wire.AppendField(g.b, "$type", Post.String()), "\x65langs\x81\x62en"...)
	if reply {
		g.b = append(g.b, "\x65reply\xa2\x64root"...)
		g.reference()
		g.b = append(g.b, "\x66parent"...)
		g.reference()
	}
	if odd == FalseDate {
		key = NewKey(Post, 0) // dates it to the start of Unix time
	}
	g.createdAt(key)
	g.from, g.to = from, to
}
