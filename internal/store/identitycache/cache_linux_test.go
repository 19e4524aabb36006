package identitycache

import (
	"encoding/base32"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// BenchmarkColdIdentities opens a store of 40M identities with nothing in the page cache, and reads them into memory as a
// node does. It counts the random lookups that two goroutines get answered in each second meanwhile.
func BenchmarkColdIdentities(b *testing.B) {
	const shards, each = 64, 40_000_000 / 64
	did := func(s store.Shard, i uint32) string {
		raw := binary.BigEndian.AppendUint32(nil, i<<12) // in order, so that writing them is quick
		raw = binary.BigEndian.AppendUint64(raw, (uint64(i)<<8|uint64(s))*0x9e3779b97f4a7c15)
		return "did:plc:" + base32.HexEncoding.EncodeToString(append(raw, raw[4:7]...))
	}
	options := pebbledb.Options{Dir: b.TempDir(), Logger: slog.Default()}
	db, err := pebbledb.Open(options)
	require.NoError(b, err)
	for s := range store.Shard(shards) {
		w, multikey := s.NewWrites(), make([]byte, multikeyBytes)
		for i := range uint32(each) {
			for at := 0; at+8 <= len(multikey); at += 8 {
				binary.BigEndian.PutUint64(multikey[at:], rand.Uint64()&0x3f3f3f3f3f3f3f3f|0x4040404040404040)
			}
			multikey[multikeyBytes-1] = 'z'
			w.Set(s.Key(kv.TagIdentity).Str(did(s, i)), kv.Key(nil).Host(string(multikey)).Str("https://host.example"))
		}
		w.PutHeader(&store.Header{LastRepo: each})
		require.NoError(b, w.CommitLocally(db))
	}
	require.NoError(b, errors.Join(db.Flush(), db.Close()))
	tables, err := filepath.Glob(filepath.Join(options.Dir, "*.sst"))
	require.NoError(b, err)
	for _, path := range tables {
		f, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()))
	}

	db, err = pebbledb.Open(options)
	require.NoError(b, err)
	defer db.Close()
	var caches [shards]Cache
	var loaded, answered, done atomic.Int64
	var all errgroup.Group
	for s := range caches {
		caches[s].SetSize(4 << 30 / shards)
		caches[s].ExpectLoad()
	}
	next := atomic.Int64{}
	for range runtime.GOMAXPROCS(0) {
		all.Go(func() (err error) {
			for s := next.Add(1) - 1; s < shards && err == nil; s = next.Add(1) - 1 {
				err = caches[s].Load(store.View{Shard: store.Shard(s), Reader: db}, func() bool { return false })
				loaded.Add(1)
			}
			return err
		})
	}
	for range 2 {
		all.Go(func() error {
			for ; done.Load() == 0; answered.Add(1) {
				s := store.Shard(rand.N(shards))
				if id, err := caches[s].Read(store.View{Shard: s, Reader: db}, caches[s].Mark(), did(s, rand.Uint32N(each))); err != nil || id.Key == "" {
					return errors.Join(err, errors.New("an identity is missing"))
				}
			}
			return nil
		})
	}
	var rates []int64
	for after := 0; after < 2 && len(rates) < 300; {
		if loaded.Load() == shards {
			after++
		}
		time.Sleep(time.Second)
		rates = append(rates, answered.Swap(0))
	}
	done.Store(1)
	require.NoError(b, all.Wait())
	b.Log("lookups in each second:", rates)
}
