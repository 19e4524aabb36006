package backup

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/replica"
)

// section is a shard's rows. Their keys start with those of shard 0.
type section map[string]string

func writeSection(s section, write func([]byte) error) error {
	out := batcher{write: write}
	for _, k := range slices.Sorted(maps.Keys(s)) {
		out.add(change{key: []byte(k), value: []byte(s[k])})
	}
	out.flush()
	return out.err
}

// answer is a node's backup of one shard, which is cut off once and begun again.
func answer(t *testing.T, base *Reference, small, bulk section) *bytes.Buffer {
	var stream, file bytes.Buffer
	require.NoError(t, new(replica.DumpReader).Rewrite(&stream, func(write func([]byte) error) error {
		require.NoError(t, writeSection(small, write))
		require.NoError(t, endSection(write))
		return writeSection(bulk, write)
	}))
	out := newWriter(&file, Info{Cluster: "c", Shards: 1, Base: base})
	for _, size := range []int{stream.Len() / 2, stream.Len()} {
		require.Error(t, out.shard(func() error {
			_, _ = out.Write(stream.Bytes()[:size])
			return io.ErrUnexpectedEOF
		}))
	}
	require.NoError(t, out.shard(func() error { _, err := out.Write(stream.Bytes()); return err }))
	require.NoError(t, out.finish())
	return &file
}

func sectionsOf(t *testing.T, whole io.Reader) (sections []section) {
	in, err := newReader(whole)
	require.NoError(t, err)
	require.NoError(t, in.shards(func(_ int, stream io.Reader) error {
		dump, err := replica.ReadDump(stream, 0)
		for i := 0; i < 2 && err == nil; i++ {
			r, s := nextSection(dump), section{}
			for r.next() {
				s[string(r.key)] = string(r.value)
			}
			sections, err = append(sections, s), r.err
		}
		return err
	}))
	return sections
}

func TestAChainHoldsOnlyChangesAndAmountsToTheLastState(t *testing.T) {
	const note, padding = "\x00\x00\x01", 3000
	rng, dir := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	small, bulk := section{}, section{}
	var chain *Chain
	for n, edits := range []int{600, 0, 1, 20, 600, 3, 50} {
		before, added := maps.Clone(small), section{}
		small[note] = fmt.Sprint("note ", n)
		for range edits {
			k := fmt.Sprintf("\x00\x00key %03d", rng.IntN(400))
			if small[k] = strings.Repeat("v", padding) + fmt.Sprint(n); rng.IntN(3) == 0 {
				delete(small, k)
			}
			added[k], bulk[k] = fmt.Sprint(n), fmt.Sprint(n)
		}
		file := answer(t, nil, small, added)
		if chain != nil {
			base, err := chain.AsBase()
			require.NoError(t, err)
			require.Equal(t, [][]byte{[]byte(before[note])}, base.Notes)
			require.ErrorContains(t, chain.Extend(io.Discard, file), "did not answer with the changes")
			file = new(bytes.Buffer)
			require.NoError(t, chain.Extend(file, answer(t, &base.Reference, small, added)))
			require.Less(t, file.Len(), 3*(edits+1)*padding)
			chain.Close()
		}
		path := filepath.Join(dir, fmt.Sprint(n))
		require.NoError(t, os.WriteFile(path, file.Bytes(), 0o600))
		var err error
		chain, err = OpenChain(path)
		require.NoError(t, err)
		require.NoError(t, chain.Verify())
		var whole bytes.Buffer
		require.NoError(t, chain.WriteWhole(&whole))
		require.True(t, slices.EqualFunc([]section{small, bulk}, sectionsOf(t, &whole), maps.Equal), "after backup %d", n)
	}
	chain.Close()
}

func TestAChangeDoesNotNameAKeyThatIsGone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "base")
	require.NoError(t, os.WriteFile(path, answer(t, nil, section{"\x00\x00\x01": "1", "\x00\x00a secret": "", "\x00\x00b": "", "\x00\x00c secret": ""}, nil).Bytes(), 0o600))
	chain, err := OpenChain(path)
	require.NoError(t, err)
	defer chain.Close()
	var file bytes.Buffer
	require.NoError(t, chain.Extend(&file, answer(t, &Reference{Sum: chain.newest().sum}, section{"\x00\x00\x01": "2", "\x00\x00b": ""}, nil)))
	require.NotContains(t, file.String(), "secret")
}
