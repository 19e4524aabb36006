package jetstream

import (
	"errors"
	"math/bits"
)

// A client of the second protocol drops any event whose seq does not rise, and comes back with nothing but its last seq.
// So a seq must always rise, and must name a second before which everything has been sent.
//
// Its top bits are a second, and its lowest count the events. Once the count runs out, as when a shard has no leader, later
// seconds are borrowed. The bits between say how far to go back from such a one: n stands for 2^n - 1 seconds.
// A cursor from lost writes can lie past the loss, if their leader's clock was ahead. So the remainder of n by
// seqTags names the mirror's last loss. Where that asks for a larger n, the second is as much later, and the way back is the same.
// Seqs stay under 10^15, from where a cursor means a time, until the year 2090.
const (
	countBits = 14
	backBits  = 4
	seqTags   = 3
	firstTime = 1_000_000_000_000_000
)

var errNoSeqLeft = errors.New("a shard has held the stream's position back for over a hundred million events; connect again with a time as the cursor")

// seqTagOf takes the position of the last loss, or 0.
func seqTagOf(loss uint64) uint64 {
	if loss == 0 {
		return 0
	}
	return 1 + loss%(seqTags-1)
}

func backOf(seq uint64) uint64 { return seq >> countBits % (1 << backBits) }

// nextSeq returns an event's seq, given the one before and a position below which nothing is left to send.
func nextSeq(last, unsent, tag uint64) (uint64, error) {
	whole := unsent / second
	top := last >> (countBits + backBits)
	if (last+1)%(1<<countBits) == 0 || backOf(last)%seqTags != tag {
		top++ // The count has run out, or the tag is new. This second's other seqs would go further back than need be.
	}
	top = max(top, whole+1<<tag-1)
	back := uint64(bits.Len64(top - whole))
	back += (tag + seqTags - back%seqTags) % seqTags
	if back >= 1<<backBits {
		return 0, errNoSeqLeft
	}
	return max(last+1, (top<<backBits+back)<<countBits), nil
}

// positionOf returns where a client with this seq goes on.
func positionOf(seq uint64) uint64 {
	top, back := seq>>(countBits+backBits), backOf(seq)
	return (top - min(top, 1<<back-1)) * second
}
