package larkfeed

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"strings"

	"github.com/larkfeed/atmirror"
)

// A counter's key, and an item of the log, starts with a tag. The usual subjects
// follow packed: a did:plc in 15 bytes and a TID in 8. Any other is whatever a
// stranger wrote, so it is hashed, under the upper-case tag. Packing accepts only
// the one spelling that unpacking gives back, so no two subjects share a key.
const (
	likeTag       = 'l'
	repostTag     = 'r'
	replyTag      = 'a'
	postTag       = 'p'
	followerTag   = 'f'
	collectionTag = 'c'
	dayTag        = 'd'
	// These start private keys, as followerTag and dayTag do too.
	votesTag  = 'v'
	bucketTag = 'b'
)

const (
	plcPrefix = "did:plc:"
	plcChars  = 24
	plcBytes  = 15
	tidBytes  = 8
	hashBytes = 6
)

var plcEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

func collectionKey(dst []byte, collection string) []byte {
	return append(append(dst, collectionTag), collection...)
}

// accountKey has a did:web in full, so that a ranking can name it. Zeros make that longer than any packed key.
func accountKey(dst []byte, did string) []byte {
	if key, ok := appendPLC(append(dst, followerTag), did); ok {
		return key
	} else if strings.HasPrefix(did, "did:web:") && len(did) < maxItemBytes {
		return append(append(append(dst, followerTag), make([]byte, plcBytes)...), did...)
	}
	return hashedKey(dst, followerTag, did)
}

// unpackAccount returns the DID in a key that starts with followerTag.
func unpackAccount(key []byte) string {
	if len(key) == 1+plcBytes {
		return plcPrefix + plcEncoding.EncodeToString(key[1:])
	}
	return string(key[1+plcBytes:])
}

// postCounter is the key of a post's likes, reposts or replies. These are most of the rows, so it has no tag: it is 85 bits of
// the URI's hash, and then the kind, which puts the three side by side. Among five billion posts, the odds that two share one are 1 in 3 million.
type postCounter [11]byte

func postKey(dst []byte, tag byte, uri string) []byte { return counterOf(dst, tag, []byte(uri)) }

func counterOf(dst []byte, tag byte, uri []byte) []byte {
	sum := sha256.Sum256(uri)
	key := postCounter(sum[:])
	key[0] |= 0x80                               // No tag is as high.
	key[len(key)-1] = key[len(key)-1]&^3 | tag&3 // The three tags differ there.
	return append(dst, key[:]...)
}

func packedPostKey(dst []byte, tag byte, uri string) []byte {
	if did, rkey, ok := splitPostURI(uri); ok {
		if tid := parseTID(rkey); tid != 0 {
			if key, ok := appendPLC(append(dst, tag), did); ok {
				return binary.BigEndian.AppendUint64(key, tid)
			}
		}
	}
	return hashedKey(dst, tag, uri)
}

// maxItemBytes bounds what a stranger's like can take of the log.
const maxItemBytes = 300

// postItem is a post's key, or where that is hashed, the tag and the URI. It is empty for what is no post.
func postItem(dst []byte, tag byte, uri string) []byte {
	if key := packedPostKey(dst, tag, uri); key[len(dst)] == tag {
		return key
	} else if _, _, ok := splitPostURI(uri); !ok || len(uri) >= maxItemBytes {
		return dst
	}
	return append(append(dst, tag), uri...)
}

// unpackPost returns the URI in a post's key or item, unless it was hashed.
func unpackPost(key []byte) (uri string, ok bool) {
	if len(key) != 1+plcBytes+tidBytes {
		_, _, ok = splitPostURI(string(key[1:]))
		if !ok {
			return "", false
		}
		return string(key[1:]), true
	}
	tid := atmirror.Rev(binary.BigEndian.Uint64(key[1+plcBytes:]))
	return postURI(plcPrefix+plcEncoding.EncodeToString(key[1:1+plcBytes]), tid.String()), true
}

func hashedKey(dst []byte, tag byte, subject string) []byte {
	sum := sha256.Sum256([]byte(subject))
	return append(append(dst, tag-'a'+'A'), sum[:]...)
}

func appendPLC(dst []byte, did string) ([]byte, bool) {
	id, ok := strings.CutPrefix(did, plcPrefix)
	if !ok || len(id) != plcChars {
		return nil, false
	}
	// The decoder skips line ends, but then comes up short.
	out, err := plcEncoding.AppendDecode(dst, []byte(id))
	return out, err == nil && len(out)-len(dst) == plcBytes
}

// parseTID returns 0 for a record key that is not one.
func parseTID(rkey string) uint64 {
	tid, err := atmirror.ParseRev(rkey)
	if err != nil {
		return 0
	}
	return uint64(tid)
}

// indexKey orders a word's posts by time. The engine adds whose entry it is.
func indexKey(dst []byte, wordHash uint64, rkey string) []byte {
	return appendRKey(wordPrefix(dst, wordHash), rkey)
}

// reactionPrefix is followed by the record key of each reaction that a counter counts. No word's prefix is as high.
func reactionPrefix(dst, counter []byte) []byte {
	return append(append(dst, 0xff, 0xff, 0xff, 0xff), counter...)
}

// appendRKey keeps the order of time. A record key that is no TID sorts as the oldest, and follows in full.
func appendRKey(dst []byte, rkey string) []byte {
	tid := parseTID(rkey)
	dst = binary.BigEndian.AppendUint64(dst, tid)
	if tid == 0 {
		dst = append(dst, rkey...)
	}
	return dst
}

func wordPrefix(dst []byte, wordHash uint64) []byte {
	return binary.BigEndian.AppendUint64(dst, wordHash<<(64-8*hashBytes))[:len(dst)+hashBytes]
}

func unpackRKey(packed []byte) string { return string(appendUnpackedRKey(make([]byte, 0, 16), packed)) }

func appendUnpackedRKey(dst, packed []byte) []byte {
	dst, _ = atmirror.Rev(binary.BigEndian.Uint64(packed)).AppendText(dst) // It never fails, and adds nothing for 0.
	return append(dst, packed[tidBytes:]...)
}

func postURI(did, rkey string) string { return "at://" + did + "/" + posts + "/" + rkey }

func splitPostURI(uri string) (did, rkey string, ok bool) {
	rest, isAT := strings.CutPrefix(uri, "at://")
	did, path, _ := strings.Cut(rest, "/")
	rkey, isPost := strings.CutPrefix(path, posts+"/")
	return did, rkey, isAT && isPost
}
