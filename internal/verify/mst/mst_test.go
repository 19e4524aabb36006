package mst

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	indigo "github.com/bluesky-social/indigo/atproto/repo/mst"
	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/atptest"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

type contents = map[string]atp.CID

var leaf = atp.SumCID(atp.CodecCBOR, nil)

// store holds nodes, and collects the entries of a walk over them.
type store struct {
	blocks  map[atp.CID][]byte
	entries contents
}

func newStore() *store { return &store{map[atp.CID][]byte{}, contents{}} }

func (s *store) find(cid *atp.CID) []byte { return s.blocks[*cid] }
func (s *store) Leave(int)                {}

func (s *store) Enter(cid *atp.CID, _ int) ([]byte, error) {
	if block := s.find(cid); block != nil {
		return block, nil
	}
	return nil, flaw.ErrIncomplete
}

func (s *store) Entry(key []byte, value *atp.CID, _ atp.OddCID) error {
	s.entries[string(key)] = *value
	return nil
}

func (s *store) put(block []byte) *atp.CID {
	cid := atp.SumCID(atp.CodecCBOR, block)
	s.blocks[cid] = slices.Clone(block)
	return &cid
}

func (s *store) build(t testing.TB, c contents) atp.CID {
	b := Builder{OnNode: func(_ atp.CID, block []byte) { s.put(block) }}
	for _, key := range slices.Sorted(maps.Keys(c)) {
		require.NoError(t, b.Add(key, c[key]))
	}
	return b.Root()
}

// node stores any node, legal or not. Its parts are keys, and subtrees between them.
func (s *store) node(parts ...any) *atp.CID {
	var n node
	for _, part := range parts {
		if key, ok := part.(string); ok {
			n.entries = append(n.entries, entry{key: []byte(key), value: &leaf})
		} else {
			n.child(len(n.entries)).cid = part.(*atp.CID)
		}
	}
	var t Partial
	t.seal(&child{node: &n})
	return s.put(t.block)
}

