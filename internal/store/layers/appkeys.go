package layers

import (
	"encoding/binary"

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
