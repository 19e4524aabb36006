package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestPendingFindsTheLastWriteThatItStillHas(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	anyKey := func() []byte { return fmt.Append(nil, rng.IntN(30)) }
	var p Pending
	for i := range 20_000 {
		switch n := rng.IntN(5); {
		case n < 2 && len(p.writes) < 20:
			w := Shard(0).NewWrites()
			for range rng.IntN(4) {
				w.Set(anyKey(), fmt.Append(nil, i))
				w.Delete(anyKey())
			}
			p.Add(w)
		case n < 4 && len(p.writes) > 0:
			p.DropOldest()
		default:
			k, want := anyKey(), kv.Row{}
			for _, w := range p.writes {
				must(kv.EachRow(w.Repr(), func(r kv.Row) {
					if string(r.Key) == string(k) {
						want = r
					}
				}))
			}
			have, found := p.Find(k)
			require.Equal(t, want, have)
			require.Equal(t, want.Key != nil, found)
		}
	}
}