// mine returns n rising keys of one layer.
func mine(prefix string, layer, n int) (keys []any) {
	for i := 0; len(keys) < n; i++ {
		if key := fmt.Sprintf("%s%06d", prefix, i); Layer([]byte(key)) == layer {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestKeyVectors(t *testing.T) {
	type vector struct {
		Key, Left, Right string
		Height, Len      int
	}
	for _, v := range atptest.Vectors[vector](t, "mst/key_heights.json") {
		require.Equal(t, v.Height, Layer([]byte(v.Key)))
	}
	for _, v := range atptest.Vectors[vector](t, "mst/common_prefix.json") {
		require.Equal(t, v.Len, atp.SharedPrefix([]byte(v.Left), []byte(v.Right)))
	}
	for _, key := range strings.Fields(string(atptest.File(t, "vectors/mst/example_keys.txt"))) {
		require.Equal(t, int(key[1]-'0'), Layer([]byte(key)))
	}
}

func TestCommitProofVectors(t *testing.T) {
	for _, v := range atptest.Vectors[struct {
		Comment                                      string
		LeafValue, RootBeforeCommit, RootAfterCommit atp.CID
		Keys, Adds, Dels                             []string
		BlocksInProof                                []atp.CID
	}](t, "firehose/commit-proof-fixtures.json") {
		c, s := contents{}, newStore()
		for _, key := range v.Keys {
			c[key] = v.LeafValue
		}
		require.Equal(t, v.RootBeforeCommit, s.build(t, c), v.Comment)
		for _, key := range v.Adds {
			c[key] = v.LeafValue
		}
		maps.DeleteFunc(c, func(key string, _ atp.CID) bool { return slices.Contains(v.Dels, key) })
		require.Equal(t, v.RootAfterCommit, s.build(t, c), v.Comment)

		maps.DeleteFunc(s.blocks, func(cid atp.CID, _ []byte) bool { return !slices.Contains(v.BlocksInProof, cid) })
		var p Partial
		p.Reset(v.RootAfterCommit, s.find)
		for _, key := range v.Dels {
			_, err := p.Set([]byte(key), &v.LeafValue, "")
			require.NoError(t, err, v.Comment)
		}
		for _, key := range v.Adds {
			_, err := p.Set([]byte(key), nil, "")
			require.NoError(t, err, v.Comment)
		}
		root, err := p.Root()
		require.NoError(t, err)
		require.Equal(t, v.RootBeforeCommit, root, v.Comment)
	}
}

// Edits, a rebuild and indigo must reach one root, and a walk must give the contents back.
// Small key ranges make trees grow, shrink and empty often.
func TestEditsAgreeWithRebuildAndIndigo(t *testing.T) {
	var p Partial
	var w Walker
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 0))
		c, s, root, keys := contents{}, newStore(), EmptyRoot, 2<<rng.IntN(9)
		for range 12 {
			p.Reset(root, s.find)
			deletes := rng.Float64()
			for range rng.IntN(keys) {
				key, value := fmt.Sprintf("k/%d.%d", seed, rng.IntN(keys)), new(atp.SumCID(atp.CodecCBOR, []byte{byte(rng.Int())}))
				want, existed := c[key]
				if c[key] = *value; rng.Float64() < deletes {
					value = nil
					delete(c, key)
				}
				old, err := p.Set([]byte(key), value, "")
				require.NoError(t, err)
				require.True(t, existed == (old != nil) && (old == nil || *old == want), "seed %d", seed)
			}
			edited, err := p.Root()
			require.NoError(t, err)
			root = s.build(t, c)
			require.Equal(t, root, edited, "seed %d", seed)
			clear(s.entries)
			require.NoError(t, w.Walk(root, s))
			require.Equal(t, c, s.entries)
		}
		theirs := indigo.NewEmptyTree()
		for key, value := range c {
			_, err := theirs.Insert([]byte(key), cid.MustParse(value[:]))
			require.NoError(t, err)
		}
		want, err := theirs.RootCID()
		require.NoError(t, err)
		require.Equal(t, want.String(), root.String(), "seed %d", seed)
	}
}

func TestIllegalTreesAreRefused(t *testing.T) {
	s := newStore()
	key := func(prefix string, layer int) any { return mine(prefix, layer, 1)[0] }
	a0, c0, z0, b1, d1, b2 := key("a", 0), key("c", 0), key("z", 0), key("b", 1), key("d", 1), key("b", 2)
	replace := func(cid *atp.CID, old, with string) *atp.CID {
		require.Contains(t, string(s.find(cid)), old)
		return s.put(bytes.Replace(s.find(cid), []byte(old), []byte(with), 1))
	}
	twins := mine("a", 0, 2)
	rawLink := *s.node(a0)
	rawLink[1] = atp.CodecRaw
	// Every node links the one below many times: a few kilobytes that would unfold into 30^6 keys.
	bomb := s.node(mine("m", 0, 30)...)
	for layer := 1; layer < 6; layer++ {
		parts := []any{bomb}
		for _, key := range mine("n", layer, 29) {
			parts = append(parts, key, bomb)
		}
		bomb = s.node(parts...)
	}
	require.NoError(t, new(Walker).Walk(*s.node(s.node(a0), b1, s.node(c0), d1, s.node(z0)), s))
	require.NoError(t, new(Walker).Walk(*s.node(mine("a", 0, MaxNodeEntries)...), s))
	for want, trees := range map[error]map[string]*atp.CID{
		flaw.ErrMalformed: {
			"keys fall":           s.node(c0, a0),
			"key repeats":         s.node(a0, a0),
			"empty key":           s.node(""),
			"mixed layers":        s.node(a0, b1),
			"skipped layer":       s.node(s.node(a0), b2),
			"below layer 0":       s.node(s.node(a0), c0),
			"entry-less root":     s.node(s.node(a0)),
			"entry-less leaf":     s.node(s.node(), b1),
			"left is too high":    s.node(s.node(c0), b1),
			"right is too low":    s.node(b1, s.node(a0)),
			"beyond grandparent":  s.node(s.node(s.node(z0)), b2),
			"subtree used twice":  bomb,
			"raw link to subtree": s.node(&rawLink, b1),
			"first has a prefix":  replace(s.node(a0), "\x61p\x00", "\x61p\x01"),
			"negative prefix":     replace(s.node(a0), "\x61p\x00", "\x61p\x20"),
			"long integer":        replace(s.node(a0), "\x61p\x00", "\x61p\x18\x00"),
			"prefix not longest":  replace(s.node(twins[0], c0), "\x47"+c0.(string), "\x47"+twins[1].(string)),
			"trailing byte":       replace(s.node(a0), "\x61l\xf6", "\x61l\xf6\x00"),
		},
		flaw.ErrLimit: {
			"wide":     s.node(mine("a", 0, MaxNodeEntries+1)...),
			"long key": s.node(strings.Repeat("k", MaxKeyBytes+1)),
		},
	} {
		for name, root := range trees {
			require.ErrorIs(t, new(Walker).Walk(*root, s), want, name)
		}
	}

	// Removing b1 would leave a legal tree, but b1 was never in a legal place.
	var p Partial
	p.Reset(*s.node(s.node(c0), b1), s.find)
	_, err := p.Set([]byte(b1.(string)), nil, "")
	require.ErrorIs(t, err, flaw.ErrMalformed)
}

