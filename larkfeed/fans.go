package larkfeed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror"
)

// An account is one fan of a post however many likes it has of it, and likewise for reposts. So a repo must know which
// counters it is in. A private key for each would be a third row for most records, so a first load packs them instead:
// a fingerprint each, in buckets. A counter with several records, or of a recent post or like, or that a later change touches, has
// a private key of its own with a standing, and is in no bucket. journal/one-fan.md has the other designs.

const (
	fingerprintBytes = 8
	bucketSize       = 64 // fingerprints, on average
	packedAge        = 48 * time.Hour
)

// vote is a like or a repost that a change adds (+1) or removes (-1).
type vote struct {
	counter     postCounter
	mayBePacked bool
	delta       int32
}

// mayBePacked reports whether a post's key is packedAge older than the change's revision. A repo's revision never
// falls, so this stays true once it is. Most live likes are of newer posts, and so need no look into the buckets.
func (w *writer) mayBePacked(uri []byte) bool {
	made := atmirror.Rev(parseTID(string(uri[bytes.LastIndexByte(uri, '/')+1:])))
	return w.change.Rev == 0 || made.Time().Add(packedAge).Before(w.change.Rev.Time())
}

func compareVotes(a, b vote) int {
	if x, y := binary.BigEndian.Uint64(a.counter[:]), binary.BigEndian.Uint64(b.counter[:]); x != y {
		return cmp.Compare(x, y)
	}
	return bytes.Compare(a.counter[:], b.counter[:])
}

// sortVotes first deals them out by their first bits. Those are a hash's, so each pile has a few.
func sortVotes(votes []vote) []vote {
	piles := uint64(len(votes) / 4)
	if piles < 2 {
		slices.SortFunc(votes, compareVotes)
		return votes
	}
	pileOf := func(v *vote) uint64 { return uint64(binary.BigEndian.Uint32(v.counter[:])<<1) * piles >> 32 } // The first bit is always set.
	ends, sorted := make([]int, piles+1), make([]vote, len(votes))
	for i := range votes {
		ends[pileOf(&votes[i])+1]++
	}
	for n := range piles {
		ends[n+1] += ends[n]
	}
	for i := range votes {
		end := &ends[pileOf(&votes[i])]
		sorted[*end] = votes[i]
		*end++
	}
	start := 0
	for _, end := range ends[:piles] {
		slices.SortFunc(sorted[start:end], compareVotes)
		start = end
	}
	return sorted
}

// netVotes sums the votes for each counter. It spoils its argument.
func netVotes(votes []vote) []vote {
	votes = sortVotes(votes)
	net := votes[:0]
	for _, v := range votes {
		if n := len(net); n > 0 && net[n-1].counter == v.counter {
			net[n-1].delta += v.delta
		} else {
			net = append(net, v)
		}
	}
	return net
}

// writeVotes moves the counters that the repo joins or leaves.
func (w *writer) writeVotes() {
	if len(w.votes) == 0 {
		return
	}
	votes := netVotes(w.votes)
	packed := buckets{batch: w.batch}
	if packed.isNew = w.change.Since == 0; packed.isNew {
		packed.salt, packed.count, packed.read = rand.Uint64(), uint32(len(votes)/bucketSize+1), map[uint32][]byte{}
	}
	for i := range votes {
		counter, delta := votes[i].counter[:], int64(votes[i].delta)
		if _, isRecent := w.recent[votes[i].counter]; packed.isNew && votes[i].mayBePacked && delta == 1 && !isRecent {
			packed.add(counter)
			w.batch.Add(counter, 1)
			continue
		}
		key, s := append(append(w.key[:0], votesTag), counter...), standing{}
		wasPacked := !packed.isNew && votes[i].mayBePacked && packed.take(counter)
		if wasPacked {
			s.records = 1
		} else if !packed.isNew {
			s = standingOf(w.batch.Get(key))
		}
		w.countOnce(counter, s.records, s.records+delta)
		s.records += delta
		if w.trend(votes[i].counter, &s); s.records > 0 {
			w.batch.Put(key, s.append(key[len(key):]))
		} else if !wasPacked {
			w.batch.Delete(key)
		}
	}
	packed.write(w.change.Kind == atmirror.Withdraw)
	w.leaveTrends()
}

// buckets is the packed counters of one repo. Their number is fixed when they are made, and they only shrink.
type buckets struct {
	batch *atmirror.Batch
	isNew bool // this is the repo's first change, which has nothing to read
	// salt is secret, so that nobody can choose posts that share a bucket or a fingerprint.
	salt    uint64
	count   uint32
	read    map[uint32][]byte
	changed map[uint32]bool
}

func (b *buckets) open() {
	b.read, b.changed = map[uint32][]byte{}, map[uint32]bool{}
	if head := b.batch.Get([]byte{bucketTag}); head != nil {
		b.salt, b.count = binary.BigEndian.Uint64(head), binary.BigEndian.Uint32(head[8:])
	}
}

func bucketKey(n uint32) []byte { return binary.BigEndian.AppendUint32([]byte{bucketTag}, n) }

func (b *buckets) locate(counter []byte) (bucket uint32, fingerprint [fingerprintBytes]byte) {
	hash := func(salt uint64) uint64 {
		return xxhash.Sum64(append(binary.BigEndian.AppendUint64(make([]byte, 0, 32), salt), counter...))
	}
	binary.BigEndian.PutUint64(fingerprint[:], hash(b.salt))
	return uint32(hash(^b.salt)) % b.count, fingerprint
}

func (b *buckets) add(counter []byte) {
	n, fingerprint := b.locate(counter)
	bucket := b.read[n]
	if bucket == nil {
		bucket = make([]byte, 0, fingerprintBytes*bucketSize*5/4)
	}
	b.read[n] = append(bucket, fingerprint[:]...)
}

// take removes a counter, and reports whether it was there.
func (b *buckets) take(counter []byte) bool {
	if b.read == nil {
		b.open()
	}
	if b.count == 0 {
		return false
	}
	n, fingerprint := b.locate(counter)
	bucket, known := b.read[n]
	if !known {
		bucket = b.batch.Get(bucketKey(n))
		b.read[n] = bucket
	}
	for at := 0; at < len(bucket); at += fingerprintBytes {
		if [fingerprintBytes]byte(bucket[at:]) == fingerprint {
			b.read[n], b.changed[n] = slices.Delete(bucket, at, at+fingerprintBytes), true
			return true
		}
	}
	return false
}

// write stores what has changed. After a withdrawal nothing is left.
func (b *buckets) write(withdrawn bool) {
	for n, bucket := range b.read {
		if b.isNew || b.changed[n] && len(bucket) > 0 {
			b.batch.Put(bucketKey(n), bucket)
		} else if b.changed[n] {
			b.batch.Delete(bucketKey(n))
		}
	}
	if withdrawn {
		b.batch.Delete([]byte{bucketTag})
	} else if b.isNew && len(b.read) > 0 {
		b.batch.Put([]byte{bucketTag}, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, b.salt), b.count))
	}
}
