// Package repo makes up the contents of repositories without storing them.
//
// A record's bytes are a function of the seed, the repo, the record's key and the revision that wrote it.
// The records that a repo starts with, its Base, can be addressed by position in path order. So an idle
// repo costs four bytes, and a busy one only the top of its tree: any subtree that no write has touched
// is a range of positions, rebuilt when it is needed.
package repo

import (
	"encoding/binary"
	"math/bits"
	"strings"

	"github.com/larkfeed/atmirror/sim/wire"
)

// Rand is a SplitMix64 generator: cheap enough to seed afresh for every record.
type Rand uint64

// NewRand returns the generator that belongs to the given numbers.
func NewRand(from ...uint64) Rand {
	var r Rand
	for _, n := range from {
		r ^= Rand(n)
		r = Rand(r.Uint64())
	}
	return r
}

// Uint64 returns the next number.
func (r *Rand) Uint64() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Intn returns a number in [0, n).
func (r *Rand) Intn(n int) int {
	high, _ := bits.Mul64(r.Uint64(), uint64(n))
	return int(high)
}

// Float returns a number in (0, 1).
func (r *Rand) Float() float64 { return (float64(r.Uint64()>>12) + 0.5) / (1 << 52) }

// CID returns a CID that names no known block.
func (r *Rand) CID() (c wire.CID) {
	for i := 0; i < len(c); i += 8 {
		binary.LittleEndian.PutUint64(c[i:], r.Uint64())
	}
	return c
}

// Collection numbers the collections in path order.
type Collection uint8

// The collections.
const (
	Profile Collection = iota
	Like
	Post
	Repost
	Follow
	numCollections
)

var collectionNames = [numCollections]string{
	"app.bsky.actor.profile", "app.bsky.feed.like", "app.bsky.feed.post", "app.bsky.feed.repost", "app.bsky.graph.follow",
}

// percentBefore is the real mix of records, summed: 72% likes, 12% posts, 10% reposts and 6% follows.
var percentBefore = [numCollections + 1]int{0, 0, 72, 84, 94, 100}

func (c Collection) String() string { return collectionNames[c] }

// Collection draws from the real mix.
func (r *Rand) Collection() Collection {
	c, n := Like, r.Intn(100)
	for n >= percentBefore[c+1] {
		c++
	}
	return c
}

// Key is a record's path in 8 bytes: its collection, then its TID. Keys sort as their paths do.
type Key uint64

// ProfileKey is app.bsky.actor.profile/self.
const ProfileKey Key = 0

const tidBits = 61 // enough until 2041

// NewKey returns the key of a record in a collection other than Profile.
func NewKey(c Collection, tid wire.TID) Key { return Key(c)<<tidBits | Key(tid) }

// Collection returns the first half of the path.
func (k Key) Collection() Collection { return Collection(k >> tidBits) }

func (k Key) tid() wire.TID { return wire.TID(k & (1<<tidBits - 1)) }

// Append appends the path.
func (k Key) Append(b []byte) []byte {
	b = append(append(b, collectionNames[k.Collection()]...), '/')
	if k == ProfileKey {
		return append(b, "self"...)
	}
	return k.tid().Append(b)
}

func (k Key) String() string { return string(k.Append(make([]byte, 0, maxPath))) }

const maxPath = 40

// The records that exist at the start were written in the three years from Epoch, in Unix microseconds.
const (
	Epoch int64 = 1672531200e6
	Span  int64 = 3 * 365 * 86400e6
)

// World is a network's seed and the number of records that each of its repos starts with.
type World struct {
	Seed  uint64
	Sizes []uint32
	// PostBytes is the length to which each post's text is padded.
	PostBytes int
	// RareFollows starts each repo with 1% follows, and more reposts in their place.
	RareFollows bool
	// Languages has accounts write in several, and not all in English.
	Languages bool
	// Closed has records name only accounts of the world, and posts that those had at the start.
	Closed bool
	// Hashes, if set, speeds up busy repos.
	Hashes *Hashes
}

// Salts keep apart the generators that are seeded from the same numbers.
const (
	saltDID = iota + 1
	saltBase
	saltSubject
	saltLanguage
)

// AppendDID appends the DID of repo i. It looks random, but Index can read i back, so no table is needed.
func (w *World) AppendDID(b []byte, i int) []byte {
	var raw [15]byte
	r := NewRand(w.Seed, saltDID, uint64(i))
	binary.BigEndian.PutUint64(raw[:], r.Uint64())
	binary.BigEndian.PutUint64(raw[7:], r.Uint64())
	binary.BigEndian.PutUint32(raw[:], uint32(i)^didMask(raw))
	return wire.AppendBase32(append(b, "did:plc:"...), raw[:])
}

func didMask(raw [15]byte) uint32 { return uint32(NewRand(binary.BigEndian.Uint64(raw[7:]))) }

// Index is the inverse of AppendDID. The number may be beyond the repos that exist.
func (w *World) Index(did string) (int, bool) {
	var raw [15]byte
	text, ok := strings.CutPrefix(did, "did:plc:")
	if !ok || len(text) != 24 {
		return 0, false
	}
	if _, err := wire.Base32.Decode(raw[:], []byte(text)); err != nil {
		return 0, false
	}
	i := int(binary.BigEndian.Uint32(raw[:]) ^ didMask(raw))
	return i, string(w.AppendDID(make([]byte, 0, 32), i)) == did
}

// Base is what a repo starts with: a profile, then records spread evenly over time in each collection.
type Base struct {
	world *World
	seed  uint64
	len   int
	known *known // or nil
}

// Base returns the start of repo i. A repo beyond Sizes starts empty.
func (w *World) Base(i int) Base {
	b := Base{world: w, seed: uint64(NewRand(w.Seed, saltBase, uint64(i)))}
	if i < len(w.Sizes) {
		b.len = int(w.Sizes[i])
	}
	return b
}

// Len counts the records.
func (b Base) Len() int { return b.len }

// Rev returns the revision that holds them, which is later than each.
func (b Base) Rev() wire.TID { return wire.NewTID(Epoch+Span+int64(b.seed>>28), b.Clock()) }

// Clock returns the clock number in the repo's TIDs.
func (b Base) Clock() uint64 { return b.seed & 31 }

// first returns the position at which a collection other than Profile begins.
func (b Base) first(c Collection) int {
	percent := percentBefore[c]
	if c == Follow && b.world.RareFollows {
		percent = 99
	}
	return 1 + max(b.len-1, 0)*percent/100
}

// step is the time between a collection's records. There must be some.
func (b Base) step(c Collection) int64 { return Span / int64(b.first(c+1)-b.first(c)) }

// At returns the key of the record at a position, and the revision that wrote it.
func (b Base) At(pos int) (Key, wire.TID) {
	if pos == 0 {
		return ProfileKey, wire.NewTID(Epoch-1, b.Clock())
	}
	c := Like
	for pos >= b.first(c+1) {
		c++
	}
	step := b.step(c)
	r := Rand(b.seed + uint64(pos)<<32)
	tid := wire.NewTID(Epoch+int64(pos-b.first(c))*step+int64(r.Intn(int(step))), b.Clock())
	return NewKey(c, tid), tid
}