func TestBuilderRefusesDisorderAndWidth(t *testing.T) {
	var b Builder
	require.Error(t, b.Add("", leaf))
	require.NoError(t, b.Add("b", leaf))
	require.Error(t, b.Add("b", leaf))
	require.Error(t, b.Add("a", leaf))
	b.Root()
	require.Equal(t, EmptyRoot, b.Root())
	var err error
	for _, key := range mine("a", 0, MaxNodeEntries+1) {
		require.NoError(t, err)
		err = b.Add(key.(string), leaf)
	}
	require.ErrorIs(t, err, flaw.ErrLimit)
}

// Whatever a walk accepts must be the one legal tree for its contents. The input replaces one
// node of a tree, and the links above it are ignored, since a fuzzer cannot mend hashes.
func FuzzNode(f *testing.F) {
	c, valid := contents{}, newStore()
	for i := range 60 {
		c[fmt.Sprint("k/", i)] = leaf
	}
	root := valid.build(f, c)
	cids := slices.SortedFunc(maps.Keys(valid.blocks), func(a, b atp.CID) int { return bytes.Compare(a[:], b[:]) })
	for i, cid := range cids {
		f.Add(uint8(i), valid.blocks[cid], "k/7")
	}
	f.Fuzz(func(t *testing.T, which uint8, block []byte, key string) {
		s := &store{maps.Clone(valid.blocks), contents{}}
		s.blocks[cids[int(which)%len(cids)]] = block
		if err := new(Walker).Walk(root, s); err == nil {
			if rebuilt := newStore(); rebuilt.build(t, s.entries) != EmptyRoot {
				require.NotNil(t, rebuilt.find(new(atp.SumCID(atp.CodecCBOR, block))))
			}
		} else {
			require.True(t, errors.Is(err, flaw.ErrMalformed) || errors.Is(err, flaw.ErrIncomplete) || errors.Is(err, flaw.ErrLimit))
		}
		for _, value := range []*atp.CID{nil, &leaf} {
			var p Partial
			p.Reset(root, s.find)
			if _, err := p.Set([]byte(key), value, ""); err == nil {
				_, _ = p.Root()
			}
		}
	})
}

func BenchmarkBuilder(b *testing.B) {
	var tree Builder
	key := []byte("app.bsky.feed.like/")
	for rev := atp.Rev(1 << 60); b.Loop(); rev += 1 << 30 {
		key, _ = rev.AppendText(key[:19])
		if err := tree.Add(string(key), leaf); err != nil {
			b.Fatal(err)
		}
	}
}
