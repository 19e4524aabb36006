package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim/wire"
)

func TestWhatIsKeptOfABusyRepoChangesNothing(t *testing.T) {
	exported := func(tree Tree) (car []byte) {
		for block := range tree.Export().Blocks([]byte("commit"), tree.base.Rev(), 0) {
			car = append(car, block.CAR...)
		}
		return car
	}
	world := World{Seed: 1, Sizes: []uint32{0, 1, 2, 9, 3000}, Hashes: new(Hashes)}
	for i := range world.Sizes {
		base := world.Base(i)
		require.Equal(t, exported(base.Tree()), exported(base.BusyTree()))
		base = base.WithKnown()
		for pos := 1; pos < base.Len(); pos++ {
			key, rev := base.At(pos)
			cid, ok := base.KnownCID(key, rev)
			require.True(t, ok)
			require.Equal(t, wire.Sum(base.Record(nil, key, rev).Bytes), cid)
			_, rewritten := base.KnownCID(key, base.Rev())
			_, created := base.KnownCID(NewKey(key.Collection(), base.Rev()), base.Rev())
			require.False(t, rewritten || created)
		}
	}
}
