package repo

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/bluesky-social/indigo/atproto/repo/mst"
	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim/wire"
)

// indigoRoot builds the tree afresh, so that it has no past to depend on.
func indigoRoot(t *testing.T, base Base, records map[Key]wire.TID) string {
	leaves := map[string]cid.Cid{}
	for key, rev := range records {
		leaves[key.String()] = cid.MustParse(wire.Sum(base.Record(nil, key, rev).Bytes).String())
	}
	tree, err := mst.LoadTreeFromMap(leaves)
	require.NoError(t, err)
	root, err := tree.RootCID()
	require.NoError(t, err)
	return root.String()
}

func exported(tree Tree) (cids []wire.CID) {
	for block := range tree.Export().Blocks([]byte{wire.Null}, 1<<62, 0) {
		cids = append(cids, block.CID())
	}
	return cids
}

// Random edits shrink each tree to nothing and grow it again. Snapshots are taken on the way.
func TestEditsAgreeWithIndigo(t *testing.T) {
	for seed := range uint64(12) {
		r := NewRand(seed)
		base := (&World{Seed: seed, Sizes: []uint32{uint32(r.Intn(300))}}).Base(0)
		records := map[Key]wire.TID{}
		for pos := range base.Len() {
			key, rev := base.At(pos)
			records[key] = rev
		}
		tree, rev, shrinking := base.Tree(), base.Rev(), true
		snapshots := map[*Tree][]wire.CID{}
		var delta Delta
		for step := 0; shrinking || len(records) < 40; step++ {
			rev += 1 << 10
			planned := map[Key]Op{}
			for range 1 + r.Intn(2)*r.Intn(20) {
				key, ok := tree.Pick(&r)
				switch n := r.Intn(10); {
				case ok && (n < 2 || shrinking && n < 9):
					planned[key] = Op{Key: key}
				case ok && n == 2:
					planned[key] = Op{Key: key, Rev: rev}
				case !shrinking || len(records) > 20:
					key = NewKey(r.Collection(), wire.NewTID(Epoch+int64(r.Intn(int(Span))), 0))
					planned[key] = Op{Key: key, Rev: rev}
				}
			}
			ops := slices.SortedFunc(maps.Values(planned), func(a, b Op) int { return cmp.Compare(a.Key, b.Key) })
			var before []wire.CID
			if step%4 == 0 {
				before = exported(tree)
			}
			if step%9 == 0 {
				snapshots[new(tree.Snapshot())] = exported(tree)
			}
			tree = tree.Apply(rev, ops, &delta)
			for _, op := range ops {
				require.Equal(t, records[op.Key], op.Prev)
				if records[op.Key] = op.Rev; op.Rev == 0 {
					delete(records, op.Key)
				}
			}
			require.Equal(t, indigoRoot(t, base, records), tree.Root().String(), "seed %d step %d", seed, step)
			require.Equal(t, len(records), tree.Len())
			if before != nil {
				now := exported(tree)
				gone := slices.DeleteFunc(before, func(c wire.CID) bool { return slices.Contains(now, c) })
				require.ElementsMatch(t, gone, delta.AppendSuperseded(nil), "seed %d step %d", seed, step)
			}
			shrinking = shrinking && len(records) > 0
		}
		for snapshot, want := range snapshots {
			require.Equal(t, want, exported(*snapshot))
		}
	}
}

func TestDIDsReadBack(t *testing.T) {
	w, other := &World{Seed: 1}, &World{Seed: 2}
	for _, i := range []int{0, 1, 4_000_000, strangers} {
		did := string(w.AppendDID(nil, i))
		got, ok := w.Index(did)
		require.True(t, ok)
		require.Equal(t, i, got)
		_, ok = other.Index(did)
		require.False(t, ok)
	}
}
