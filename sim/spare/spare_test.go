package spare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimedWorkKeepsTheNextCoresThatAreGivenBack(t *testing.T) {
	p := &pool{tokens: make(chan struct{}, 5)}
	requireSpare := func(all, busy int) {
		t.Helper()
		gotAll, gotBusy := p.spare()
		require.Equal(t, []int{all, busy}, []int{gotAll, gotBusy})
	}
	for range 4 {
		p.tokens <- struct{}{}
	}
	p.reserve(2)
	requireSpare(4, 4)
	p.give()
	requireSpare(3, 3)
	p.give()
	requireSpare(3, 2)
	p.reserve(0)
	requireSpare(5, 2)
}
