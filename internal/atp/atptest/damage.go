package atptest

import (
	"math/rand/v2"
	"slices"
)

// Damage returns a copy of data with one small change: a bit flipped, a byte replaced, added or
// removed, or the end cut off.
func Damage(rng *rand.Rand, data []byte) []byte {
	data = slices.Clone(data)
	i := rng.IntN(len(data))
	switch rng.IntN(8) {
	case 0:
		return data[:i]
	case 1:
		return slices.Delete(data, i, i+1)
	case 2:
		return slices.Insert(data, i, byte(rng.Uint32()))
	case 3:
		data[i] += byte(1 + rng.IntN(255))
	default:
		data[i] ^= 1 << rng.IntN(8)
	}
	return data
}
