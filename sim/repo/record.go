package repo

import (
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
	NaN
	BadUTF8
	NUL
	DeepNesting
	FalseDate
	Floats
	Big  // over the limit of a record, but within that of a frame
	Huge // over both

	NumOddities = FalseDate // those that come in turn
)

// Legal reports whether the data model allows a record with the oddity.
func (o Oddity) Legal() bool { return o == Plain || o == NUL || o == FalseDate || o == Floats }

// Oversized reports whether such a record is larger than the protocol allows.
func (o Oddity) Oversized() bool { return o == Big || o == Huge }

const oddClock = 512

// Mark returns the revision, at the same moment as rev, whose posts have the oddity.
func (o Oddity) Mark(rev wire.TID) wire.TID { return wire.NewTID(rev.Micros(), oddClock+uint64(o)) }

// OddityOf returns the oddity of the posts that a revision writes.
func OddityOf(rev wire.TID) Oddity { return Oddity(max(rev.Clock(), oddClock) - oddClock) }

// Record makes the record that a revision wrote at a key, in buf's memory.
func (b Base) Record(buf []byte, key Key, rev wire.TID) Record {
	g := generator{Base: b, micros: key.tid().Micros(), dated: dateOf(key, rev), rand: NewRand(b.seed^uint64(key), uint64(rev)), b: buf[:0]}
	c := key.Collection()
	switch c {
	case Profile:
		g.profile()
		return Record{Bytes: g.b}
	case Post:
		g.post(OddityOf(rev))
		return Record{Bytes: g.b, Text: g.b[g.from:g.to]}
	}
	if g.chance(percentVia[c]) {
		g.raw("\xa4\x63via")
		g.via()
	} else {
		g.raw("\xa3")
	}
	g.b = wire.AppendText(wire.AppendField(g.b, "$type", c.String()), "subject")
	if c == Follow {
		var did [32]byte
		g.text(g.world.AppendDID(did[:0], g.world.someone(accountRanks.draw(&g.rand))))
	} else if author, key, r := g.somePost(); g.world.Closed {
		g.referTo(author, key, wire.Sum(g.world.Base(author).Record(nil, key, key.tid()).Bytes))
	} else {
		g.referTo(author, key, r.CID())
	}
	g.createdAt()
	return Record{Bytes: g.b, Subject: g.b[g.from:g.to]}
}

// Subjects are drawn from as many posts and accounts as a real network has, however small this one is.
// Otherwise they would repeat, and records would compress better than real ones.
const (
	postsLiked       = 100_000_000
	viralPosts       = 200
	accountsFollowed = 10_000_000
	strangers        = 1 << 30 // DIDs from this number up belong to no repo

	// Most of an account's likes and replies go to the same few hundred others, soon after they have posted.
	acquaintances     = 1000
	percentAcquainted = 85
	postEvery         = 6 * 3600e6 // microseconds
)

var (
	accountRanks      = newZipfLaw(accountsFollowed, 20)
	acquaintanceRanks = newZipfLaw(acquaintances, 10)
	postRanks         = newZipfLaw(postsLiked, 100)
	viralRanks        = newZipfLaw(viralPosts, 1)
)

// percentVia is the share of a collection's records that also name a repost. One real repo has
// about 4% and 10%, and a sample of the stream 17% and 40%.
var percentVia = [numCollections]int{Like: 9, Repost: 25}

// someone returns the account with a rank: the most popular are in the network, and the rest are not.
func (w *World) someone(rank int) int {
	if rank < len(w.Sizes) || w.Closed {
		return rank % len(w.Sizes)
	}
	return strangers + rank
}

type generator struct {
	Base
	micros   int64 // when the record was first written
	dated    int64 // its createdAt, in microseconds
	rand     Rand
	b        []byte
	from, to int // the last text written
}

func (g *generator) text(s []byte) {
	g.b = wire.AppendText(g.b, s)
	g.from, g.to = len(g.b)-len(s), len(g.b)
}

func (g *generator) raw(cbor string) { g.b = append(g.b, cbor...) }

func (g *generator) chance(percent int) bool { return g.rand.Intn(100) < percent }

