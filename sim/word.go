package sim

import (
	"math"
	"slices"
	"sync/atomic"
)

// A word stands in one byte for the name of an endpoint, a status or a kind of fault. Zero is "".
type word uint8

// otherWord stands for the names that come once all others are taken, as a client's made-up endpoints could.
const otherWord word = 1

var words atomic.Pointer[[]string]

// reserveWords makes sure of the names that the truth depends on.
func reserveWords(names []string) {
	words.Store(new(append([]string{"", "other", StatusActive, StatusDeactivated, StatusTakendown, StatusSuspended, StatusDeleted, "getRepo"}, names...)))
}

func wordOf(name string) word {
	for {
		known := words.Load()
		if i := slices.Index(*known, name); i >= 0 {
			return word(i)
		} else if len(*known) > math.MaxUint8 {
			return otherWord
		}
		words.CompareAndSwap(known, new(append(slices.Clip(*known), name)))
	}
}

func (w word) String() string { return (*words.Load())[w] }
