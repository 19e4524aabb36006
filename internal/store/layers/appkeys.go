package layers

import (
	"bytes"
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// An app row's key is its app, then one of these kinds.
const (
	kindCounter = 'c' // key -> sum
	kindIndex   = 'i' // escaped key, 0, 1, repo -> value
	kindPrivate = 'k' // repo, key -> value
	kindPurged  = 'p' // repo, under app 0: a deletion of all its private keys and index entries

	kindExpiring = 'e' // escaped key, 0, 1, minute -> sum; to appKind, a counter
)

// Space is one app's keys as one repo sees them.
type Space struct {
	App, Repo uint32
}

func (s Space) start(dst kv.Key, kind byte) kv.Key { return dst.App(s.App).Tag(kind) }

func (s Space) counter(dst kv.Key, name []byte) kv.Key {
	return append(s.start(dst, kindCounter), name...)
}

func (s Space) private(dst kv.Key, name []byte) kv.Key {
	return append(s.start(dst, kindPrivate).U32(s.Repo), name...)
}

func (s Space) index(dst kv.Key, name []byte) kv.Key {
	return s.start(dst, kindIndex).Escaped(name).Tag(0).Tag(1).U32(s.Repo)
}

// indexSuffix is the length of what follows the escaped name in an index key.
const indexSuffix = 6

// A wide key is a row's in the index. It is a name, then 0, 1, a repo and a shard. So an entry's is its key and its
// shard. A counter's repo is 0, and its key is escaped, so that all the shares of one lie side by side.
const (
	wideSuffix = indexSuffix + 2
	nameEnd    = 1 << 48 // as the suffix starts
)

// widen appends the wide key of a shard's counter or index entry.
func widen(dst kv.Key, k []byte, s store.Shard) kv.Key {
	switch _, rest := splitApp(k); rest[0] {
	case kindIndex:
		return binary.BigEndian.AppendUint16(append(dst, k...), uint16(s))
	case kindCounter:
		dst = append(dst, k[:len(k)-len(rest)]...).Escaped(rest)
	default:
		dst = append(dst, k...)
	}
	return dst.U64(nameEnd | uint64(s))
}

func shardOf(wide []byte) store.Shard {
	return store.Shard(binary.BigEndian.Uint16(wide[len(wide)-2:]))
}

func nameOf(wide []byte) []byte { return wide[:len(wide)-wideSuffix] }

func unescaped(name []byte) []byte { return bytes.ReplaceAll(name, []byte{0, 0xff}, []byte{0}) }

// splitApp returns the app of a row's key, and the rest from its kind on.
func splitApp(k []byte) (app uint32, rest []byte) {
	if len(k) > 0 && k[0] < 0x80 {
		return uint32(k[0]), k[1:]
	}
	id, n := binary.Uvarint(k)
	return uint32(id), k[max(n, 0):]
}

func appOf(k []byte) uint32 {
	app, _ := splitApp(k)
	return app
}

func appKind(k []byte) byte {
	if _, rest := splitApp(k); len(rest) > 0 && rest[0] == kindExpiring {
		return kindCounter
	} else if len(rest) > 0 {
		return rest[0]
	}
	return 0
}

// repoOf returns the repo in the key of any app row but a counter.
func repoOf(k []byte) uint32 {
	_, rest := splitApp(k)
	if rest[0] == kindIndex {
		return binary.BigEndian.Uint32(rest[len(rest)-4:])
	}
	return binary.BigEndian.Uint32(rest[1:])
}
