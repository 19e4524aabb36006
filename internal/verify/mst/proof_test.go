package mst

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	indigo "github.com/bluesky-social/indigo/atproto/repo/mst"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	blockstore "github.com/ipfs/go-ipfs-blockstore"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

// undo sets keys to what they held before, the deleted ones first.
func undo(root atp.CID, blocks func(*atp.CID) []byte, deleted, created []string) (atp.CID, error) {
	var p Partial
	p.Reset(root, blocks)
	for i, key := range slices.Concat(deleted, created) {
		value := &leaf
		if i >= len(deleted) {
			value = nil
		}
		if old, err := p.Set([]byte(key), value, ""); err != nil {
			return atp.CID{}, err
		} else if (old == nil) == (value == nil) {
			return atp.CID{}, fmt.Errorf("the tree does not show the change of %s", key)
		}
	}
	return p.Root()
}

// renamed stores a tree again with other keys in the same places, and with some empty nodes left out.
func (s *store) renamed(t *testing.T, root *atp.CID, layer int, names map[string]string, skip func() bool) *atp.CID {
	var n node
	_, err := n.decode(s.find(root), layer, span{}, nil)
	require.NoError(t, err)
	var parts []any
	for i := range len(n.entries) + 1 {
		if below := n.child(i).cid; below != nil {
			if below = s.renamed(t, below, n.layer-1, names, skip); len(n.entries) == 0 && skip() {
				return below
			}
			parts = append(parts, below)
		}
		if i < len(n.entries) {
			key := string(n.entries[i].key)
			if name, ok := names[key]; ok {
				key = name
			}
			parts = append(parts, key)
		}
	}
	return s.node(parts...)
}

// The owner puts new keys where others would belong, skips layers, and leaves out whichever nodes would show it.
func TestOnlyTheLegalTreeUndoesToTheHeldRoot(t *testing.T) {
	legal, illegal := 0, 0
	for seed := range uint64(4000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		draw := func(layer int) (key string) {
			for key == "" || layer != anyLayer && Layer([]byte(key)) != layer {
				key = fmt.Sprint("k/", rng.IntN(2000))
			}
			return key
		}
		s, held := newStore(), contents{}
		for range 1 << rng.IntN(6) {
			held[draw(anyLayer)] = leaf
		}
		shape, want, names := maps.Clone(held), maps.Clone(held), map[string]string{}
		var deleted, created []string
		if key := slices.Sorted(maps.Keys(held))[rng.IntN(len(held))]; rng.IntN(3) == 0 {
			deleted = append(deleted, key)
			delete(shape, key)
			delete(want, key)
		}
		for range 1 + rng.IntN(2) {
			place := draw(rng.IntN(4))
			if _, taken := held[place]; !taken && names[place] == "" {
				names[place] = []string{place, draw(Layer([]byte(place)))}[rng.IntN(2)]
				shape[place], want[names[place]], created = leaf, leaf, append(created, names[place])
			}
		}
		if len(created) == 0 {
			continue
		}
		root := *s.renamed(t, new(s.build(t, shape)), anyLayer, names, func() bool { return rng.IntN(4) == 0 })
		before, after := s.build(t, held), s.build(t, want)
		if root == after {
			legal++
		} else {
			illegal++
		}
		for range 20 {
			shown, left := map[atp.CID]bool{}, rng.IntN(8)
			prev, err := undo(root, func(cid *atp.CID) []byte {
				if _, asked := shown[*cid]; !asked {
					shown[*cid] = len(shown) != left
				}
				if !shown[*cid] {
					return nil
				}
				return s.find(cid)
			}, deleted, created)
			require.False(t, err == nil && prev == before && root != after, "seed %d", seed)
		}
	}
	require.Greater(t, min(legal, illegal), 500)
}

func TestIndigosProofsSuffice(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		tree, held, before := indigo.NewEmptyTree(), map[string]bool{}, EmptyRoot
		for range 200 {
			var deleted, created []string
			for range 1 << rng.IntN(4) {
				key := fmt.Sprint("k/", rng.IntN(2<<(seed%10)))
				if slices.Contains(deleted, key) || slices.Contains(created, key) {
					continue
				}
				var err error
				if held[key] = !held[key]; held[key] {
					created = append(created, key)
					_, err = tree.Insert([]byte(key), cid.MustParse(leaf[:]))
				} else {
					deleted = append(deleted, key)
					_, err = tree.Remove([]byte(key))
				}
				require.NoError(t, err)
			}
			proof := blockstore.NewBlockstore(datastore.NewMapDatastore()) //nolint:staticcheck // indigo takes this kind.
			root, err := tree.WriteDiffBlocks(t.Context(), proof)
			require.NoError(t, err)
			slices.Sort(deleted)
			slices.Sort(created)
			prev, err := undo(atp.CID(root.Bytes()), func(c *atp.CID) []byte {
				if block, err := proof.Get(t.Context(), cid.MustParse(c[:])); err == nil {
					return block.RawData()
				}
				return nil
			}, deleted, created)
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, before, prev, "seed %d", seed)
			before = atp.CID(root.Bytes())
		}
	}
}