// acquaintance returns one of the accounts that the repo's owner reads.
func (g *generator) acquaintance() int {
	r := NewRand(g.seed, uint64(acquaintanceRanks.draw(&g.rand)))
	return g.world.someone(accountRanks.draw(&r))
}

// recentPost returns what an acquaintance last posted. Everyone who names that post draws the same numbers from r.
func (g *generator) recentPost() (author int, key Key, r Rand) {
	author, turn := g.acquaintance(), max(0, g.micros/postEvery-1)
	r = NewRand(g.world.Seed^saltSubject, uint64(author)<<24|uint64(turn))
	return author, NewKey(Post, wire.NewTID(turn*postEvery+int64(r.Intn(postEvery)), r.Uint64()&31)), r
}

// popularPost is recentPost for a post that anyone may have come across. The most popular exist.
func (g *generator) popularPost() (author int, key Key, r Rand) {
	rank := postRanks.draw(&g.rand)
	if g.rand.Intn(6) == 0 {
		rank = viralRanks.draw(&g.rand)
	}
	r = NewRand(g.world.Seed, saltSubject, uint64(rank))
	author = g.world.someone(rank / 4)
	key = NewKey(Post, wire.NewTID(Epoch+int64(r.Intn(int(Span))), r.Uint64()&31))
	if base := g.world.Base(author); base.first(Repost) > base.first(Post) {
		key, _ = base.At(base.first(Post) + r.Intn(base.first(Repost)-base.first(Post)))
	}
	return author, key, r
}

// reference writes a strong reference to a post, with a CID that is random but the same each time.
func (g *generator) reference() {
	author, key, r := g.somePost()
	g.referTo(author, key, r.CID())
}

func (g *generator) somePost() (author int, key Key, r Rand) {
	if g.chance(percentAcquainted) {
		author, key, r = g.recentPost()
	} else {
		author, key, r = g.popularPost()
	}
	if g.world.Closed {
		author, key = g.world.postNear(author, key)
	}
	return author, key, r
}

// postNear returns the post that is nearest in time to a key, of that account or of the next that has any.
func (w *World) postNear(author int, key Key) (int, Key) {
	for i := range w.Sizes {
		next := (author + i) % len(w.Sizes)
		if b := w.Base(next); b.first(Repost) > b.first(Post) {
			pos := b.first(Post) + int(max(key.tid().Micros()-Epoch, 0)/b.step(Post))
			key, _ = b.At(min(pos, b.first(Repost)-1))
			return next, key
		}
	}
	return author, key
}

// via writes a reference to the repost through which a post was seen.
func (g *generator) via() {
	author, key, r := g.recentPost()
	r++
	g.referTo(author, NewKey(Repost, key.tid()), r.CID())
}

func (g *generator) referTo(author int, key Key, cid wire.CID) {
	var text [96]byte
	g.b = append(g.b, "\xa2\x63cid"...)
	g.text(cid.Append(text[:0]))
	g.b = append(g.b, "\x63uri"...)
	g.text(key.Append(append(g.world.AppendDID(append(text[:0], "at://"...), author), '/')))
}

func (g *generator) createdAt() {
	g.b = AppendTime(append(g.b, "\x69createdAt"...), time.UnixMicro(g.dated))
}

// dateOf is up to 0.9 s before the revision. It keeps apart the records of a commit, and the versions of a record.
func dateOf(key Key, rev wire.TID) (micros int64) {
	return rev.Micros() - (key.tid().Micros()+rev.Micros())%450*2000
}

// AppendTime appends a CBOR text in the form 2026-01-02T15:04:05.000Z.
func AppendTime(b []byte, t time.Time) []byte {
	b = t.UTC().AppendFormat(append(b, wire.Text|24, 24), time.RFC3339) // the one layout with a fast path
	ms := t.Nanosecond() / 1e6
	return append(b[:len(b)-1], '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10), 'Z')
}

func (g *generator) sentence(words int) {
	var text [512]byte
	g.text(g.words(text[:0], words))
}

func (g *generator) profile() {
	g.typed(3, Profile.String(), "description")
	g.sentence(4 + g.rand.Intn(16))
	g.raw("\x6bdisplayName")
	g.sentence(2)
}
