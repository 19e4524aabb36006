package layers

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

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

// A wide key is a row's in the index. It is a name, then 0, 1, a repo and a shard. So an entry's is its key, with an
// appTag, and its shard. A counter's repo is 0, and its key is escaped, so that all the shares of one lie side by side.
const (
	wideSuffix = indexSuffix + 2
	nameEnd    = 1 << 48 // as the suffix starts
)

// appTag follows the kind in a wide key. Each shard numbers its own apps, so this keeps apart those that have one ID in different shards.
type appTag [4]byte

// tagOf hashes the name and version of the app that has an ID. An app loses its name only once nobody can read it.
func tagOf(apps []store.App, id uint32) appTag {
	var found store.App
	if i := slices.IndexFunc(apps, func(a store.App) bool { return a.ID == id }); i >= 0 {
		found = apps[i]
	}
	var sum [8]byte
	binary.BigEndian.PutUint64(sum[:], xxhash.Sum64String(found.Name)+uint64(found.Version)<<32)
	return appTag(sum[:])
}

// widen appends the wide key of a shard's counter or index entry.
func widen(dst kv.Key, k []byte, tag appTag, s store.Shard) kv.Key {
	_, rest := splitApp(k)
	for _, b := range k[:len(k)-len(rest)] {
		dst = append(dst, b)
	}
	switch dst = append(dst, rest[0], tag[0], tag[1], tag[2], tag[3]); rest[0] {
	case kindIndex:
		return binary.BigEndian.AppendUint16(append(dst, rest[1:]...), uint16(s))
	case kindCounter:
		dst = dst.Escaped(rest[1:])
	default:
		dst = append(dst, rest[1:]...)
	}
	return dst.U64(nameEnd | uint64(s))
}

// untagged returns a span of one app's keys of one kind without their tag, as a shard has them.
func untagged(s kv.Span) kv.Span {
	_, rest := splitApp(s.Lo)
	start := kv.Key(s.Lo[:len(s.Lo)-len(rest)+1]).Clip()
	tagged := s.Lo[:len(start)+len(appTag{})]
	if hi, within := bytes.CutPrefix(s.Hi, tagged); within {
		s.Hi = append(start, hi...)
	} else {
		s.Hi = start.End()
	}
	s.Lo = append(start, s.Lo[len(tagged):]...)
	return s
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
