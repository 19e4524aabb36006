package backlinks

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/larkfeed/atmirror"
)

// All of a list's rows start with its name, which the store then keeps only once.
//
//	counter  list                       its links
//	counter  list, 'r'                  those that are not their account's first, which is rare
//	index    list                       for each account: the key of its only link, or several and their number
//	index    list, key                  for each link
//	index    list, several, owner, key  for each link of an account that has, or has had, several at once
//
// A key is a packed record key: a TID's 8 bytes, or textKey and the text. So keys order by time, and lie below several.
const (
	textKey = 0x00
	several = 0x80
)

func repeatsKey(dst []byte, l list) []byte { return append(append(dst, l[:]...), 'r') }

// ownerOf keeps an account's entries apart from those of others. It need not be unique.
func ownerOf(did string) []byte {
	sum := sha256.Sum256([]byte(did))
	return append([]byte{several}, sum[:6]...)
}

func appendKey(dst []byte, rkey string) []byte {
	if tid, err := atmirror.ParseRev(rkey); err == nil && tid>>56 > textKey && tid>>56 < several {
		return binary.BigEndian.AppendUint64(dst, uint64(tid))
	}
	return append(append(dst, textKey), rkey...)
}

func unpackKey(key []byte) string {
	if key[0] == textKey {
		return string(key[1:])
	}
	return atmirror.Rev(binary.BigEndian.Uint64(key)).String()
}

// holding is an account's links in a list.
type holding struct {
	links int64
	// only is the key of its one link. It is nil if the links have entries under their owner.
	only []byte
}

func holdingOf(value []byte) holding {
	if len(value) == 0 {
		return holding{}
	} else if value[0] != several {
		return holding{1, value}
	}
	links, _ := binary.Varint(value[1:])
	return holding{links: links}
}

func (h holding) isSeveral() bool { return h.links > 0 && h.only == nil }
